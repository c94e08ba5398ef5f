#include "protocol/worker/frames/link_warmer.hpp"

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "base/hash.hpp"
#include "partition/neighbours.hpp"
#include "protocol/routing/router.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"
#include "protocol/tree.hpp"
#include "protocol/worker/neighbours.hpp"

namespace tickgrid::protocol {
namespace {

/// A handshake takes each end about a millisecond, so a hundred at once would make the current tick late.
constexpr Duration kPingEvery = 6ms;
constexpr Duration kReviewEvery = kHeartbeatInterval;
/// A router that is short of links gives up the idle ones, so a later move must ask again.
constexpr Duration kPingTargetEvery = 11s;

}  // namespace

void LinkWarmer::schedule_changed(Instant now) {
  const bool is_routed = routing::is_routing(context_.options.router);
  const Layout* before = nullptr;
  for (const Layout& layout : context_.schedule.layouts()) {
    // The layouts before a rebuild have no tick left to step, and no worker for the lost shards.
    const bool is_over = std::ranges::any_of(context_.schedule.layouts(), [&](const Layout& later) {
      return later.follows_rebuild && later.epoch > layout.epoch;
    });
    if (layout.epoch > examined_ && !is_over)
      is_routed ? want_targets_of_moves(now, layout, before) : want_links_of(now, layout, before);
    examined_ = std::max(examined_, layout.epoch);
    before = &layout;
  }
  if (is_routed) return counterparts_.clear();
  if (before == nullptr || (roster_ == before->roster && std::ranges::equal(spares_, context_.schedule.spares(), {},
                                                                            &Member::address, &Member::address)))
    return;
  roster_ = before->roster;
  spares_ = context_.schedule.spares();
  counterparts_ = find_counterparts();
  const boost::unordered_flat_set<std::string_view> covered(counterparts_.begin(), counterparts_.end());
  covers_roster_ = std::ranges::all_of(
      *roster_, [&](const Member& member) { return member.id == context_.id() || covered.contains(member.address); });
}

/// A slice that goes through a hub takes several times as long, and the whole cluster waits for it.
void LinkWarmer::want_targets_of_moves(Instant now, const Layout& layout, const Layout* before) {
  const Member* self = before != nullptr ? context_.member_in(*before) : nullptr;
  if (self == nullptr) return;
  const partition::Table& table = layout.table;
  std::set<ShardId> targets;
  for (const Range range : before->table.ranges_of(self->shard)) {
    for (std::size_t row = table.row_at(range.from); row <= table.row_at(range.end - 1); ++row)
      targets.insert(table.rows[row].worker);
  }
  targets.erase(self->shard);
  for (const ShardId target : targets) {
    const ReplicaSet& receivers = layout.replicas_of(target);
    for (const Member* receiver : receivers.members) {
      if (!are_linked(before->replicas_of(self->shard), *self, receivers, *receiver)) continue;
      const auto [link, is_new] = pinged_at_.try_emplace({receiver->address, Lane::tick}, now);
      if (!is_new && now - link->second < kPingTargetEvery) continue;
      link->second = now;
      to_ping_.push_back(link->first);
    }
  }
}

void LinkWarmer::want_links_of(Instant now, const Layout& layout, const Layout* before) {
  // In the last tick of an epoch, its ranges send to their neighbours in the next.
  const Member* self = context_.member_in(layout);
  if (self == nullptr && before != nullptr) self = context_.member_in(*before);
  if (self == nullptr) return;
  std::vector<PeerLink> links;
  // The other side is included, because no tick may wait for a dial when a partner fails.
  const auto add_links = [&](const ReplicaSet& shard, Lane lane) {
    for (const Member* replica : shard.members) {
      if (replica->id != self->id) links.emplace_back(replica->address, lane);
    }
  };
  if (!covers_roster_ || layout.roster != roster_) {
    for (const ShardId shard : receivers_of(self->shard, layout, before))
      add_links(layout.replicas_of(shard), Lane::tick);
  }
  if (context_.member_in(layout) != nullptr) {
    add_links(layout.replicas_of(self->shard), Lane::tick);
    if (const ReplicaSet* parent = context_.place_in_tree(layout, self->shard).parent)
      add_links(*parent, Lane::control);
  }
  for (const PeerLink& link : links) {
    const bool is_new = !pinged_at_.contains(link);
    if (want(now, link)) is_new ? to_ping_.push_front(link) : to_ping_.push_back(link);
  }
}

std::vector<ShardId> LinkWarmer::receivers_of(ShardId self, const Layout& layout, const Layout* before) const {
  Ranges ranges = layout.table.ranges_of(self);
  if (before != nullptr) std::ranges::copy(before->table.ranges_of(self), std::back_inserter(ranges));
  std::ranges::sort(ranges);
  ranges.erase(std::ranges::unique(ranges).begin(), ranges.end());
  const u32 reach = context_.kernel->schema().reach;
  const std::vector<ShardId> neighbours = partition::owners_within_reach(layout.table, ranges, reach);
  std::vector<ShardId> receivers = neighbours;
  for (const Layout* stepped : {before, &layout}) {
    if (stepped == nullptr) continue;
    const partition::Forwarding forwarding = partition::find_forwarding(
        stepped->table, layout.table, reach, self, neighbours, forwarding_options(context_, *stepped));
    std::ranges::copy(forwarding.group, std::back_inserter(receivers));
    std::ranges::copy(forwarding.forwarders(), std::back_inserter(receivers));
  }
  return receivers;
}

std::vector<Address> LinkWarmer::find_counterparts() const {
  const Member& self = context_.options.self;
  std::map<std::string_view, std::map<WorkerId, const Member*>> machines;
  for (const Roster* roster : {&spares_, roster_.get()}) {
    for (const Member& member : *roster) machines[member.machine][member.id] = &member;
  }
  const auto here = machines.extract(self.machine);
  const auto place = here ? std::distance(here.mapped().begin(), here.mapped().lower_bound(self.id)) : 0;
  std::vector<Address> addresses;
  for (const auto& [name, workers] : machines) {
    if (place < std::ssize(workers)) addresses.push_back(std::next(workers.begin(), place)->second->address);
  }
  // Workers start at different machines, so that no machine is dialled by all at once.
  if (!addresses.empty())
    std::ranges::rotate(addresses, addresses.begin() + std::ptrdiff_t(hash_pair(raw(self.id), 0) % addresses.size()));
  return addresses;
}

bool LinkWarmer::is_at_top_of_tree() const {
  const Layout& layout = context_.schedule.newest();
  const Member* self = context_.member_in(layout);
  return self != nullptr && context_.place_in_tree(layout, self->shard).parent == nullptr;
}

bool LinkWarmer::want(Instant now, const PeerLink& link) {
  const auto [known, is_new] = pinged_at_.try_emplace(link, now);
  // The links were dialled together, so each has an interval of its own, so that they are not all refreshed in one
  // tick.
  const Duration interval =
      kLinkIdleTimeout * i64(64 + hash_pair(hash_text(link.first), raw(context_.id())) % 128) / 256;
  if (!is_new && now - known->second < interval) return false;
  known->second = now;
  return true;
}

Instant LinkWarmer::advance(Instant now) {
  if (now >= next_review_ && !context_.schedule.layouts().empty()) {
    next_review_ = now + kReviewEvery;
    erase_if(pinged_at_, [&](const auto& link) { return now - link.second > kLinkIdleTimeout; });
    for (const Address& peer : counterparts_) {
      if (want(now, {peer, Lane::tick})) to_ping_.emplace_back(peer, Lane::tick);
    }
    // A coordinator pings back, so that a new leader and the top of the tree have links in both directions.
    for (const Address& coordinator : context_.options.coordinators) {
      if (is_at_top_of_tree() && want(now, {coordinator, Lane::control}))
        to_ping_.emplace_front(coordinator, Lane::control);
    }
  }
  if (!to_ping_.empty() && now >= next_ping_) {
    effects_.send(to_ping_.front().first, to_ping_.front().second, Ping{});
    to_ping_.pop_front();
    next_ping_ = now + kPingEvery;
  }
  is_ready_ |= to_ping_.empty() && !context_.schedule.layouts().empty();
  return to_ping_.empty() ? kNever : next_ping_;
}

}  // namespace tickgrid::protocol
