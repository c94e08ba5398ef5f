#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/recovery/past_tables.hpp"

namespace tickgrid::protocol {

struct RebuildPlan {
  /// It has no id yet.
  RebuildOrder order;
  /// Each is replaced by the order's heir at the same place.
  Roster lost;
  /// All who are sent the order.
  Roster helpers;
  /// Those of the crew that have no shard, and what their order has besides.
  Roster idle_crew;
  std::vector<PastTable> tables;
};

/// Who could rebuild these workers' shards, and how. There is no plan if they lack heirs, logs or memory, or if a
/// rollback would be as good. Every worker has reported `agreed`, and `load` is what the grid is thought to hold.
/// Those `behind_cuts` are in the crew only if it would otherwise be too small, and idle workers only if `past_tables`
/// has all that they need. Without a plan, `obstacle` says what is lacking, if anything is.
std::optional<RebuildPlan> plan_rebuild(const LeaderContext& context, Roster lost, Tick agreed,
                                        std::span<const RangeLoad> load, const Roster& behind_cuts,
                                        const PastTables& past_tables, std::string& obstacle);

}  // namespace tickgrid::protocol
