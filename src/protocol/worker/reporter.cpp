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
  effects_.send(address_of(place.parent), Lane::control, sum_of(node));
}

std::vector<Report> Reporter::sent_to(const Address& peer) const {
  std::vector<Report> reports;
  for (const auto& [tick, node] : ticks_) {
    if (node.sent && address_of(place_at(tick).parent) == peer) reports.push_back(sum_of(node));
  }
  return reports;
}

void Reporter::send(ProfileReport profile) {
  profile_ = profile;
  effects_.send(context_.leader, Lane::control, std::move(profile));
}

const ProfileReport* Reporter::profile_sent_to(const Address& peer) const {
  return profile_ && peer == context_.leader && profile_->tick > context_.schedule.recorded() ? &*profile_ : nullptr;
}

void Reporter::resend_to(const Address& peer) {
  for (Report& report : sent_to(peer)) effects_.send(peer, Lane::control, std::move(report));
}

void Reporter::forget_recorded() { ticks_.erase(ticks_.begin(), ticks_.upper_bound(context_.schedule.recorded())); }

std::vector<WorkerId> Reporter::awaited() const {
  std::vector<WorkerId> awaited;
  for (const auto& [tick, node] : ticks_) {
    if (node.sent || !node.reports.has(context_.id())) continue;
    for (const Member* child : place_at(tick).children) {
      if (!node.reports.has(child->id)) awaited.push_back(child->id);
    }
    break;
  }
  return awaited;
}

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
