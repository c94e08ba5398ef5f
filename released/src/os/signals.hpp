#pragma once

#include <optional>

#include "base/basics.hpp"

namespace tickgrid::os {

/// From its construction, SIGINT, SIGTERM and SIGHUP wait to be collected by the thread that made it
/// instead of ending the process, and a closed pipe is an ordinary error.
class StopSignals {
 public:
  StopSignals();

  /// The signal's number, or nothing if none comes within `timeout`.
  std::optional<int> wait(Duration timeout) const;
  /// The same, for a process to which a second signal means more than the first. One interrupt may arrive twice, as
  /// from a terminal and through a wrapper, so those that follow within a moment are taken with it.
  std::optional<int> wait_for_interrupt(Duration timeout) const;
};

}  // namespace tickgrid::os
