#include "wildfire/weather/weather_files.hpp"

#include <boost/algorithm/string/predicate.hpp>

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

/// The keys of a gridded forecast that need no import.
std::string keys_beside_bands(const Settings& table, const Calendar& calendar) {
  const auto from = table.find("from");
  return GriddedNews::live_moistures_in(table) + numbers_in(table, {"from_s"}) +
         (from ? R"("from":")" + calendar.read(*from).text() + "\"," : "");
}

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
std::string import_bands(std::vector<std::string> arguments, const WeatherFiles& files, Milliseconds now_ms,
                         const Landscape& landscape, const Weather& weather) {
  const Georeference& plots = landscape.place();
  Zones finest(plots, 1);
  while (finest.columns * finest.rows > kMostZones) finest = Zones(plots, finest.bits + 1);
  const auto add = [&](const std::string& key, const std::string& value) { arguments.push_back(key + "=" + value); };
  add("news.crs", plots.crs);
  add("news.fuel", fuel_in(finest, landscape, files.pages));
  for (const auto& [key, value] :
       std::initializer_list<std::pair<std::string, double>>{{"west_m", plots.west_m},
                                                             {"north_m", plots.north_m},
                                                             {"plot_m", plots.cell_m},
                                                             {"columns", plots.width},
                                                             {"rows", plots.height},
                                                             {"true_north_deg", landscape.true_north_deg()},
                                                             {"fuel_bits", finest.bits},
                                                             {"most_zones", kMostZones},
                                                             {"now_s", now_ms / 1000.0}})
    add("news." + key, as_json(value));
  if (const auto& start = weather.calendar().start()) add("news.start", start->text());
  if (!weather.rules().wind_height.empty()) add("wind_height", weather.rules().wind_height);
  return files.run({importer(), std::move(arguments)}).substr(1);
}

std::string of_rasters(const Settings& table, std::vector<std::string> arguments, const WeatherFiles& files,
                       Milliseconds now_ms, const Landscape& landscape, const Weather& weather) {
  for (const std::string key : {"first_band_s", "square_m"}) {
    if (const auto value = table.find(key))
      arguments.push_back("news." + key + "=" + as_json(value->number(-1e9, 1e9)));
  }
  if (const auto crs = table.find("crs")) arguments.push_back("crs=" + crs->text());
  const std::string keys = keys_beside_bands(table, weather.calendar());
  return keys + import_bands(std::move(arguments), files, now_ms, landscape, weather);
}

std::string of_numbers(const Settings& table, const Calendar& calendar) {
  const std::string_view key = speed_key_of(table);
  const double wind_m_s = table[key].number(0, kHurricane_m_s / m_s_in_one(key)) * m_s_in_one(key);
  return keys_beside_bands(table, calendar) + R"("bands":[{)" +
         numbers_in(table, {"wind_from_deg", "m1_pct", "m10_pct", "m100_pct"}) + R"("wind_m_s":)" + as_json(wind_m_s) +
         "}]}";
}

bool is_table(const Settings& path) {
  return std::ranges::any_of(std::array{".csv", ".tsv", ".txt", ".dat", ".wxs", ".fw21"},
                             [&](const char* ending) { return boost::iends_with(path.text(), ending); });
}

}  // namespace

std::string forecast_from(const WeatherFiles& files, Milliseconds now_ms, const Landscape& landscape,
                          const Weather& weather) {
  const std::string head = R"({"kind":"forecast",)";
  const auto of_table = [&](const Settings& path, const std::string& beside) {
    return head + beside + R"("text":)" + files.quote_file(path) + "}";
  };
  if (const auto listed = files.settings.find("files")) {
    const std::vector<Settings> paths = listed->list();
    if (paths.size() == 1 && is_table(paths[0])) return of_table(paths[0], "");
    if (std::ranges::any_of(paths, is_table)) listed->refuse("name one table, or else only rasters of the wind");
    std::vector<std::string> arguments;
    for (const Settings& path : paths)
      arguments.push_back("weather.wind." + std::to_string(arguments.size()) + "=" + path.text());
    return head + import_bands(std::move(arguments), files, now_ms, landscape, weather);
  }
  const Settings wildfire = files.settings.find("wildfire").value_or(files.settings);
  const Settings table = wildfire.find("weather").value_or(wildfire);
  if (table.is_text()) return of_table(table, "");
  if (const auto path = table.find("file")) {
    return of_table(*path,
                    numbers_in(table, {"m1_pct", "m10_pct", "m100_pct", "mherb_pct", "mwoody_pct", "rain_reset_hour"}));
  }
  std::vector<std::string> arguments = arguments_for_weather(table);
  if (arguments.empty()) return head + of_numbers(table, weather.calendar());
  return head + of_rasters(table, std::move(arguments), files, now_ms, landscape, weather);
}

}  // namespace tickgrid::models::fire
