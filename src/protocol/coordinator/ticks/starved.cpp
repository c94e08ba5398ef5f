#include "protocol/coordinator/ticks/starved.hpp"

#include <algorithm>

namespace tickgrid::protocol {
namespace {

/// Among fewer, one machine's work counts for more than its stalls.
constexpr std::size_t kLeastMachines = 32;
constexpr double kLeastStealRatio = 0.6;
constexpr double kTimesTheMedian = 3;
constexpr std::size_t kWorkersPerStarvedOne = 4;
/// The rest must step for no more than this share of the period.
constexpr double kMostBusy = 0.4;

}  // namespace

std::set<WorkerId> starved_workers(std::span<const WorkerHeartbeat* const> workers, double kept_busy) {
  std::set<std::string_view> machines;
  for (const WorkerHeartbeat* worker : workers) machines.insert(worker->member.machine);
  if (machines.size() < kLeastMachines) return {};

  std::vector worst_first(workers.begin(), workers.end());
  std::ranges::stable_sort(worst_first, std::greater{}, &WorkerHeartbeat::steal_ratio);
  const double most = std::max(kLeastStealRatio, kTimesTheMedian * worst_first[workers.size() / 2]->steal_ratio);
  std::set<WorkerId> starved;
  for (const WorkerHeartbeat* worker : std::span(worst_first).first(workers.size() / kWorkersPerStarvedOne)) {
    const auto rest = double(workers.size() - starved.size() - 1);
    if (worker->steal_ratio <= most || kept_busy > kMostBusy * rest) break;
    starved.insert(worker->member.id);
  }
  return starved;
}

}  // namespace tickgrid::protocol
