// When each line of a weather file begins to hold.
#pragma once

#include <functional>

#include "wildfire/calendar.hpp"
#include "wildfire/csv.hpp"

namespace tickgrid::models::fire {

/// Refuses the file with that cause and mend, unless a run has accepted it already.
using Doubt = std::function<void(const std::string&)>;

/// The seconds from the run's start to each row, which rise. The first date becomes the start if there is none.
/// News need not have the weather at the start.
std::vector<double> read_times_s(const Csv& csv, Calendar& calendar, const Doubt& doubt, bool is_news);

/// Whether the last of these times, which count from the run's start, is too old to say what the weather then is.
bool has_run_out(std::span<const double> times_s);

}  // namespace tickgrid::models::fire
