// When each line of a weather file begins to hold.
#pragma once

#include <cmath>
#include <functional>

#include "wildfire/weather/calendar.hpp"
#include "wildfire/weather/csv.hpp"

namespace tickgrid::models::fire {

/// Refuses the file with that cause and mend, unless a run has accepted it already.
using Doubt = std::function<void(const std::string&)>;

/// Each is in seconds from the run's start.
struct Times {
  std::vector<double> rows_s;  ///< which rise
  /// When the last row has run out. One row that has no date is steady weather, and never does.
  double end_s = HUGE_VAL;
  /// A longer gap after a row is one in the weather. Rows with no dates are somebody's design, and have none.
  double longest_s = HUGE_VAL;
  /// Some midnight on the file's own clock, if that is known.
  std::optional<double> midnight_s = {};
};

/// The first date becomes the start if there is none. News need not have the weather at the start.
Times read_times(const Csv& csv, Calendar& calendar, const Doubt& doubt, bool is_news);

/// For how long the last of a series says what the weather is, given the step before it: for another step, and a
/// little more in case the next is late.
double last_line_lasts_s(double step_s);

}  // namespace tickgrid::models::fire
