#include "wildfire/land/landscape.hpp"

#include <algorithm>
#include <cstring>
#include <set>

#include "wildfire/geometry/vector.hpp"
#include "wildfire/importer/importer.hpp"
#include "wildfire/options.hpp"
#include "wildfire/weather/forecast.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::size_t kMostGeneratedPages = 128;
constexpr std::int64_t kMostOverviewPixels = 1024;

Import plan_import(const Settings& wildfire) {
  const Settings landscape = wildfire["landscape"];
  Import import{.program = importer()};
  const auto add_file = [&](const std::string& key, const Settings& path) {
    import.arguments.push_back(key + "=" + path.text());
  };
  if (const auto ignitions = wildfire.find("ignitions"); ignitions && ignitions->is_text()) {
    add_file("ignitions", *ignitions);
    if (const auto time_s = wildfire.find("ignitions_time_s"))
      import.arguments.push_back("ignitions_time_s=" + std::to_string(time_s->number(0, kNeverMs / 1000.0)));
  }
  if (const auto barriers = wildfire.find("barriers")) add_file("barriers", *barriers);
  if (const auto places = wildfire.find("places"); places && places->is_text()) add_file("places", *places);
  if (const auto weather = arguments_for_weather(wildfire["weather"]); !weather.empty()) {
    if (!landscape.is_text() && landscape.find("generate"))
      wildfire["weather"].refuse("has rasters, which need a landscape of rasters; write numbers without quotes");
    import.arguments.insert(import.arguments.end(), weather.begin(), weather.end());
    if (const auto height = wildfire.find("wind_height")) import.arguments.push_back("wind_height=" + height->text());
  }
  if (landscape.is_text()) add_file("file", landscape);
  if (landscape.is_text() || landscape.find("generate")) return import;

  if (const auto file = landscape.find("file")) add_file("file", *file);
  for (const std::string key : {"fuel", "elevation", "slope", "aspect", "canopy_cover", "canopy_height",
                                "canopy_base_height", "canopy_bulk_density"}) {
    const auto layer = landscape.find(key);
    if (layer && layer->is_text()) add_file(key, *layer);
    if (layer && !layer->is_text()) import.arguments.push_back(key + "_band=" + std::to_string(layer->integer(1, 999)));
  }
  for (const std::string key : {"crs", "slope_unit", "elevation_unit", "canopy_cover_unit", "canopy_height_unit",
                                "canopy_base_height_unit", "canopy_bulk_density_unit", "fuel_codes", "unknown_fuel"}) {
    if (const auto value = landscape.find(key)) import.arguments.push_back(key + "=" + value->text());
  }
  if (const auto unused = landscape.find("unused_bands")) {
    std::string& bands = import.arguments.emplace_back("unused_bands=");
    for (const Settings& band : unused->list()) bands += std::to_string(band.integer(1, 999)) + " ";
  }
  return import;
}

/// 45.0 is as whole as 45.
int read_whole(const Settings& value, int least, int most) {
  const double number = value.number(least, most);
  if (number != std::floor(number)) value.refuse("must be a whole number; round it");
  return int(number);
}

Ground read_uniform_ground(const Settings& table, const Fuels& fuels) {
  const auto fuel = std::uint8_t(read_whole(table["fuel"], 1, 255));
  if (fuels.find(fuel) == nullptr)
    table["fuel"].refuse("must be an Anderson or a Scott and Burgan fuel model, or one of custom_fuels");
  const auto whole = [&](std::string_view key, int most) {
    return table.find(key) ? read_whole(table[key], 0, most) : 0;
  };
  const auto in_parts = [&](std::string_view key, double parts, double most) {
    return std::uint8_t(std::lround(number_or(table, key, 0, 0, most) * parts));
  };
  if (table.find("canopy_base_height_m").has_value() != table.find("canopy_bulk_density_kg_m3").has_value())
    table.refuse("a crown fire needs both canopy_base_height_m and canopy_bulk_density_kg_m3; give both, or neither");
  return {fuel,
          std::uint8_t(whole("slope_deg", 80)),
          std::uint16_t(whole("aspect_deg", 360)),
          std::uint8_t(whole("canopy_cover_pct", 100)),
          std::uint8_t(whole("canopy_height_m", 150)),
          in_parts("canopy_base_height_m", 10, 25),
          in_parts("canopy_bulk_density_kg_m3", 100, 2)};
}

/// A run keeps the import that it began with, and an earlier build's lists no slopes. Its fuels then count as level.
std::vector<Ground> read_steepest(const Settings& facts, const Overview& overview) {
  std::vector<Ground> grounds;
  if (const auto listed = facts.find("steepest")) {
    for (const Settings& steepest : listed->list()) {
      const std::vector<Settings> pair = steepest.list();
      grounds.push_back({std::uint8_t(pair.at(0).integer(1, 255)), std::uint8_t(pair.at(1).integer(0, 80))});
      // An earlier build's import does not say how dense the densest crowns are.
      if (pair.size() > 2)
        grounds.back().canopy_density_kg_100m3 = pair.size() > 3 ? std::uint8_t(pair[3].integer(1, 255)) : UINT8_MAX;
    }
  } else {
    for (const std::uint8_t fuel : std::set(overview.fuel.begin(), overview.fuel.end())) grounds.push_back({fuel});
  }
  return grounds;
}

Landscape::Boxes read_boxes(const Settings& listed) {
  Landscape::Boxes boxes;
  for (const Settings& box : listed.list()) {
    const std::vector<Settings> numbers = box.list();
    const auto at = [&](std::size_t n) { return std::int64_t(numbers.at(n).integer(0, INT32_MAX)); };
    boxes.push_back({at(0), at(1), at(2), at(3)});
  }
  return boxes;
}

/// An earlier build's import lists no margins. They are then the unmapped ends of the overview's rows and columns, with
/// the plots that lie between its samples.
Landscape::Boxes margins_of(const Overview& overview) {
  Landscape::Boxes boxes;
  const std::int64_t step = overview.plots_per_pixel;
  const auto is_unmapped = [&](int x, int y) {
    return x >= 0 && y >= 0 && x < overview.width && y < overview.height && overview.fuel[y * overview.width + x] == 0;
  };
  const auto walk_in = [&](int x, int y, int dx, int dy) {
    if (!is_unmapped(x, y)) return;
    int more = 0;
    while (is_unmapped(x + (more + 1) * dx, y + (more + 1) * dy)) ++more;
    const auto first = [&](int at, int by) { return (std::min(at, at + more * by) - 1) * step + step / 2 + 1; };
    const auto plots = [&](int by) { return (more * std::abs(by) + 2) * step - 1; };
    boxes.push_back({first(x, dx), first(y, dy), plots(dx), plots(dy)});
  };
  for (int y = 0; y < overview.height; ++y) {
    walk_in(0, y, 1, 0);
    walk_in(overview.width - 1, y, -1, 0);
  }
  for (int x = 0; x < overview.width; ++x) {
    walk_in(x, 0, 0, 1);
    walk_in(x, overview.height - 1, 0, -1);
  }
  return boxes;
}

/// A made-up place is put in the sea south-east of 0 N 0 E, where web Mercator's metres are true ones.
Georeference made_up_place(std::int64_t plots) {
  constexpr double kEarthRadius_m = 6378137;
  constexpr int kMeshGaps = 16;
  const double gap_radians = double(plots) * Valleys::kPlot_m / kEarthRadius_m / kMeshGaps;
  Georeference place{"EPSG:3857", 0, 0, Valleys::kPlot_m, plots, plots};
  for (int row = 0; row <= kMeshGaps; ++row) {
    const double latitude = 90 - 2 * maths::atan2_degrees(maths::exp(row * gap_radians), 1);
    for (int column = 0; column <= kMeshGaps; ++column)
      place.lon_lat.push_back({column * gap_radians * 180 / std::numbers::pi, latitude});
  }
  return place;
}

}  // namespace

std::vector<std::string> arguments_for_weather(const Settings& weather) {
  std::vector<std::string> arguments;
  if (!weather.is_table()) return arguments;
  bool has_rasters = false;
  for (const std::string key :
       {"wind_m_s", "wind_km_h", "wind_mph", "wind_knots", "wind_from_deg", "m1_pct", "m10_pct", "m100_pct"}) {
    const auto value = weather.find(key);
    if (!value) continue;
    const bool is_raster = value->is_text() && !number_named(key, value->text());
    has_rasters |= is_raster;
    arguments.push_back(is_raster ? "weather." + key + "=" + value->text()
                                  : "weather_everywhere." + key + "=" + std::to_string(steady_number(weather, key)));
  }
  if (const auto wind = weather.find("wind")) {
    has_rasters = true;
    for (const Settings& path : wind->is_list() ? wind->list() : std::vector{*wind})
      arguments.push_back("weather.wind." + std::to_string(arguments.size()) + "=" + path.text());
  }
  if (!has_rasters) return {};
  if (const auto north = weather.find("wind_north")) arguments.push_back("wind_north=" + north->text());
  if (const auto labels = weather.find("ignore_labels")) {
    std::string& lines = arguments.emplace_back("ignore_labels=");
    for (const Settings& label : labels->list()) lines += label.text() + "\n";
  }
  if (const auto band_s = weather.find("band_s"))
    arguments.push_back("band_s=" + std::to_string(band_s->number(-HUGE_VAL, HUGE_VAL)));
  return arguments;
}

Site read_site(const Setup& setup) {
  const Settings table = setup.settings["landscape"];
  Import import = plan_import(setup.settings);
  const Fuels fuels(setup);
  if (table.is_text() || !table.find("generate")) {
    if (!fuels.custom().empty()) {
      std::string& codes = import.arguments.emplace_back("custom_fuels=");
      for (const FuelModel& model : fuels.custom()) codes += std::to_string(model.code) + " ";
    }
    const Imported imported = setup.import(import);
    const Settings& facts = imported.facts;
    return {Landscape(imported),        facts["ignitions"],          facts.find("barriers"),   facts.find("places"),
            facts.find("earlier_rims"), facts.find("weather_bands"), facts.find("places_file")};
  }
  const Landscape made_up(table, setup.seed, fuels);
  if (import.arguments.empty()) return {made_up};
  import.arguments.push_back("made_up_plots=" + std::to_string(made_up.place().width));
  const Settings facts = setup.import(import).facts;
  return {made_up, facts["ignitions"],       facts.find("barriers"), facts.find("places"), facts.find("earlier_rims"),
          {},      facts.find("places_file")};
}

Landscape::Landscape(const Settings& table, std::uint32_t seed, const Fuels& fuels) {
  const Settings kind = table["generate"];
  if (kind.text() == "valleys") {
    source_ = Valleys(seed);
    fastest_ = Valleys::fastest();
  } else if (kind.text() == "uniform") {
    fastest_ = {read_uniform_ground(table, fuels)};
    source_ = fastest_.front();
  } else {
    kind.refuse(R"(must be "valleys" or "uniform")");
  }
  place_ = made_up_place(std::int64_t(std::ceil(number_or(table, "side_m", 30'000, 30, 500'000) / Valleys::kPlot_m)));
}

Landscape::Landscape(const Imported& imported) {
  const Settings& facts = imported.facts;
  const auto any = [](const Settings& value) { return value.number(-HUGE_VAL, HUGE_VAL); };
  const auto count = [&](std::string_view key) { return int(facts[key].integer(1, INT32_MAX)); };
  place_ = {facts["crs"].text(),  any(facts["west_m"]), any(facts["north_m"]),
            any(facts["plot_m"]), count("columns"),     count("rows")};
  for (const Settings& point : facts["lon_lat"].list()) {
    place_.lon_lat.push_back({any(point.list().at(0)), any(point.list().at(1))});
  }
  true_north_deg_ = any(facts["true_north_deg"]);

  Overview overview{count("plots_per_pixel"), count("overview_width"), count("overview_height")};
  const std::size_t pixels = std::size_t(overview.width) * overview.height;
  if (imported.attachment.size() != 3 * pixels) facts.refuse("the overview has the wrong size");
  overview.elevation_m.resize(pixels);
  std::memcpy(overview.elevation_m.data(), imported.attachment.data(), 2 * pixels);
  overview.fuel.assign(imported.attachment.end() - std::ptrdiff_t(pixels), imported.attachment.end());
  fastest_ = read_steepest(facts, overview);
  plot_bytes_ = std::ranges::any_of(fastest_, &Ground::has_crowns) ? sizeof(Ground) : kBytesWithoutCrowns;
  if (const auto bands = facts.find("weather_bands")) {
    bands_ = int(bands->list().size());
    zone_bits_ = int(facts["zone_bits"].integer(1, std::countr_zero(unsigned{kPageSide})));
    bands_in_page_ = count("bands_in_page");
  }
  if (const auto turns = facts.find("north_turns_deg")) {
    north_turns_ = std::make_shared<const NorthTurns>(*turns);
    zone_bits_ = std::min(zone_bits_, std::countr_zero(unsigned{kPageSide}));
  }
  finest_zone_bits_ = zone_bits_;
  const auto margin = facts.find("margin");
  margin_ = std::make_shared<const Boxes>(margin ? read_boxes(*margin) : margins_of(overview));
  source_ = std::make_shared<const Overview>(std::move(overview));
}

Ground Landscape::generated(Source& source, std::int64_t column, std::int64_t row) {
  auto* valleys = std::get_if<Valleys>(&source);
  return valleys != nullptr ? valleys->ground(column, row) : std::get<Uniform>(source);
}

Overview Landscape::overview() const {
  if (const auto* rasters = std::get_if<Rasters>(&source_)) return **rasters;
  Source source = source_;
  auto* valleys = std::get_if<Valleys>(&source);
  const int step = int((place_.width + kMostOverviewPixels - 1) / kMostOverviewPixels);
  Overview overview{step, int(place_.width / step), int(place_.height / step)};
  for (int row = step / 2; row < overview.height * step; row += step) {
    for (int column = step / 2; column < overview.width * step; column += step) {
      overview.elevation_m.push_back(std::int16_t(valleys != nullptr ? valleys->elevation_m(column, row) + 0.5 : 0));
      overview.fuel.push_back(generated(source, column, row).fuel);
    }
  }
  return overview;
}

Landscape::Boxes Landscape::edge(const Georeference& grid) const {
  Boxes boxes{{0, -1, place_.width, 1},
              {0, place_.height, place_.width, 1},
              {-1, 0, 1, place_.height},
              {place_.width, 0, 1, place_.height}};
  boxes.insert(boxes.end(), margin_->begin(), margin_->end());
  // A cell has the ground that is at its centre. One that is centred on a plot's side may have that of either plot.
  constexpr double kRounding = 1e-6;
  const auto first_cell = [&](std::int64_t plot, double nudge) {
    return std::int64_t(std::ceil(double(plot) * place_.cell_m / grid.cell_m - 0.5 + nudge));
  };
  for (auto& [x, y, width, height] : boxes) {
    const std::int64_t east = std::min(first_cell(x + width, kRounding) + 1, grid.width);
    const std::int64_t south = std::min(first_cell(y + height, kRounding) + 1, grid.height);
    x = std::max<std::int64_t>(first_cell(x, -kRounding) - 1, 0);
    y = std::max<std::int64_t>(first_cell(y, -kRounding) - 1, 0);
    width = east - x;
    height = south - y;
  }
  return boxes;
}

std::vector<PageNumber> Landscape::pages(std::int64_t west, std::int64_t north, std::int64_t east,
                                         std::int64_t south) const {
  std::vector<PageNumber> numbers;
  if (!std::holds_alternative<Rasters>(source_)) return numbers;
  const auto first = [](std::int64_t plot) { return std::max<std::int64_t>(plot, 0) / kPageSide; };
  for (std::int64_t y = first(north); y * kPageSide <= std::min(south, place_.height - 1); ++y) {
    for (std::int64_t x = first(west); x * kPageSide <= std::min(east, place_.width - 1); ++x) {
      numbers.push_back(page_number(x, y));
      for (int band = 1; band <= bands_; band += bands_in_page_)
        numbers.push_back(weather_page(page_number(x, y), band));
    }
  }
  return numbers;
}

PageNumber Landscape::weather_page(PageNumber ground, int band) const {
  const PageNumber first = page_number(0, (place_.height + kPageSide - 1) / kPageSide);
  return first + ground * ((bands_ + bands_in_page_ - 1) / bands_in_page_) + (band - 1) / bands_in_page_;
}

LocalWeather Landscape::weather_in(Point plot, int band) const {
  const std::int64_t side = zones_across_page();
  const std::int64_t x = plot.x >> zone_bits_;
  const std::int64_t y = plot.y >> zone_bits_;
  const auto bytes = pages_->page(weather_page(page_number(x / side, y / side), band));
  const std::size_t at = (((band - 1) % bands_in_page_ * side + y % side) * side + x % side) * sizeof(LocalWeather);
  if (at + sizeof(LocalWeather) > bytes.size()) throw std::logic_error("a page of the weather has the wrong size");
  LocalWeather weather;
  std::memcpy(&weather, bytes.data() + at, sizeof weather);
  return weather;
}

Vector Landscape::turned_for(Point plot, std::optional<int> zone_bits, Vector wind) const {
  if (!north_turns_) return wind;
  const int bits = std::min(zone_bits.value_or(zone_bits_), std::countr_zero(unsigned{kPageSide}));
  const auto share = [&](std::uint32_t at, std::int64_t plots) {
    return ((at >> bits) + 0.5) * double(1 << bits) / double(plots);
  };
  return north_turns_->turned(wind, {share(plot.x, place_.width), share(plot.y, place_.height)});
}

void Landscape::open(PageNumber number) {
  open_number_ = number;
  if (std::holds_alternative<Rasters>(source_)) {
    const auto bytes = pages_->page(number);
    if (std::ssize(bytes) != plot_bytes_ * kPageSide * kPageSide)
      throw std::logic_error("a page of the landscape has the wrong size");
    open_page_ = bytes.data();
    return;
  }
  if (!generated_pages_.contains(number)) {
    if (generated_pages_.size() == kMostGeneratedPages) generated_pages_.clear();
    generated_pages_[number] = generate(number);
  }
  open_page_ = std::as_bytes(std::span(*generated_pages_[number])).data();
}

std::shared_ptr<const GroundPage> Landscape::generate(PageNumber number) {
  std::unique_lock lock(shared_->mutex);
  if (const auto known = shared_->pages.find(number); known != shared_->pages.end()) return known->second;
  lock.unlock();

  auto page = std::make_shared<GroundPage>();
  const std::int64_t west = number % pages_across() * kPageSide;
  const std::int64_t north = number / pages_across() * kPageSide;
  for (int plot = 0; plot < kPageSide * kPageSide; ++plot) {
    (*page)[plot] = generated(source_, west + plot % kPageSide, north + plot / kPageSide);
  }
  lock.lock();
  if (shared_->pages.size() == kMostGeneratedPages) shared_->pages.clear();
  return shared_->pages.try_emplace(number, std::move(page)).first->second;
}

}  // namespace tickgrid::models::fire
