#include "protocol/worker/reporter.hpp"

#include "base/hash.hpp"

namespace tickgrid {
namespace {

/// Shorter ticks would notice the cost of a second report.
constexpr Duration kLongTick = 5ms;
/// Usually the tick is late for some other reason, and all the workers send again in vain, so they soon give up.
constexpr Duration kOverdueAfter = 60ms;
constexpr Duration kBetweenRelays = 25ms;
constexpr u32 kMostRelays = 3;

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
    effects_.send(place.opposite->address, Lane::control, Relay{parent, Lane::control, sum_of(node)});
  }
  if (!context_.paced || !context_.metronome.running() || next_door) return;
  // A run that is behind already needs its links for catching up.
  const Instant now = context_.options.stopwatch();
  if (const Instant due = context_.metronome.due(tick + 1); now < due)
    node.overdue_at = std::max(due, now + kOverdueAfter);
}

Instant Reporter::advance(Instant now) {
  Instant next = kNever;
  for (auto& [tick, node] : ticks_) {
    if (now >= node.overdue_at) {
      send_by_a_neighbour(tick, node);
      node.overdue_at = ++node.relays < kMostRelays ? now + kBetweenRelays : kNever;
    }
    next = std::min(next, node.overdue_at);
  }
  return next;
}

/// It takes the lanes on which links are likely to exist: frames' between workers, and beats' to the leader.
void Reporter::send_by_a_neighbour(Tick tick, const Node& node) {
  const Member* parent = place_at(tick).parent;
  std::vector<const Member*> relays;
  for (const WorkerId id : neighbours_.receivers) {
    const Member* member = find_member(*context_.schedule.newest().roster, id);
    if (member == nullptr || member->machine == context_.options.self.machine) continue;
    if (parent == nullptr || member->machine != parent->machine) relays.push_back(member);
  }
  if (relays.empty()) return;
  const Member& relay = *relays[hash_pair(raw(context_.id()), node.relays) % relays.size()];
  effects_.debug("report_relayed", relay.address);
  effects_.send(relay.address, Lane::tick,
                Relay{address_of(parent), parent != nullptr ? Lane::tick : Lane::control, sum_of(node)});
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
