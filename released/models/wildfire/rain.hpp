// A station's rain, in each of the ways in which gauges count it.
#pragma once

#include "wildfire/csv.hpp"
#include "wildfire/forecast_times.hpp"

namespace tickgrid::models::fire {

/// For each line, what has fallen since the one before. Throws a UserError if a column of rain is not understood, or
/// may as well be a running total.
std::vector<double> read_rain_mm(const Csv& station, std::span<const double> times_s, const Doubt& doubt);

}  // namespace tickgrid::models::fire
