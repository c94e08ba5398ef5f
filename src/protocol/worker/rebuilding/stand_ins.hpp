#pragma once

#include "protocol/worker/rebuilding/replay_streams.hpp"
#include "protocol/worker/rebuilding/replay_tables.hpp"
#include "protocol/worker/tick_loop.hpp"

namespace tickgrid::protocol {

/// Gives a survivor's tick loop what the crew has sent it, in place of the lost workers' frames.
class StandIns {
 public:
  StandIns(const RebuildOrder& order, u32 reach, ReplayTables& tables, ReplayStreams& streams)
      : order_(order), reach_(reach), tables_(tables), streams_(streams) {}

  /// Returns whether the loop has been given anything.
  bool serve(TickLoop& loop);

 private:
  /// The members that step a part of the lost shard which is within reach of these ranges in the tick.
  std::vector<ShardId> members_near(ShardId lost, Tick tick, const Ranges& ranges);

  const RebuildOrder& order_;
  u32 reach_;
  ReplayTables& tables_;
  ReplayStreams& streams_;
  /// For each lost shard, in this tick.
  Tick tick_ = order_.last_tick;
  std::vector<std::vector<ShardId>> awaited_members_;
};

}  // namespace tickgrid::protocol
