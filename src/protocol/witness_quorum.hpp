#pragma once

#include <algorithm>
#include <cstddef>

namespace tickgrid::protocol {

/// Any minority of the disks may have gone back together with etcd. Without them, those that are heard must still share
/// a store with every majority.
constexpr bool outweighs_old_disks(std::size_t witnesses, std::size_t heard, std::size_t may_be_old) {
  return heard == witnesses || 2 * (heard - std::min(may_be_old, (witnesses - 1) / 2)) >= witnesses;
}

}  // namespace tickgrid::protocol
