#include "protocol/worker/reporter.hpp"

namespace tickgrid::protocol {

bool Reporter::Node::has(const Member& replica) const {
  return std::ranges::any_of(reports, [&](const ReplicaReport& one) { return one.timing.is_by(replica); });
}

bool Reporter::Node::has(ShardId shard) const {
  return std::ranges::any_of(reports, [&](const ReplicaReport& one) { return one.timing.shard == shard; });
}

void Reporter::add(Report report) {
  if (report.tick <= context_.schedule.recorded()) return;
  Node& node = ticks_[report.tick];
  for (ReplicaReport& replica : report.replicas) {
    const Member sender{.id = replica.timing.worker, .rebuilt_at = replica.timing.rebuilt_at};
    if (!node.has(sender)) node.reports.push_back(std::move(replica));
  }
  pass_up(report.tick, node);
}

void Reporter::cover(Tick tick) {
  // The partner may have failed before its last report had left.
  for (auto& [its_tick, node] : ticks_) {
    if (its_tick <= tick && !std::exchange(node.covers, true)) pass_up(its_tick, node);
  }
}

void Reporter::pass_up(Tick tick, Node& node) {
  // Until it has stepped the tick itself, it may not even know the tick's roster.
  if (!node.has(context_.replica)) return;
  const Layout& layout = context_.schedule.layout_at(tick);
  const ReplicaSet& own = layout.replicas_of(context_.shard());
  const TreePlace place = context_.place_in_tree(layout, own.shard);
  const Tick parent_rebuilt_at = place.parent != nullptr ? place.parent->members.front()->rebuilt_at : kNoTick;
  if (std::exchange(node.parent_rebuilt_at, parent_rebuilt_at) != parent_rebuilt_at) node.sent.clear();
  bool has_all = true;
  for (const ReplicaSet* child : place.children) {
    const auto has_reported = [&](const Member* replica) { return node.has(*replica); };
    if (!node.has(child->shard)) return;
    for (const Member* replica : child->members)
      has_all &= has_reported(replica) || !are_linked(own, context_.replica, *child, *replica);
  }
  for (const Address& recipient : recipients(own, place.parent, node.covers)) {
    std::size_t& sent = node.sent[recipient];
    if (sent == node.reports.size() || (sent > 0 && !has_all)) continue;
    effects_.send(recipient, Lane::control, bundle(tick, std::span(node.reports).subspan(sent)));
    sent = node.reports.size();
  }
}

std::vector<Address> Reporter::recipients(const ReplicaSet& own, const ReplicaSet* parent, bool covers) const {
  std::vector<Address> addresses;
  if (parent == nullptr) {
    addresses = context_.gateways;
    addresses.push_back(context_.leader);
    return addresses;
  }
  for (const Member* replica : parent->members) {
    if (covers || are_linked(own, context_.replica, *parent, *replica)) addresses.push_back(replica->address);
  }
  return addresses;
}

Report Reporter::bundle(Tick tick, std::span<const ReplicaReport> reports) const {
  return {context_.schedule.generation(), tick, context_.id(), {reports.begin(), reports.end()}};
}

std::vector<Report> Reporter::sent_to(const Address& peer) const {
  // A gateway also hears of each tick from the leader.
  if (std::ranges::count(context_.gateways, peer) > 0) return {};
  std::vector<Report> reports;
  for (const auto& [tick, node] : ticks_) {
    if (node.sent.contains(peer)) reports.push_back(bundle(tick, node.reports));
  }
  return reports;
}

void Reporter::send(ProfileReport profile) {
  profile_ = profile;
  context_.uplink.send(context_.leader, std::move(profile), Uplink::Urgency::at_once, effects_);
}

const ProfileReport* Reporter::profile_sent_to(const Address& peer) const {
  return profile_ && peer == context_.leader && profile_->tick > context_.schedule.recorded() ? &*profile_ : nullptr;
}

void Reporter::resend_to(const Address& peer) {
  for (auto& [tick, node] : ticks_) {
    node.sent.erase(peer);
    pass_up(tick, node);
  }
}

void Reporter::schedule_changed() {
  ticks_.erase(ticks_.begin(), ticks_.upper_bound(context_.schedule.recorded()));
  for (auto& [tick, node] : ticks_) pass_up(tick, node);
}

std::vector<WorkerId> Reporter::awaited() const {
  std::vector<WorkerId> awaited;
  for (const auto& [tick, node] : ticks_) {
    if (!node.has(context_.replica)) continue;
    for (const ReplicaSet* child :
         context_.place_in_tree(context_.schedule.layout_at(tick), context_.shard()).children) {
      if (!node.has(child->shard)) awaited.push_back(child->on_side(context_.replica.side).id);
    }
    if (!awaited.empty()) break;
  }
  return awaited;
}

}  // namespace tickgrid::protocol
