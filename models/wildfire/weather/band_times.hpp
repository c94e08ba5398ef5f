// When the bands of gridded weather hold. Each of `bands` may have a `time`, and `table` has the other settings.
#pragma once

#include <span>

#include "wildfire/options.hpp"
#include "wildfire/weather/calendar.hpp"

namespace tickgrid::models::fire {

/// From the run's start, which is the first band's time unless the scenario has one.
std::vector<double> times_of_bands_s(const Settings& table, const std::vector<Settings>& bands, Calendar& calendar);
/// The same for an input's, which may begin at any time.
std::vector<double> times_of_new_bands_s(const Settings& input, const std::vector<Settings>& bands,
                                         const Calendar& calendar);

/// The `from` or `from_s` of any new weather, or else 0.
double first_needed_s(const Settings& input, const Calendar& calendar);

/// When each runs out, unless the next has begun. The first is needed from `from_s` on.
std::vector<Milliseconds> ends_of_bands_ms(const Settings& table, const std::vector<Settings>& bands,
                                           std::span<const double> times_s, double from_s, const Calendar& calendar);

}  // namespace tickgrid::models::fire
