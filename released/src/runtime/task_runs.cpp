#include "runtime/task_runs.hpp"

#include <algorithm>
#include <tuple>

namespace tickgrid::runtime {

void TaskRuns::reset(std::size_t tasks, bool backwards) {
  ensure(tasks <= UINT32_MAX, "a stage has too many tasks");
  backwards_ = backwards;
  const auto start = [&](std::size_t thread) { return u32((tasks * thread + runs_.size() - 1) / runs_.size()); };
  for (std::size_t thread = 0; thread < runs_.size(); ++thread) runs_[thread].run = {start(thread), start(thread + 1)};
}

std::pair<TaskRuns::Run, TaskRuns::Run> TaskRuns::split(Run run, u32 count) const {
  if (backwards_) return {{run.end - count, run.end}, {run.from, run.end - count}};
  return {{run.from, run.from + count}, {run.from + count, run.end}};
}

std::optional<TaskRuns::Taken> TaskRuns::take(u32 thread) {
  std::atomic<Run>& own = runs_[thread].run;
  for (Run run = own; run.size() > 0;) {
    const auto [next, rest] = split(run, 1);
    if (own.compare_exchange_weak(run, rest)) return Taken{next.from};
  }
  return steal(thread);
}

std::optional<TaskRuns::Taken> TaskRuns::steal(u32 thread) {
  while (true) {
    std::atomic<Run>* victim = nullptr;
    Run longest;
    for (SharedRun& shared : runs_) {
      if (const Run run = shared.run; run.size() > longest.size())
        std::tie(victim, longest) = std::pair(&shared.run, run);
    }
    if (victim == nullptr) return std::nullopt;
    const auto [kept, stolen] = split(longest, longest.size() / 2);
    if (!victim->compare_exchange_strong(longest, kept)) continue;
    const auto [next, rest] = split(stolen, 1);
    runs_[thread].run = rest;
    return Taken{next.from, rest.size() > 0};
  }
}

bool TaskRuns::empty() const {
  return std::ranges::all_of(runs_, [](const SharedRun& shared) { return shared.run.load().size() == 0; });
}

}  // namespace tickgrid::runtime
