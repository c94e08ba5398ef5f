// Which workers step which shards.
#pragma once

#include <boost/container/static_vector.hpp>
#include <vector>

#include "protocol/ids.hpp"

namespace tickgrid::protocol {

inline constexpr u32 kMostReplicas = 2;

struct Member {
  WorkerId id{};
  Incarnation incarnation{};
  Address address;
  std::string machine;
  u32 threads = 1;  ///< how many threads step its tiles
  /// Machines in one zone may fail together. It is empty if the cluster names no zones.
  std::string zone;
  /// These are set only in a roster: the shard that it steps, which of that shard's replicas it is, and the epoch in
  /// which it joined.
  ShardId shard{};
  u8 side = 0;  ///< 0 or 1; frames normally go to the replica that is on the same side as their sender
  Epoch joined{};
  /// Set for an heir: the tick from which it steps in another's place. A worker that has restarted can be its own heir,
  /// so frames and reports name this as well as the id.
  Tick rebuilt_at = kNoTick;

  /// Two replicas of a shard never share this.
  const std::string& failure_domain() const { return zone.empty() ? machine : zone; }
};

/// The workers that step an epoch's ticks, by ascending id. Some may own nothing.
using Roster = std::vector<Member>;

const Member* find_member(const Roster& roster, WorkerId id);

/// The one or two members that step a shard. It points into a roster.
struct ReplicaSet {
  ShardId shard{};
  boost::container::static_vector<const Member*, kMostReplicas> members;

  bool is_pair() const { return members.size() > 1; }
  /// The replica on this side, or else the only one.
  const Member& on_side(u8 side) const { return members.front()->side == side ? *members.front() : *members.back(); }
  /// The other replica, or null.
  const Member* partner_of(WorkerId worker) const;
};

/// By ascending shard.
using ReplicaSets = std::vector<ReplicaSet>;

ReplicaSets replica_sets_of(const Roster& roster);
const ReplicaSet* find_shard(const ReplicaSets& shards, ShardId shard);
/// How many of the shards have only one replica.
u32 count_unpaired(const ReplicaSets& shards);

}  // namespace tickgrid::protocol
