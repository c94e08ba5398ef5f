// Two-hop routing, for tables in which a shard has so many neighbours that its packets cost more than its step.
//
// Shards that lie close together form a group. A sender gives its small frames for a whole group to one member of it,
// its forwarder. Different senders use different members, so that all members share the work. Each member then sends
// one packet to each other member, with all that it was given for that one. So a shard with 100 neighbours sends about
// 25 packets in a tick. See journal/forwarding.md.
#pragma once

#include <boost/container/flat_map.hpp>

#include "partition/seats.hpp"
#include "partition/table.hpp"

namespace tickgrid::partition {

/// All the workers of a cluster must have the same values.
struct ForwardingOptions {
  /// Nothing is forwarded unless a typical shard has more neighbours than this.
  u32 most_direct_neighbours = 40;
  u32 group_size = 12;
  /// Where machines are not all linked, the groups are those of their seats, so that both hops follow links. A shard is
  /// named after its first worker, whose id tells its seat.
  SeatPlan seats;
  u32 ids_per_machine = kWorkerIdsPerMachine;
};

/// One shard's role in the forwarding of one tick. It is empty if the shard sends and receives everything directly.
struct Forwarding {
  /// More than this for one receiver goes directly, since carrying it twice would cost more than the packet that it
  /// saves.
  u64 most_subframe_bytes = 0;
  /// The other members of its group, in ascending order.
  std::vector<ShardId> group;
  /// The shards for which it forwards, in ascending order. None is in its group.
  std::vector<ShardId> feeders;
  /// The forwarder for each of its receivers in another group. That may be the receiver itself.
  boost::container::flat_map<ShardId, ShardId> forwarder_of;

  /// In ascending order.
  std::vector<ShardId> forwarders() const;
  /// The shards, among its own group and its receivers, that are in the same group as `shard`. They are in ascending
  /// order.
  std::vector<ShardId> grouped_with(ShardId shard) const;
};

/// For a tick that is stepped by table `now`, and whose messages are addressed by table `next`. `receivers` are the
/// shards to which `self` can send. All shards' answers agree, since they depend on the tables alone.
Forwarding find_forwarding(const Table& now, const Table& next, u32 reach, ShardId self,
                           std::span<const ShardId> receivers, const ForwardingOptions& options);

}  // namespace tickgrid::partition
