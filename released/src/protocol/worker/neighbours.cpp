#include "protocol/worker/neighbours.hpp"

#include "partition/neighbours.hpp"

namespace tickgrid::protocol {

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
  forwarding =
      partition::find_forwarding(now.table, next.table, reach, context.shard(), receivers, context.options.forwarding);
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
