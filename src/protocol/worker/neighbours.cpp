#include "protocol/worker/neighbours.hpp"

#include "partition/neighbours.hpp"

namespace tickgrid::protocol {

/// A packet costs the same on any machine, but one with many cores spreads that cost, and its frames are mostly too
/// large for subframes. The second hop would only make it wait. See journal/forwarding.md.
partition::ForwardingOptions forwarding_options(const WorkerContext& context, const Layout& stepped) {
  partition::ForwardingOptions options = context.options.forwarding;
  const Roster& roster = *stepped.roster;
  // A replica may be dropped from a sealed tick's roster, which workers hear of at different times. A run that rebuilds
  // has no replicas.
  const bool is_roster_final = context.saved_tick.has_value();
  if (!is_roster_final || roster.empty() || roster.size() > options.seats.most_fully_linked) return options;
  const u32 threads = std::ranges::min_element(roster, {}, &Member::threads)->threads;
  options.most_direct_neighbours =
      std::max(options.most_direct_neighbours, options.most_direct_neighbours / 2 * threads);
  return options;
}

void Neighbours::begin_with(const WorkerContext& context, const Layout& next) {
  *this = {.next_epoch = next.epoch,
           .owned_next = context.member_in(next) != nullptr ? next.table.ranges_of(context.shard()) : Ranges{},
           .next_table = std::make_shared<const partition::Table>(next.table)};
}

void Neighbours::find(const WorkerContext& context, Tick tick) {
  const Layout& now = context.schedule.layout_at(tick);
  const Layout& next = context.schedule.layout_at(tick + 1);
  if (now.epoch == epoch && next.epoch == next_epoch) return;
  epoch = now.epoch;
  next_epoch = next.epoch;
  const auto ranges_in = [&](const Layout& layout) {
    return context.member_in(layout) != nullptr ? layout.table.ranges_of(context.shard()) : Ranges{};
  };
  owned = ranges_in(now);
  owned_next = ranges_in(next);
  gains_ranges = !std::ranges::all_of(owned_next, [&](Range range) {
    return std::ranges::any_of(owned, [&](Range held) { return held.from <= range.from && range.end <= held.end; });
  });
  next_table = std::make_shared<const partition::Table>(next.table);
  const u32 reach = context.kernel->schema().reach;
  senders = partition::owners_within_reach(now.table, owned_next, reach);
  receivers = epoch == next_epoch ? senders : partition::owners_within_reach(next.table, owned, reach);
  std::erase(senders, context.shard());
  std::erase(receivers, context.shard());
  forwarding = partition::find_forwarding(now.table, next.table, reach, context.shard(), receivers,
                                          forwarding_options(context, now));
}

std::vector<ShardId> Neighbours::shared_with(ShardId shard, u32 reach) const {
  std::vector<ShardId> shared = forwarding.grouped_with(shard);
  if (!shared.empty()) return shared;
  std::ranges::set_intersection(receivers,
                                partition::owners_within_reach(*next_table, next_table->ranges_of(shard), reach),
                                std::back_inserter(shared));
  return shared;
}

bool Neighbours::hears(ShardId shard) const {
  return std::ranges::binary_search(senders, shard) || std::ranges::binary_search(forwarding.feeders, shard) ||
         is_in_group(shard);
}

}  // namespace tickgrid::protocol
