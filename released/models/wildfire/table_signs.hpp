// What a table of weather says of itself besides its headings: units, heights, stations, and rows that were set aside.
#pragma once

#include "wildfire/csv.hpp"
#include "wildfire/forecast_times.hpp"

namespace tickgrid::models::fire {

/// Raises a doubt wherever that disagrees with how the table is read. Its headings must be ours by now. `wind_height`
/// is the scenario's, or empty.
void check_signs(const Csv& csv, std::string_view speed_key, const std::string& wind_height, const Doubt& doubt);

}  // namespace tickgrid::models::fire
