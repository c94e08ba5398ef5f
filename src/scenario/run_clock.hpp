// Which tick of a run belongs to a date and time.
#pragma once

#include <chrono>

#include "grid/model/scenario.hpp"

namespace tickgrid::scenario {

/// As in 2024-08-01T14:00, with any seconds, and then Z or a zone such as -07:00.
struct DateTime {
  /// Nothing unless the whole text is one.
  static std::optional<DateTime> parse(const std::string& text);

  /// In UTC if it has a zone, and otherwise as it was written.
  std::chrono::sys_seconds time;
  bool has_zone = false;
};

struct RunClock {
  /// Nothing unless the model has a date at which it starts, and its ticks have a length.
  static std::optional<RunClock> of(const Scenario& scenario);

  DateTime start;
  double tick_s = 0;
};

/// The first tick that begins at or after the time that the value holds. It refuses any other value.
Tick tick_at(const Scenario& scenario, const Settings& time);

}  // namespace tickgrid::scenario
