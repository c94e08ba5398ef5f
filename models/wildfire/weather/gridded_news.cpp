#include "wildfire/weather/gridded_news.hpp"

#include <charconv>

#include "wildfire/weather/band_times.hpp"
#include "wildfire/weather/forecast.hpp"

namespace tickgrid::models::fire {
namespace {

using Plane = WeatherGrid::Plane;

/// A quarter of what a run's inputs may take.
constexpr std::size_t kMostLetters = 4 << 20;
constexpr std::array kDeadFuels{"m1_pct", "m10_pct", "m100_pct"};

/// The least are those of a scenario's table.
std::optional<double> live_moisture(const Settings& input, const std::string& key) {
  const auto given = input.find(key);
  return given ? std::optional(given->number(key == "mherb_pct" ? 3 : 20, 400)) : std::nullopt;
}

Zones zones_of(const Settings& input, const Georeference& plots) {
  const auto square_m = input.find("square_m");
  if (!square_m) return {plots, Zones::kMostBits};
  for (int bits = 1; bits <= Zones::kMostBits; ++bits) {
    if (std::abs(square_m->number(0, HUGE_VAL) / (plots.cell_m * (1 << bits)) - 1) < 1e-4) return {plots, bits};
  }
  square_m->refuse("must be " + as_json(2 * plots.cell_m) + ", or that doubled some times, such as " +
                   as_json(64 * plots.cell_m));
}

Plane read_plane(const Settings& given, Zones zones, double least, double most, auto&& in_our_unit) {
  const auto read = [&](const Settings& one) { return std::uint16_t(in_our_unit(one.number(least, most))); };
  if (!given.is_list()) return {read(given)};
  Plane plane;
  const std::vector<Settings> rows = given.list();
  for (const Settings& row : rows) {
    const std::vector<Settings> values = row.list();
    if (std::ssize(rows) != zones.rows || std::ssize(values) != zones.columns) break;
    std::ranges::transform(values, std::back_inserter(plane), read);
  }
  if (std::ssize(plane) == zones.rows * zones.columns) return plane;
  given.refuse("must be one number, or " + std::to_string(zones.rows) + " rows of " + std::to_string(zones.columns) +
               ", from the north-west: one for each square of square_m that touches the landscape");
}

std::vector<Plane> read_planes(const Settings& band, Zones zones, bool has_moisture, double true_north_deg) {
  const auto bearing = [&](double from_deg) {
    return (std::lround((from_deg + 180 + true_north_deg) * 10) + 3600) % 3600;
  };
  std::vector<Plane> planes{
      read_plane(band["wind_m_s"], zones, 0, kHurricane_m_s, [](double m_s) { return std::lround(m_s * 100); }),
      read_plane(band["wind_from_deg"], zones, 0, 360, bearing)};
  for (const char* key : kDeadFuels) {
    if (band.find(key).has_value() != has_moisture)
      band.refuse("give m1_pct, m10_pct and m100_pct in every band, or none of them in any");
    if (has_moisture)
      planes.push_back(read_plane(band[key], zones, 1, 250, [](double pct) { return std::lround(pct * 10); }));
  }
  return planes;
}

Vector mean_wind_m_s(const Settings& band, const Plane& cm_s, const Plane& bearings) {
  const auto given = [&](const char* key) { return band[key].number(-kHurricane_m_s, kHurricane_m_s); };
  if (band.find("east_m_s")) return {given("east_m_s"), given("south_m_s")};
  const std::size_t zones = std::max(cm_s.size(), bearings.size());
  Vector sum;
  for (std::size_t n = 0; n < zones; ++n)
    sum = sum + heading_of<3600>(bearings[n % bearings.size()]) * cm_s[n % cm_s.size()];
  return sum * (0.01 / double(zones));
}

/// A band that gives its mean wind has come from rasters, whose reader has judged them.
void check_directions(const std::vector<Settings>& bands) {
  std::vector<double> directions;
  const auto add = [&](const Settings& one) { directions.push_back(one.number(0, 360)); };
  for (const Settings& band : bands) {
    if (band.find("east_m_s")) return;
    const Settings given = band["wind_from_deg"];
    if (!given.is_list()) add(given);
    for (const Settings& row : given.is_list() ? given.list() : std::vector<Settings>())
      std::ranges::for_each(row.list(), add);
  }
  if (may_be_radians(directions)) bands.front()["wind_from_deg"].refuse_if_new(kRadians);
}

/// The text of a WeatherGrid.
std::string pack(const Settings& input, const Landscape& landscape, const Calendar& of_run) {
  // A large input is packed before it has a tick, so the order of day and month goes by the start.
  const Calendar calendar = of_run.for_news(input, 0);
  const std::vector<Settings> bands = input["bands"].list();
  if (bands.empty() || bands.size() > WeatherGrid::kMostBands)
    input["bands"].refuse("must have from 1 to " + std::to_string(WeatherGrid::kMostBands) + " bands");
  const Zones zones = zones_of(input, landscape.place());
  const bool has_moisture = bands.front().find(kDeadFuels[0]).has_value();
  const std::vector<double> times_s = times_of_new_bands_s(input, bands, calendar);
  const double from_s = std::max(first_needed_s(input, calendar), times_s.front());
  if (clamped_ms(from_s) == kNeverMs) input.refuse("begins over 49 days after the run's start; correct its times");
  const std::vector<Milliseconds> ends_ms = ends_of_bands_ms(input, bands, times_s, from_s, calendar);
  const auto start_ms = [&](std::size_t n) {
    return n < bands.size() ? clamped_ms(std::max(times_s[n], from_s)) : kNeverMs;
  };
  std::string text = WeatherGrid::head_of(zones, has_moisture);
  for (std::size_t n = 0; n < bands.size(); ++n) {
    const std::vector<Plane> planes = read_planes(bands[n], zones, has_moisture, landscape.true_north_deg());
    const WeatherGrid::Band band{start_ms(n), ends_ms[n], mean_wind_m_s(bands[n], planes[0], planes[1])};
    if (band.start_ms < start_ms(n + 1)) WeatherGrid::append(band, planes, zones, text);
    if (text.size() > kMostLetters)
      input["bands"].refuse("would take over 4 MiB of the run's log; raise square_m, or send fewer bands");
  }
  check_directions(bands);
  return text;
}

}  // namespace

std::string as_json(double number) {
  std::array<char, 32> text{};
  return {text.data(), std::to_chars(text.begin(), text.end(), number).ptr};
}

GriddedNews GriddedNews::read(const Settings& input, Tick tick, const Landscape& landscape, const Calendar& calendar,
                              InputParts& parts) {
  std::optional<WeatherGrid> grid = WeatherGrid::read(
      input.find("bands") ? pack(input, landscape, calendar) : parts.take_text(input, tick), landscape.place());
  if (!grid) input["cells"].refuse("is damaged, or of another landscape; copy the log's line as it is");
  return {std::make_shared<const WeatherGrid>(*std::move(grid)), live_moisture(input, "mherb_pct"),
          live_moisture(input, "mwoody_pct")};
}

std::vector<std::string> GriddedNews::condense(const Settings& input, std::size_t most_bytes,
                                               const Landscape& landscape, const Calendar& calendar) {
  if (!input.find("bands")) return {};
  return InputParts::inputs_for(R"("kind":"forecast",)" + live_moistures_in(input), pack(input, landscape, calendar),
                                most_bytes);
}

std::string GriddedNews::live_moistures_in(const Settings& input) {
  std::string keys;
  for (const std::string key : {"mherb_pct", "mwoody_pct"}) {
    if (const auto pct = live_moisture(input, key)) keys += '"' + key + "\":" + as_json(*pct) + ',';
  }
  return keys;
}

}  // namespace tickgrid::models::fire
