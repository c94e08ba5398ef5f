#include "wildfire/weather.hpp"

#include <algorithm>
#include <chrono>
#include <regex>

#include "wildfire/csv.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kHurricane_m_s = 70;
constexpr double kUsualStrongestWind_m_s = 30;
constexpr const char* kTimeMend = "must be a date and time such as 2024-08-01T14:00";

struct SpeedUnit {
  std::string_view key;
  double m_s;
};
constexpr std::array<SpeedUnit, 3> kSpeedUnits{{{"wind_m_s", 1}, {"wind_km_h", 1 / 3.6}, {"wind_mph", 0.44704}}};
constexpr std::array kMoistureKeys{"m1_pct", "m10_pct", "m100_pct", "mherb_pct", "mwoody_pct"};

/// A row of the CSV and the scenario's own table have the same keys.
std::pair<Wind, ByClass> read_weather(auto&& has, auto&& number) {
  const auto found = std::ranges::find_if(kSpeedUnits, has, &SpeedUnit::key);
  const SpeedUnit unit = found == kSpeedUnits.end() ? kSpeedUnits[0] : *found;
  const Wind wind{unit.m_s * number(unit.key, 0, kHurricane_m_s / unit.m_s), number("wind_from_deg", 0, 360)};
  ByClass moisture_pct;
  std::ranges::transform(kMoistureKeys, moisture_pct.begin(), [&](const char* key) { return number(key, 1, 400); });
  return {wind, moisture_pct};
}

}  // namespace

std::optional<std::int64_t> parse_time(const std::string& text) {
  using namespace std::chrono;
  static const std::regex kIso(
      R"((\d{4})-(\d\d)-(\d\d)[T ](\d\d):(\d\d)(?::(\d\d)(?:\.\d{1,9})?)?(?:Z|([+-])(\d\d):?(\d\d)?)?)");
  std::smatch parts;
  if (!std::regex_match(text, parts, kIso)) return std::nullopt;
  const auto part = [&](int n) { return parts[n].matched ? std::stoi(parts[n]) : 0; };
  const year_month_day date = year(part(1)) / part(2) / part(3);
  if (!date.ok() || part(4) > 24 || part(5) > 59 || part(6) > 60) return std::nullopt;
  const minutes zone = (parts[7] == "-" ? -1 : 1) * (hours(part(8)) + minutes(part(9)));
  return (sys_days(date) + hours(part(4)) + minutes(part(5)) + seconds(part(6)) - zone).time_since_epoch().count();
}

Weather::Weather(const Setup& setup, double true_north_deg) : true_north_deg_(true_north_deg) {
  if (const auto start = setup.settings.find("start")) {
    start_time_ = parse_time(start->text());
    if (!start_time_) start->refuse(kTimeMend);
  }
  const Settings source = setup.settings["weather"];
  std::map<Milliseconds, Row> rows;
  if (source.is_text()) {
    rows = read_csv(source, setup.read_file(source));
  } else {
    const auto [wind, moisture_pct] =
        read_weather([&](std::string_view key) { return source.find(key).has_value(); },
                     [&](std::string_view key, double least, double most) { return source[key].number(least, most); });
    rows[0] = {wind, moisture_pct};
  }
  strongest_wind_m_s_ = number_or(setup.settings, "strongest_wind_m_s", kUsualStrongestWind_m_s, 0, kHurricane_m_s);
  Forecast forecast;
  for (const auto& [start_ms, row] : rows) {
    strongest_wind_m_s_ = std::max(strongest_wind_m_s_, row.wind.speed_m_s);
    forecast.push_back({start_ms, on_map(row.wind), row.moisture_pct});
  }
  for (std::size_t n = forecast.size() - 1; n > 0; --n) {
    const Period& next = forecast[n];
    Period& period = forecast[n - 1];
    period.moisture_ends_ms = next.moisture_pct == period.moisture_pct ? next.moisture_ends_ms : next.start_ms;
  }
  forecast_ = std::make_shared<const Forecast>(std::move(forecast));
}

std::map<Milliseconds, Weather::Row> Weather::read_csv(const Settings& path, const std::string& text) try {
  const Csv csv(text);
  if (csv.rows() == 0) throw UserError("there must be a line of headings and at least one of weather");
  if (!csv.has("time") && !csv.has("hour"))
    throw UserError("there must be a column time or hour, with commas between columns");
  const std::string_view clock = csv.has("time") ? "time" : "hour";
  const auto seconds_at = [&](std::size_t row) {
    if (clock == "hour") return 3600 * csv.number(row, clock, -1e5, 1e5);
    const auto time = parse_time(csv.text(row, clock));
    if (!time) csv.refuse(row, clock, kTimeMend);
    start_time_ = start_time_.value_or(*time);
    return double(*time - *start_time_);
  };
  if (seconds_at(0) > 0) csv.refuse(0, clock, "is after the start of the run; add the weather at the start");
  std::map<Milliseconds, Row> rows;
  for (std::size_t row = 0; row < csv.rows(); ++row) {
    if (row > 0 && seconds_at(row) <= seconds_at(row - 1)) csv.refuse(row, clock, "must be later than the line before");
    const auto [wind, moisture_pct] = read_weather(
        [&](std::string_view key) { return csv.has(key); },
        [&](std::string_view key, double least, double most) { return csv.number(row, key, least, most); });
    const double start_ms = std::max(0.0, std::floor(seconds_at(row) * 1000 + 0.5));
    if (start_ms < kNeverMs) rows[Milliseconds(start_ms)] = {wind, moisture_pct};
  }
  return rows;
} catch (const UserError& error) {
  path.refuse(path.text() + ", " + error.what());
}

void Weather::turn_wind(const Settings& input, Milliseconds from_ms) {
  const Wind wind{input["speed_m_s"].number(0, strongest_wind_m_s_), input["from_deg"].number(0, 360)};
  live_winds_.replace({.first = from_ms, .last = from_ms}, {from_ms, on_map(wind)});
}

Period Weather::at(Milliseconds time_ms) const {
  const Period& forecast = *std::prev(forecast_after(time_ms));
  const LiveWind* live = live_winds_.latest_by(time_ms);
  return live != nullptr ? forecast.with_wind(live->wind_m_s, live->start_ms) : forecast;
}

Milliseconds Weather::next_line_ms(Milliseconds time_ms) const {
  const auto next = forecast_after(time_ms);
  return next != forecast_->end() ? next->start_ms : kNeverMs;
}

}  // namespace tickgrid::models::fire
