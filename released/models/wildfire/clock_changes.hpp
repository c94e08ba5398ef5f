// When clocks are changed. This only ever decides whether a new file is refused, and never how a time is read, so
// machines need not agree on it.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

namespace tickgrid::models::fire {

struct ClockChange {
  /// By the clock. The hour that is skipped or repeated lies between these.
  std::chrono::sys_seconds from;
  std::chrono::sys_seconds to;
};

/// Those of any place whose clocks are so far ahead of UTC before or after the change, or of any place at all.
std::vector<ClockChange> clock_changes(int year, std::optional<std::chrono::minutes> ahead);

}  // namespace tickgrid::models::fire
