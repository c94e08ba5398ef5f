// A wait that doubles with each failure, up to a limit.
#pragma once

#include <algorithm>

#include "base/basics.hpp"

namespace tickgrid {

struct Backoff {
  Duration first{};
  u32 most_doublings = 0;

  constexpr Duration after(u32 failures) const { return first * (i64{1} << std::min(failures, most_doublings)); }
};

}  // namespace tickgrid
