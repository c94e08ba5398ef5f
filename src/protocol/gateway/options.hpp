#pragma once

#include <functional>
#include <span>
#include <vector>

#include "protocol/ids.hpp"

namespace tickgrid::protocol {

/// It is unused while it is all zeros.
struct PublishedMark {
  Tick tick = 0;
  u64 fingerprint = 0;
  RunId run{};
  /// A hash of the inputs and builds that the tick was computed with.
  u64 premises = 0;

  friend bool operator==(const PublishedMark&, const PublishedMark&) = default;
};

struct GatewayOptions {
  Incarnation incarnation{};
  std::vector<Address> coordinators;
  /// Archives are read from a store on this machine, if there is one.
  std::string machine;
  /// Its supervisor's, if it has one.
  std::span<PublishedMark> lasting_memory;
  /// If set, a job calls it to put these marks on a disk, in place of the last. It throws if that fails.
  std::function<void(std::span<const PublishedMark>)> sync_marks;
};

}  // namespace tickgrid::protocol
