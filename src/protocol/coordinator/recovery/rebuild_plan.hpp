#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/recovery/past_tables.hpp"
#include "protocol/coordinator/recovery/setbacks.hpp"

namespace tickgrid::protocol {

struct RebuildPlan {
  /// It has no id yet.
  RebuildOrder order;
  /// All who are sent the order: every survivor, and the idle members of the crew.
  Roster helpers;
  /// Those of the crew that have no shard, and whether it would lack room without them.
  Roster idle_crew;
  bool needs_idle = false;
  /// Those of the crew whose logs do not go back far enough, and what their order has besides.
  Roster newcomers;
  std::vector<PastTable> tables;
  /// What the replayed shards are thought to hold.
  RangeLoad load;
  /// The order of the checkpoint that the crew loads. One tick may be saved twice, and cut into other chunks.
  LogIndex checkpoint{};
  /// Set if that is still under way: the replayed shards' chunks, ascending.
  std::optional<std::vector<CheckpointChunk>> unsaved_chunks;

  /// Of that checkpoint. There are none if another has replaced it, or if nothing is saved.
  std::span<const CheckpointChunk> chunks(const LeaderContext& context) const;
};

/// What the leader knows beside its context.
struct RebuildGrounds {
  /// Every worker has reported it.
  Tick agreed = kNoTick;
  /// What the grid is thought to hold.
  std::span<const RangeLoad> load;
  const PastTables& past_tables;
  /// Of the checkpoint under way, if there is one.
  const std::map<WorkerId, PartStored>* stored_parts = nullptr;
  const Setbacks& setbacks;
};

/// Why there is no rebuild.
struct RebuildObstacle {
  std::string text;
  /// A new generation undoes no tick that a rebuild would have kept.
  bool is_harmless = false;
};

/// Who could rebuild these workers' shards, and how. There is no plan if they lack logs or memory, or if a rollback
/// would be as good, and `obstacle` then says which.
std::optional<RebuildPlan> plan_rebuild(const LeaderContext& context, Roster lost, const RebuildGrounds& grounds,
                                        RebuildObstacle& obstacle);

/// The other workers that step any tick after the order's last, by ascending id.
Roster survivors(const Schedule& schedule, const RebuildOrder& order);
/// Gives each member of the order's crew what the lost shards own of its windows. Those in `idle_crew` join.
Cutover cutover_after(const Schedule& schedule, const RebuildOrder& order, Roster idle_crew);

}  // namespace tickgrid::protocol
