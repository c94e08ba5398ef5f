// Weather as a station records it, and FARSITE's streams of that (.wxs). Both become a table with our own headings.
#pragma once

#include "wildfire/physics/dead_fuel.hpp"
#include "wildfire/weather/csv.hpp"
#include "wildfire/weather/forecast.hpp"
#include "wildfire/weather/forecast_times.hpp"

namespace tickgrid::models::fire {

/// The table, and the height of its producer's winds if that is known. It has no headings if the text is neither.
/// Throws a UserError if a unit is missing or not known.
std::pair<Csv, std::string> read_station(const std::string& text, const ReadingRules& rules);

/// Nothing unless the table has the temperature and the humidity. See read_rain_mm() for `reset_s`.
std::vector<Air> read_air(const Csv& station, std::span<const double> times_s, std::optional<double> reset_s,
                          const Rain& first_rain, const Doubt& doubt);

}  // namespace tickgrid::models::fire
