#pragma once

#include "protocol/coordinator/context.hpp"
#include "protocol/coordinator/recovery/past_tables.hpp"

namespace tickgrid::protocol {

struct RebuildPlan {
  /// It has no id yet.
  RebuildOrder order;
  /// All who are sent the order: every survivor, and the idle members of the crew.
  Roster helpers;
  /// Those of the crew that have no shard, and what their order has besides.
  Roster idle_crew;
  std::vector<PastTable> tables;
};

/// Who could rebuild these workers' shards, and how. There is no plan if they lack logs or memory, or if a
/// rollback would be as good. Every worker has reported `agreed`, and `load` is what the grid is thought to hold.
/// Those `behind_cuts` are in the crew only if it would otherwise be too small, and idle workers only if `past_tables`
/// has all that they need. Without a plan, `obstacle` says what is lacking, if anything is.
std::optional<RebuildPlan> plan_rebuild(const LeaderContext& context, Roster lost, Tick agreed,
                                        std::span<const RangeLoad> load, const Roster& behind_cuts,
                                        const PastTables& past_tables, std::string& obstacle);

/// The other workers that step any tick after the order's last, by ascending id.
Roster survivors(const Schedule& schedule, const RebuildOrder& order);
/// Gives each member of the order's crew what the lost shards own of its windows. Those in `idle_crew` join.
Cutover cutover_after(const Schedule& schedule, const RebuildOrder& order, Roster idle_crew);

}  // namespace tickgrid::protocol
