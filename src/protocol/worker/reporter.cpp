#include "protocol/worker/reporter.hpp"

namespace tickgrid {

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
  send(node, address_of(place.parent));
}

void Reporter::resend_to(const Address& peer) {
  for (const auto& [tick, node] : ticks_) {
    if (node.sent && address_of(place_at(tick).parent) == peer) send(node, peer);
  }
}

void Reporter::forget_recorded() { ticks_.erase(ticks_.begin(), ticks_.upper_bound(context_.schedule.recorded())); }

TreePlace Reporter::place_at(Tick tick) const {
  const Layout& layout = context_.schedule.layout_at(tick);
  return place_in_tree(*layout.roster, *context_.member_in(layout));
}

void Reporter::send(const Node& node, const Address& to) {
  Report sum = node.reports.sum();
  sum.sender = context_.id();
  effects_.send(to, Lane::control, std::move(sum));
}

}  // namespace tickgrid
