// All that a forecaster supplies for a wildfire, with a form feed between one part and the next: the scenario, the
// weather, the ignitions as they are imported from GeoJSON, and the ground.
#include <fmt/format.h>

#include <sstream>

#include "bundled.hpp"
#include "fuzz/fuzz.hpp"
#include "grid/reference.hpp"
#include "wildfire/ground.hpp"

namespace tickgrid::fuzz {
namespace {

constexpr std::string_view kScenario = R"(model = "wildfire"
seed = 1
ticks = 9
[wildfire]
cell_m = 12
tick_s = 20
start = 2024-08-01T14:00:00Z
weather = "weather.csv"
wind_height = "10m"
wind_limit = true
strongest_wind_m_s = 0
embers = { per_hectare = 50, least_flame_m = 0, farthest_m = 90, delay_s = 40 }
smoke = { g_per_kg = 13, mixing_height_m = 10, diffusivity_m2_s = 50, half_life_s = 60, threshold_ug_m3 = 1 }
)";
constexpr std::string_view kImported = "landscape = { fuel = \"fuel.tif\", slope = 2 }\nignitions = \"lit.geojson\"\n";
constexpr std::string_view kGenerated =
    "landscape = { generate = \"valleys\", side_m = 900 }\nignitions = [{ x = 60, y = 60, time_s = 5 }]\n";
constexpr std::string_view kWeather = R"(time,wind_mph,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct
2024-08-01T07:00-07:00,10,270,4,5,7,40,70
2024-08-01 14:00:40,74.5,15,30,5,7,120,70
)";
constexpr std::string_view kIgnitions = R"([{"x": 9.5, "y": 25, "radius_m": 30, "time": "2024-08-01T14:00:21"},
{"line": [[-3, 2], [20, 4]]}, {"perimeter": [[[22, 22], [28, 22], [25, 40]]], "time_s": 1}])";

/// The pattern's bytes, over and over, as far as an import could have written them.
models::fire::GroundPage ground_of(const std::string& pattern) {
  models::fire::GroundPage page;
  std::size_t at = 0;
  const auto next = [&] { return u8(pattern[at++ % (pattern.size() + 1)]); };
  for (auto& plot : page)
    plot = {next(), u8(next() % 81), std::uint16_t(next() * 7 % 360), u8(next() % 101), u8(next() % 151),
            next(), next()};
  return page;
}

grid::ImportFiles import_of(const std::string& ignitions, const std::string& ground) {
  const std::string facts = fmt::format(
      R"({{"crs": "EPSG:32611", "west_m": 0, "north_m": 0, "plot_m": 30, "columns": 30, "rows": 30, "true_north_deg": 2,
      "steepest": [[4, 80, 1]],
      "lon_lat": [], "plots_per_pixel": 30, "overview_width": 1, "overview_height": 1, "ignitions": {}}})",
      ignitions);
  const models::fire::GroundPage page = ground_of(ground);
  Buffer records;
  const auto add = [&](std::span<const std::byte> record) {
    records.append_value(u32(record.size()));
    records.append(record);
  };
  add(std::as_bytes(std::span(facts)));
  add(std::array<std::byte, 3>{});
  add(std::as_bytes(std::span(page)));
  return grid::pack_import("fuzz", records.span());
}

}  // namespace

std::vector<std::string> seeds() {
  const auto with = [](std::string_view landscape) {
    return fmt::format("{}{}\f{}\f{}\f\4\20abc\x91\50def\146xyz", kScenario, landscape, kWeather, kIgnitions);
  };
  return {with(kImported), with(kGenerated)};
}

void try_input(std::string_view input) try {
  std::istringstream parts{std::string(input)};
  std::string text, weather, ignitions, ground;
  for (std::string* part : {&text, &weather, &ignitions, &ground}) std::getline(parts, *part, '\f');
  const Scenario scenario = grid::read_scenario(
      "fuzz.toml", text, std::array{models::wildfire()}, [&](const std::string&) { return weather; },
      [&](const Import&, const std::string&) { return import_of(ignitions, ground); });

  // A valid scenario may be as large as it likes, but would then take too long.
  if (scenario.kernel->clone()->habitable({2 * kTileSide, 0, 1}, 0)) return;
  scenario.kernel->describe();
  grid::Reference fire(*scenario.kernel);
  for (Tick tick = 0; tick < std::min<Tick>(scenario.ticks, 4); ++tick) fire.step();
} catch (const UserError&) {
}

}  // namespace tickgrid::fuzz
