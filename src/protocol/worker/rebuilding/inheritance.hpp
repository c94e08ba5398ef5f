#pragma once

#include "base/bytes.hpp"
#include "protocol/ids.hpp"

namespace tickgrid::protocol {

/// What a member of a crew has rebuilt, and keeps if the log gives it those ranges.
struct Inheritance {
  Generation generation{};
  /// The chunks hold the state after this tick.
  Tick tick = kNoTick;
  Ranges ranges;
  std::vector<Bytes> chunks;
};

}  // namespace tickgrid::protocol
