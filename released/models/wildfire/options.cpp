#include "wildfire/options.hpp"

#include <cmath>
#include <sstream>

namespace tickgrid::models::fire {
namespace {

void read_if_present(const Settings& table, std::string_view key, double& value, double least, double most) {
  value = number_or(table, key, value, least, most);
}

void read_embers(const Settings& table, Options::Embers& embers) {
  read_if_present(table, "per_hectare", embers.per_hectare, 0, 1000);
  read_if_present(table, "least_flame_m", embers.least_flame_m, 0, 100);
  read_if_present(table, "distance_m", embers.distance_m, 0.01, 100);
  read_if_present(table, "crosswind_m", embers.crosswind_m, 0, 1000);
  read_if_present(table, "decay_m", embers.decay_m, 1, 1e12);
  read_if_present(table, "farthest_m", embers.farthest_m, 0, 10'000);
  read_if_present(table, "delay_s", embers.delay_s, 0, 7200);
}

void read_smoke(const Settings& table, Options::Smoke& smoke) {
  read_if_present(table, "g_per_kg", smoke.g_per_kg, 0, 100);
  read_if_present(table, "mixing_height_m", smoke.mixing_height_m, 10, 10'000);
  read_if_present(table, "diffusivity_m2_s", smoke.diffusivity_m2_s, 0, 10'000);
  read_if_present(table, "half_life_s", smoke.half_life_s, 1, 1e12);
  read_if_present(table, "threshold_ug_m3", smoke.threshold_ug_m3, 1, 10'000);
}

}  // namespace

std::string lower_tick_to(double longest_ms) {
  const double unit_ms = longest_ms >= 10'000 ? 1000 : 10;
  std::ostringstream mend;
  mend << "lower tick_s to " << std::floor(longest_ms / unit_ms) * unit_ms / 1000 << " or less";
  return mend.str();
}

Milliseconds tick_ms_of(const Setup& setup) {
  return Milliseconds(std::floor(setup.settings["tick_s"].number(0.01, 3600) * 1000 + 0.5));
}

Options::Options(const Setup& setup, double ground_m) {
  const Settings& table = setup.settings;
  cell_m = number_or(table, "cell_m", ground_m, 0.1, ground_m * 1.001);
  tick_ms = tick_ms_of(setup);
  if (setup.ticks + 1 >= kNeverMs / tick_ms) {
    table["tick_s"].refuse("a run can simulate 49 days at most; lower tick_s or ticks");
  }
  if (const auto height = table.find("wind_height")) {
    wind_height = height->text();
    wind_is_midflame = height->text() == "midflame";
    wind_to_20ft = height->text() == "10m" ? 1 / 1.15 : 1;
    if (!wind_is_midflame && height->text() != "10m" && height->text() != "20ft") {
      height->refuse(R"(must be "20ft", "10m" or "midflame")");
    }
  }
  if (const auto limit = table.find("wind_limit")) wind_limit = limit->flag();
  read_if_present(table, "foliar_moisture_pct", foliar_moisture_pct, 30, 300);
  if (const auto found = table.find("embers")) read_embers(*found, embers);
  if (const auto found = table.find("smoke")) read_smoke(*found, smoke);
}

}  // namespace tickgrid::models::fire
