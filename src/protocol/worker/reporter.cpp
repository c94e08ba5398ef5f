#include "protocol/worker/reporter.hpp"

namespace tickgrid {
namespace {

/// Shorter ticks would notice the cost of a second report.
constexpr Duration kLongTick = 5ms;

}  // namespace

void Reporter::add(Report report) {
  const Tick tick = report.tick;
  if (tick <= context_.schedule.recorded()) return;
  Node& node = ticks_[tick];
  node.reports.add(std::move(report));
  // Until it has stepped the tick itself, it may not even know the tick's roster.
  if (node.sent || !node.reports.has(context_.id())) return;
  const TreePlace place = place_at(tick);
  if (!node.reports.has_all(place.children)) return;
  node.sent = true;
  const Address& parent = address_of(place.parent);
  effects_.send(parent, Lane::control, sum_of(node));
  // A report is small, so it goes both ways at once rather than waiting to see whether the first has stalled.
  const bool next_door = place.parent != nullptr && place.parent->machine == context_.options.self.machine;
  const bool worthwhile = context_.paced || node.reports.sum().workers.front().busy > kLongTick;
  if (worthwhile && place.opposite != nullptr && !next_door) {
    effects_.send(place.opposite->address, Lane::control, Detour{parent, Lane::control, sum_of(node)});
  }
}

void Reporter::resend_to(const Address& peer) {
  for (const auto& [tick, node] : ticks_) {
    if (node.sent && address_of(place_at(tick).parent) == peer) effects_.send(peer, Lane::control, sum_of(node));
  }
}

void Reporter::forget_recorded() { ticks_.erase(ticks_.begin(), ticks_.upper_bound(context_.schedule.recorded())); }

TreePlace Reporter::place_at(Tick tick) const {
  const Layout& layout = context_.schedule.layout_at(tick);
  return place_in_tree(*layout.roster, *context_.member_in(layout));
}

Report Reporter::sum_of(const Node& node) const {
  Report sum = node.reports.sum();
  sum.sender = context_.id();
  return sum;
}

}  // namespace tickgrid
