// Weather as a station records it, and FARSITE's streams of that (.wxs). Both become a table with our own headings.
#pragma once

#include "wildfire/csv.hpp"
#include "wildfire/dead_fuel.hpp"
#include "wildfire/forecast_times.hpp"

namespace tickgrid::models::fire {

/// It has no headings if the text is neither. Throws a UserError if a unit is missing or not known.
Csv read_station(const std::string& text, bool has_wind_height);

/// Nothing unless the table has the temperature and the humidity.
std::vector<Air> read_air(const Csv& station, std::span<const double> times_s, const Doubt& doubt);

}  // namespace tickgrid::models::fire
