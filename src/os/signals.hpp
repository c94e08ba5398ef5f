#pragma once

#include <optional>

#include "base/basics.hpp"

namespace tickgrid::os {

/// From its construction, which must come before any thread is started, SIGINT, SIGTERM and SIGHUP wait to be collected
/// instead of ending the process, and a closed pipe is an ordinary error.
class StopSignals {
 public:
  StopSignals();

  /// The signal's number, or nothing if none comes within `timeout`.
  std::optional<int> wait(Duration timeout) const;
};

}  // namespace tickgrid::os
