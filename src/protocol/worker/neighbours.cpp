#include "protocol/worker/neighbours.hpp"

#include "partition/neighbours.hpp"

namespace tickgrid {

void Neighbours::find(const WorkerContext& context, Tick tick) {
  const Layout& now = context.schedule.layout_at(tick);
  const Layout& next = context.schedule.layout_at(tick + 1);
  if (now.epoch == epoch && next.epoch == next_epoch) return;
  epoch = now.epoch;
  next_epoch = next.epoch;
  const auto ranges_in = [&](const Layout& layout) {
    return context.member_in(layout) != nullptr ? layout.table.ranges_of(context.id()) : Ranges{};
  };
  owned = ranges_in(now);
  owned_next = ranges_in(next);
  gains_ranges = !std::ranges::all_of(owned_next, [&](Range range) {
    return std::ranges::any_of(owned, [&](Range held) { return held.from <= range.from && range.end <= held.end; });
  });
  next_table = std::make_shared<const Table>(next.table);
  const u32 reach = context.kernel->schema().reach;
  senders = owners_within_reach(now.table, owned_next, reach);
  receivers = epoch == next_epoch ? senders : owners_within_reach(next.table, owned, reach);
  std::erase(senders, context.id());
  std::erase(receivers, context.id());
}

}  // namespace tickgrid
