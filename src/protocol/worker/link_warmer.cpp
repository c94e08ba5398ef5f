#include "protocol/worker/link_warmer.hpp"

#include "base/hash.hpp"
#include "partition/neighbours.hpp"
#include "protocol/tree.hpp"

namespace tickgrid {
namespace {

/// A handshake takes each end about a millisecond, so a hundred at once would make the current tick late.
constexpr Duration kPingEvery = 6ms;
constexpr Duration kReviewEvery = kBeatEvery;

}  // namespace

void LinkWarmer::schedule_changed(Instant now) {
  const Layout* before = nullptr;
  for (const Layout& layout : context_.schedule.layouts()) {
    if (layout.epoch > examined_) want_neighbours(now, layout, before);
    examined_ = std::max(examined_, layout.epoch);
    before = &layout;
  }
}

void LinkWarmer::want_neighbours(Instant now, const Layout& layout, const Layout* before) {
  // In the last tick of an epoch, its ranges send to their neighbours in the next.
  Ranges ranges = layout.table.ranges_of(context_.id());
  if (before != nullptr) std::ranges::copy(before->table.ranges_of(context_.id()), std::back_inserter(ranges));
  std::ranges::sort(ranges);
  ranges.erase(std::ranges::unique(ranges).begin(), ranges.end());
  std::vector<Link> links;
  for (const WorkerId id : owners_within_reach(layout.table, ranges, context_.kernel->schema().reach)) {
    if (id != context_.id()) links.emplace_back(find_member(*layout.roster, id)->address, Lane::tick);
  }
  const Member* self = context_.member_in(layout);
  if (const Member* parent = self != nullptr ? place_in_tree(*layout.roster, *self).parent : nullptr)
    links.emplace_back(parent->address, Lane::control);
  for (const Link& link : links) {
    const bool is_new = !pinged_at_.contains(link);
    if (want(now, link)) is_new ? to_ping_.push_front(link) : to_ping_.push_back(link);
  }
}

std::vector<Address> LinkWarmer::counterparts() const {
  const Member& self = context_.options.self;
  std::map<std::string_view, std::map<WorkerId, const Member*>> machines;
  for (const Roster* roster : {&context_.schedule.spares(), context_.schedule.newest().roster.get()}) {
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

bool LinkWarmer::want(Instant now, const Link& link) {
  const auto [known, is_new] = pinged_at_.try_emplace(link, now);
  // The links were dialled together, so each has an interval of its own, lest they all be refreshed in one tick.
  const Duration interval =
      kLinkIdleTimeout * i64(64 + hash_pair(hash_text(link.first), raw(context_.id())) % 128) / 256;
  if (!is_new && now - known->second < interval) return false;
  known->second = now;
  return true;
}

Instant LinkWarmer::advance(Instant now) {
  if (now >= next_review_ && !context_.schedule.layouts().empty()) {
    next_review_ = now + kReviewEvery;
    std::erase_if(pinged_at_, [&](const auto& link) { return now - link.second > kLinkIdleTimeout; });
    for (const Address& peer : counterparts()) {
      if (want(now, {peer, Lane::tick})) to_ping_.emplace_back(peer, Lane::tick);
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

}  // namespace tickgrid
