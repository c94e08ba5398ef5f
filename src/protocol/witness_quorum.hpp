// How many witnesses a write needs, and how many a reader of the log must hear. See journal/large-cold-start.md.
#pragma once

#include <algorithm>
#include <cstddef>

namespace tickgrid::protocol {

/// The quorum of storage version 9, and of every small cluster.
constexpr std::size_t majority_of(std::size_t witnesses) { return witnesses / 2 + 1; }

/// An entry is witnessed once this many have synced it. Three fifths of a large cluster outlast the loss of one zone in
/// three.
constexpr std::size_t witness_quorum(std::size_t witnesses) {
  return majority_of(witnesses) + (witnesses >= 16 ? witnesses / 10 : 0);
}

/// What a reader counts on, and so what must witness a change of the witnesses. It is less, so that a large cluster
/// that has just lost its quorum can retire the lost stores.
constexpr std::size_t assured_quorum(std::size_t witnesses) {
  return majority_of(witnesses) + (witnesses >= 20 ? witnesses / 16 : 0);
}

/// Any minority of the disks may have gone back together with etcd, or all that are `suspect`, if those are more.
/// Without them, those that are heard must still share a store with every quorum.
constexpr bool outweighs_old_disks(std::size_t witnesses, std::size_t quorum, std::size_t heard, std::size_t may_be_old,
                                   std::size_t suspect = 0) {
  return heard - std::max(suspect, std::min(may_be_old, (witnesses - 1) / 2)) + quorum > witnesses;
}

}  // namespace tickgrid::protocol
