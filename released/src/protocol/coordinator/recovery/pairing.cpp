#include "protocol/coordinator/recovery/pairing.hpp"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>

#include "protocol/coordinator/balance/spares.hpp"

namespace tickgrid::protocol {
namespace {

/// The workers that have no partner yet, by their failure domains.
class Unpaired {
 public:
  /// Within a domain, one worker is taken from every machine before a second is taken from any.
  explicit Unpaired(const Roster& workers) : count_(std::ssize(workers)) {
    for (const Member* worker : in_turn(workers, {})) domains_[worker->failure_domain()].push_back(worker);
    for (const auto& [domain, members] : domains_) largest_first_.insert(rank_of(domain));
  }

  bool has_pair() const { return largest_first_.size() > 1; }

  /// The result is in the order of the sides.
  std::array<const Member*, 2> take_pair() {
    const Member* first = take(std::get<Name>(*largest_first_.begin()), {});
    const Name domain = choose_domain_for(*first);
    if (first->zone.empty()) return {first, take(domain, {})};
    const Member* second = take(domain, partners_[first->machine]);
    ++pairs_between_[link(first->zone, second->failure_domain())];
    partners_[first->machine].insert(second->machine);
    partners_[second->machine].insert(first->machine);
    if (second->failure_domain() < first->zone) std::swap(first, second);
    return {first, second};
  }

 private:
  using Name = std::string_view;
  using Rank = std::tuple<std::ptrdiff_t, WorkerId, Name>;

  static std::pair<Name, Name> link(Name one, Name other) { return std::minmax(one, other); }
  Rank rank_of(Name domain) { return {-std::ssize(domains_[domain]), domains_[domain].front()->id, domain}; }

  /// The zone that has the fewest of its zone's partners. Without zones, or if that would leave fewer pairs possible,
  /// it is the largest other domain.
  Name choose_domain_for(const Member& worker) {
    const Name own = worker.failure_domain();
    auto others = largest_first_ | std::views::elements<2> | std::views::filter([&](Name one) { return one != own; });
    if (worker.zone.empty() || 2 * std::ssize(domains_[others.front()]) > count_) return others.front();
    return std::ranges::min(others, {}, [&](Name other) { return pairs_between_[link(own, other)]; });
  }

  /// Prefers a worker on one of these machines.
  const Member* take(Name domain, const std::set<Name>& machines) {
    largest_first_.erase(rank_of(domain));
    std::deque<const Member*>& left = domains_[domain];
    auto chosen = std::ranges::find_if(
        left, [&](const Member* one) { return machines.empty() || machines.contains(one->machine); });
    if (chosen == left.end()) chosen = left.begin();
    const Member* worker = *chosen;
    left.erase(chosen);
    --count_;
    if (!left.empty()) largest_first_.insert(rank_of(domain));
    return worker;
  }

  std::ptrdiff_t count_;
  std::map<Name, std::deque<const Member*>> domains_;
  std::set<Rank> largest_first_;
  std::map<std::pair<Name, Name>, u32> pairs_between_;
  /// For each machine, those on which it has partners.
  std::map<Name, std::set<Name>> partners_;
};

}  // namespace

void ShardIds::reserve(const Roster& roster) {
  for (const Member& member : roster) taken_.insert(member.shard);
}

ShardId ShardIds::take(WorkerId first) {
  if (taken_.insert(ShardId{raw(first)}).second) return ShardId{raw(first)};
  ShardId free{};
  while (!taken_.insert(free).second) free = successor(free);
  return free;
}

std::size_t most_pairs(const Roster& workers) {
  std::map<std::string_view, std::size_t> sizes;
  std::size_t largest = 0;
  for (const Member& worker : workers) largest = std::max(largest, ++sizes[worker.failure_domain()]);
  return std::min(workers.size() / 2, workers.size() - largest);
}

Roster make_pairs(const Roster& workers, std::size_t count, Epoch epoch, ShardIds ids) {
  Roster roster;
  for (Unpaired unpaired(workers); count > 0 && unpaired.has_pair(); --count) {
    const std::array<const Member*, 2> pair = unpaired.take_pair();
    const ShardId shard = ids.take(pair[0]->id);
    for (const u8 side : {0, 1}) {
      Member& replica = roster.emplace_back(*pair.at(side));
      std::tie(replica.shard, replica.side, replica.joined) = std::tie(shard, side, epoch);
    }
  }
  std::ranges::sort(roster, {}, &Member::id);
  return roster;
}

Roster make_singles(Roster workers, Epoch epoch, ShardIds ids) {
  for (Member& worker : workers) {
    worker.shard = ids.take(worker.id);
    worker.joined = epoch;
  }
  return workers;
}

}  // namespace tickgrid::protocol
