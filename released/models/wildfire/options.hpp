// The plain settings of a scenario. docs/wildfire.md explains each.
#pragma once

#include <cstdint>
#include <string>

#include "tickgrid/settings.hpp"

namespace tickgrid::models::fire {

/// Simulated time since the start of the run.
using Milliseconds = std::uint32_t;
inline constexpr Milliseconds kNeverMs = UINT32_MAX;

inline double number_or(const Settings& table, std::string_view key, double otherwise, double least, double most) {
  const auto value = table.find(key);
  return value ? value->number(least, most) : otherwise;
}

/// "lower tick_s to 12 or less", rounded down.
std::string lower_tick_to(double longest_ms);

Milliseconds tick_ms_of(const Setup& setup);

struct Options {
  /// `ground_m` is the side of the landscape's own cells.
  Options(const Setup& setup, double ground_m);

  /// Tick t takes the fire from start_of(t) to start_of(t + 1).
  Milliseconds start_of(Tick tick) const { return Milliseconds(tick) * tick_ms; }
  double tick_s() const { return tick_ms / 1000.0; }

  double cell_m = 0;
  Milliseconds tick_ms = 0;
  std::string wind_height;  ///< empty unless the scenario gives it
  bool wind_is_midflame = false;
  double wind_to_20ft = 1;
  /// Gains agreement with tools that apply Rothermel's cap on the wind; what it changes in a whole fire was not
  /// measured. Off, as Andrews, Cruz and Rothermel (2013) advise. Turn it on to compare with such a tool. It has no
  /// journal entry of its own; journal/fire-spread.md has the model.
  bool wind_limit = false;

  double foliar_moisture_pct = 100;

  /// journal/spotting.md says where each comes from.
  struct Embers {
    double per_hectare = 50;
    double least_flame_m = 2;
    double distance_m = 10;  ///< the mean, at 1 kW/m and 1 m/s
    double crosswind_m = 100;
    double decay_m = 700;
    double farthest_m = 3000;
    double delay_s = 1200;
  } embers;

  struct Smoke {
    double g_per_kg = 13;
    double mixing_height_m = 1000;
    double diffusivity_m2_s = 50;
    double half_life_s = 3600;
    double threshold_ug_m3 = 5;
  } smoke;
};

}  // namespace tickgrid::models::fire
