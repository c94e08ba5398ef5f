#pragma once

#include "protocol/worker/context.hpp"

namespace tickgrid::protocol {

/// The options for the ticks that are stepped by this layout. They are the same in every worker.
partition::ForwardingOptions forwarding_options(const WorkerContext& context, const Layout& stepped);

/// The shards that a worker deals with in one tick. Its own is never among them.
struct Neighbours {
  Epoch epoch{};
  Epoch next_epoch{};
  Ranges owned;
  Ranges owned_next;
  bool gains_ranges = false;       ///< in the next tick
  std::vector<ShardId> senders;    ///< owners in the tick, within reach of what it owns in the next
  std::vector<ShardId> receivers;  ///< owners in the next tick, within reach of what it owns in this one
  partition::Forwarding forwarding;
  /// The next tick's table, in a form that a job can keep.
  std::shared_ptr<const partition::Table> next_table;

  /// Takes the ranges that it begins the layout's first tick with, which no step has brought it.
  void begin_with(const WorkerContext& context, const Layout& next);
  /// Brings these up to date for a tick whose successor is sealed.
  void find(const WorkerContext& context, Tick tick);
  /// Whether the shard sends this one a marker, directly or by way of a forwarder.
  bool hears(ShardId shard) const;
  /// The shards to which it has links, and which send to `shard` directly too. They are in ascending order.
  std::vector<ShardId> shared_with(ShardId shard, u32 reach) const;
  bool is_in_group(ShardId shard) const { return std::ranges::binary_search(forwarding.group, shard); }
};

}  // namespace tickgrid::protocol
