#pragma once

#include <algorithm>

#include "protocol/timing.hpp"

namespace tickgrid::protocol {

/// In a paced run, a part of a checkpoint gets only the time between ticks for this long, and is overdue after that.
constexpr Duration overdue_after(Duration spread) {
  constexpr Duration kLongestGrace = 7500ms;
  return spread + std::min(spread, kLongestGrace);
}

}  // namespace tickgrid::protocol
