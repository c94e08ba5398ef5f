// What a table of weather says of itself besides its headings: units, heights, stations, and rows that were set aside.
#pragma once

#include "wildfire/weather/csv.hpp"
#include "wildfire/weather/forecast.hpp"
#include "wildfire/weather/forecast_times.hpp"

namespace tickgrid::models::fire {

/// Raises a doubt wherever that disagrees with how the table is read. Its headings must be ours by now.
void check_signs(const Csv& csv, std::string_view speed_key, const Doubt& doubt);

/// What makes its speeds those at the run's height. `usual_height` is that of its producer's winds, or empty.
double factor_for_height(const Csv& csv, const std::string& usual_height, const ReadingRules& rules,
                         const Doubt& doubt);

}  // namespace tickgrid::models::fire
