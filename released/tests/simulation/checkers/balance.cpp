#include "checkers/balance.hpp"

#include "checkers/promise.hpp"

namespace tickgrid::sim {
namespace {

constexpr Tick kSettledFrom = 30;
constexpr double kMostOverMedian = 2.5;
constexpr Tick kTicksInARow = 10;
constexpr Duration kShortStep = 20ms;
constexpr u64 kFewCellsPerThread = 8 * kTileSide * kTileSide;

}  // namespace

void BalanceChecker::see(const Published& published) {
  const Tick tick = published.record.tick;
  if (tick < kSettledFrom || published.workers.empty()) return;
  std::map<WorkerId, const Process*> processes;
  for (const Post* post : cluster_.posts_of(Role::worker)) processes[WorkerId{post->id}] = &post->process;
  const auto cells_per_thread = [&](const WorkerTick& worker) {
    return worker.cells / processes.at(worker.worker)->threads.count;
  };
  const auto work_of = [&](const WorkerTick& worker) {
    return double(cells_per_thread(worker)) * in_ms(processes.at(worker.worker)->slowest_step);
  };

  std::vector<WorkerTick> workers = published.workers;
  const auto median = workers.begin() + std::ssize(workers) / 2;
  std::ranges::nth_element(workers, median, {}, work_of);

  std::map<WorkerId, Tick> still_overloaded;
  for (const WorkerTick& worker : workers) {
    const bool is_judged = worker.busy > kShortStep && cells_per_thread(worker) > kFewCellsPerThread;
    if (!is_judged || work_of(worker) <= kMostOverMedian * work_of(*median)) continue;
    const Tick since = overloaded_since_.try_emplace(worker.worker, tick).first->second;
    still_overloaded[worker.worker] = since;
    demand(tick - since + 1 < kTicksInARow, "balance",
           "worker {} has had over {} times the median's work since tick {}, and in tick {} has {:.1f} times as much",
           raw(worker.worker), kMostOverMedian, since, tick, work_of(worker) / work_of(*median));
  }
  overloaded_since_ = std::move(still_overloaded);
}

}  // namespace tickgrid::sim
