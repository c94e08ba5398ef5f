#include "protocol/coordinator/spares.hpp"

namespace tickgrid {
namespace {

// Another worker is worth its frames once each has this much of any of these. All leave room for sudden growth.
constexpr u64 kEnoughBytes = 16 * MiB;
constexpr u64 kEnoughOfCapacity = 4;
constexpr u64 kEnoughOfPeriod = 10;

}  // namespace

std::size_t workers_worth_using(const CoordinatorOptions& options, RangeLoad load, u64 capacity_bytes) {
  if (options.use_all_workers || options.period == Duration{} || !options.balance) return SIZE_MAX;
  const u64 by_bytes = load.bytes / (std::min(kEnoughBytes, capacity_bytes / kEnoughOfCapacity) + 1);
  const u64 by_time = load.cost_ns * kEnoughOfPeriod / u64(options.period.count());
  return std::max<u64>({options.always_used_workers, by_bytes + 1, by_time + 1});
}

Roster choose_spares(const Roster& candidates, const Roster& serving, std::size_t count) {
  std::map<std::string_view, u32> on_machine;
  for (const Member& member : serving) ++on_machine[member.machine];
  std::multimap<u32, const Member*> by_turn;
  for (const Member& candidate : candidates) by_turn.emplace(on_machine[candidate.machine]++, &candidate);
  Roster called;
  for (auto next = by_turn.begin(); next != by_turn.end() && called.size() < count; ++next)
    called.push_back(*next->second);
  std::ranges::sort(called, {}, &Member::id);
  return called;
}

}  // namespace tickgrid
