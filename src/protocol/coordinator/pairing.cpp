#include "protocol/coordinator/pairing.hpp"

#include <algorithm>
#include <deque>
#include <map>

#include "protocol/coordinator/spares.hpp"

namespace tickgrid::protocol {
namespace {

/// Within a domain, one worker is taken from every machine before a second is taken from any.
std::map<std::string_view, std::deque<const Member*>> by_failure_domain(const Roster& workers) {
  std::map<std::string_view, std::deque<const Member*>> domains;
  for (const Member* worker : in_turn(workers, {})) domains[worker->failure_domain()].push_back(worker);
  return domains;
}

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
  auto domains = by_failure_domain(workers);
  // Taking from the two largest domains leaves as many pairs possible as there were.
  std::set<std::tuple<std::ptrdiff_t, WorkerId, std::string_view>> largest_first;
  const auto offer = [&](std::string_view domain) {
    if (const auto& left = domains[domain]; !left.empty())
      largest_first.emplace(-std::ssize(left), left.front()->id, domain);
  };
  for (const auto& [domain, members] : domains) offer(domain);

  Roster roster;
  for (; count > 0 && largest_first.size() > 1; --count) {
    std::array<std::string_view, 2> chosen;
    for (std::string_view& domain : chosen) domain = std::get<2>(largest_first.extract(largest_first.begin()).value());
    if (!domains[chosen[0]].front()->zone.empty()) std::ranges::sort(chosen);
    const ShardId shard = ids.take(domains[chosen[0]].front()->id);
    for (const u8 side : {0, 1}) {
      Member& replica = roster.emplace_back(*domains[chosen[side]].front());
      std::tie(replica.shard, replica.side, replica.joined) = std::tie(shard, side, epoch);
      domains[chosen[side]].pop_front();
      offer(chosen[side]);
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
