// The tree of shards up which reports are bundled, and down which schedule updates are passed. The leader is its root.
// It follows from a roster alone, so nobody builds or repairs it. Each side has a copy of it, so that no single replica
// holds a branch up. In a large cluster its branches are whole groups of seats, so that it follows the links.
#pragma once

#include "partition/seats.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// The leader exchanges two messages a tick with each replica of this many shards.
inline constexpr std::size_t kTreeFanOut = 24;

struct TreePlace {
  const ReplicaSet* parent = nullptr;  ///< null: the leader
  std::vector<const ReplicaSet*> children;
  /// Set for the head of a top branch: the head of a distant top branch, which is on another machine. Schedule updates
  /// are passed to it too, so that each branch gets them by two routes. A large cluster has none, since its routers go
  /// round a stalled link.
  const ReplicaSet* opposite = nullptr;
};

/// The leader's children.
std::vector<const ReplicaSet*> top_of_tree(const ReplicaSets& shards,
                                           u32 ids_per_machine = partition::kWorkerIdsPerMachine);
/// `shard` is one of the shards.
TreePlace place_in_tree(const ReplicaSets& shards, ShardId shard,
                        u32 ids_per_machine = partition::kWorkerIdsPerMachine);

/// Whether two replicas, of a parent and of its child, are linked in the tree. They are if they are on the same side,
/// or if either has no partner.
bool are_linked(const ReplicaSet& a, const Member& of_a, const ReplicaSet& b, const Member& of_b);

Coverage coverage_of(std::span<const Range> ranges);

}  // namespace tickgrid::protocol
