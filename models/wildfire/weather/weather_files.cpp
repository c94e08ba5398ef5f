#include "wildfire/weather/weather_files.hpp"

#include <boost/algorithm/string.hpp>

#include "wildfire/importer/importer.hpp"
#include "wildfire/weather/band_times.hpp"
#include "wildfire/weather/gridded_news.hpp"

namespace tickgrid::models::fire {
namespace {

/// In all bands together. Five values for each are nearly as many as a gateway takes.
constexpr std::int64_t kMostZones = 350'000;

/// Those that the table has, as JSON with a comma after each.
std::string numbers_in(const Settings& table, std::initializer_list<const char*> keys) {
  std::string json;
  for (const std::string key : keys) {
    if (const auto value = table.find(key)) json += '"' + key + "\":" + as_json(value->number(-1e9, 1e9)) + ',';
  }
  return json;
}

/// A user's new weather, and the run that it is for.
struct News {
  const WeatherFiles& files;
  Milliseconds now_ms;
  const Landscape& landscape;
  const Weather& weather;
  /// Its keys, and the table around them. That has the height and the zone, if it was copied from a scenario.
  Settings table = files.settings;
  Settings around = files.settings;

  const Settings& table_with(std::string_view key) const { return table.find(key) ? table : around; }
  std::string wind_height() const { return own_wind_height(table_with("wind_height")); }
  Calendar calendar() const { return weather.calendar().for_news(table_with("time_zone"), now_ms / 1000.0); }
  /// As JSON, with a comma after it.
  std::string from() const {
    const double from_s = first_needed_s(table, calendar());
    return from_s > 0 ? R"("from_s":)" + as_json(from_s) + ',' : "";
  }
};

/// A letter for each four zones, from "a" on, with a bit for each that has fuel.
std::string fuel_in(Zones zones, Landscape landscape, const Pages& pages) {
  landscape.begin_step(pages);
  const std::int64_t side = std::int64_t{1} << zones.bits;
  const auto has_fuel = [&](std::int64_t zone) {
    for (std::int64_t plot = 0; plot < side * side; ++plot) {
      const Ground ground =
          landscape.at(zone % zones.columns * side + plot % side, zone / zones.columns * side + plot / side);
      if (is_burnable(ground.fuel)) return true;
    }
    return false;
  };
  std::string letters((zones.columns * zones.rows + 3) / 4, 'a');
  for (std::int64_t zone = 0; zone < zones.columns * zones.rows; ++zone) {
    if (!landscape.is_imported() || has_fuel(zone)) letters[zone / 4] = char(letters[zone / 4] + (1 << zone % 4));
  }
  return letters;
}

/// The keys that describe the bands, and the closing brace.
std::string import_bands(std::vector<std::string> arguments, const News& news) {
  const Landscape& landscape = news.landscape;
  const Georeference& plots = landscape.place();
  Zones finest(plots, 1);
  while (finest.columns * finest.rows > kMostZones) finest = Zones(plots, finest.bits + 1);
  const auto add = [&](const std::string& key, const std::string& value) { arguments.push_back(key + "=" + value); };
  add("news.crs", plots.crs);
  add("news.fuel", fuel_in(finest, landscape, news.files.pages));
  for (const auto& [key, value] :
       std::initializer_list<std::pair<std::string, double>>{{"west_m", plots.west_m},
                                                             {"north_m", plots.north_m},
                                                             {"plot_m", plots.cell_m},
                                                             {"columns", plots.width},
                                                             {"rows", plots.height},
                                                             {"true_north_deg", landscape.true_north_deg()},
                                                             {"fuel_bits", finest.bits},
                                                             {"most_zones", kMostZones},
                                                             {"now_s", news.now_ms / 1000.0}})
    add("news." + key, as_json(value));
  if (const auto& start = news.weather.calendar().start()) add("news.start", start->text());
  add("news.wind_height", news.weather.rules().runs_height());
  return news.files.run({importer(), std::move(arguments)}).substr(1);
}

std::string of_rasters(std::vector<std::string> arguments, const News& news) {
  for (const std::string key : {"first_band_s", "square_m"}) {
    if (const auto value = news.table.find(key))
      arguments.push_back("news." + key + "=" + as_json(value->number(-1e9, 1e9)));
  }
  if (news.table.find("from") || news.table.find("from_s"))
    arguments.push_back("news.from_s=" + as_json(first_needed_s(news.table, news.calendar())));
  if (const auto crs = news.table.find("crs")) arguments.push_back("crs=" + crs->text());
  if (const std::string height = news.wind_height(); !height.empty()) arguments.push_back("wind_height=" + height);
  const std::string keys = GriddedNews::live_moistures_in(news.table) + news.from();
  return keys + import_bands(std::move(arguments), news);
}

std::string of_numbers(const News& news) {
  Wind wind = read_steady_news(news.table);
  if (const std::string height = news.wind_height(); !height.empty())
    wind.speed_m_s *= factor_between(height, news.weather.rules().runs_height());
  return GriddedNews::live_moistures_in(news.table) + news.from() + R"("bands":[{)" +
         numbers_in(news.table, {"m1_pct", "m10_pct", "m100_pct"}) + R"("wind_from_deg":)" + as_json(wind.from_deg) +
         R"(,"wind_m_s":)" + as_json(wind.speed_m_s) + "}]}";
}

std::string of_table(const Settings& path, const News& news) {
  std::string keys = news.from() + numbers_in(news.table, {"m1_pct", "m10_pct", "m100_pct", "mherb_pct", "mwoody_pct",
                                                           "rain_reset_hour"});
  // Both have been read by now, so they need no escapes.
  if (const std::string height = news.wind_height(); !height.empty()) keys += R"("wind_height":")" + height + "\",";
  if (const auto zone = news.table_with("time_zone").find("time_zone"))
    keys += R"("time_zone":")" + boost::trim_copy(zone->text(), std::locale::classic()) + "\",";
  if (news.weather.rules().edition < 2) keys += R"("edition":2,)";
  return keys + R"("text":)" + news.files.quote_file(path) + "}";
}

bool is_table(const Settings& path) {
  return std::ranges::any_of(std::array{".csv", ".tsv", ".txt", ".dat", ".wxs", ".fw21"},
                             [&](const char* ending) { return boost::iends_with(path.text(), ending); });
}

}  // namespace

std::string forecast_from(const WeatherFiles& files, Milliseconds now_ms, const Landscape& landscape,
                          const Weather& weather) {
  const std::string head = R"({"kind":"forecast",)";
  News news{files, now_ms, landscape, weather};
  if (const auto listed = files.settings.find("files")) {
    const std::vector<Settings> paths = listed->list();
    if (paths.size() == 1 && is_table(paths[0])) return head + of_table(paths[0], news);
    if (std::ranges::any_of(paths, is_table)) listed->refuse("name one table, or else only rasters of the wind");
    std::vector<std::string> arguments;
    for (const Settings& path : paths)
      arguments.push_back("weather.wind." + std::to_string(arguments.size()) + "=" + path.text());
    return head + of_rasters(std::move(arguments), news);
  }
  news.table = news.around = files.settings.find("wildfire").value_or(files.settings);
  const auto inner = news.around.find("weather");
  if (inner && inner->is_text()) return head + of_table(*inner, news);
  news.table = inner.value_or(news.around);
  if (const auto path = news.table.find("file")) return head + of_table(*path, news);
  std::vector<std::string> arguments = arguments_for_weather(news.table);
  return head + (arguments.empty() ? of_numbers(news) : of_rasters(std::move(arguments), news));
}

}  // namespace tickgrid::models::fire
