#pragma once

#include <optional>

#include "base/basics.hpp"

namespace tickgrid::os {

/// This machine's date and time, since 1970. Anybody may set that clock, and a wrong setting is often put right soon.
/// So a large step is believed only once it has lasted. The time for which the machine has slept counts at once.
class WallTime {
 public:
  static constexpr Duration kLargeStep = 1s;
  static constexpr Duration kBelieveStepAfter = 5min;

  /// Readings of CLOCK_REALTIME, and of CLOCK_BOOTTIME, which cannot be set.
  struct Reading {
    Duration real{};
    Duration since_boot{};
  };
  static Reading read();

  explicit WallTime(Reading first = read()) : booted_(first.real - first.since_boot) {}

  Duration believe(Reading reading);
  /// The time at an instant that has just passed.
  Duration operator()(Instant when);

 private:
  /// The date and time at which the machine is believed to have started.
  Duration booted_;
  struct Step {
    Duration booted{};
    Duration since_boot{};
  };
  std::optional<Step> doubted_;
};

}  // namespace tickgrid::os
