// A station's rain, in each of the ways in which gauges count it.
#pragma once

#include "wildfire/physics/dead_fuel.hpp"
#include "wildfire/weather/csv.hpp"
#include "wildfire/weather/forecast_times.hpp"

namespace tickgrid::models::fire {

/// For each line, what has fallen since the one before. Throws a UserError if a column of rain is not understood, or
/// may as well be a running total. `reset_s` is any of the times, a day apart, at which a total begins anew. A
/// total's first line tells nothing by itself, and goes on from what the run has `known` of that time.
std::vector<Rain> read_rain(const Csv& station, std::span<const double> times_s, std::optional<double> reset_s,
                            const Rain& known, const Doubt& doubt);

}  // namespace tickgrid::models::fire
