#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/basics.hpp"

namespace tickgrid::runtime {

/// The tasks of one stage that no thread has taken yet, as a run of consecutive numbers for each thread. A thread works
/// from one end of its own run. When that is empty, it steals the far half of the longest run, so that both threads go
/// on with tasks that are close together. It is lock-free.
class TaskRuns {
 public:
  struct Taken {
    std::size_t task = 0;
    /// More tasks were stolen along with this one, and other threads may in turn steal those.
    bool stole_more = false;
  };

  explicit TaskRuns(u32 threads) : runs_(threads) {}

  /// Shares out the tasks evenly. No thread may be taking any meanwhile.
  void reset(std::size_t tasks, bool backwards);
  std::optional<Taken> take(u32 thread);
  bool empty() const;

 private:
  struct alignas(8) Run {
    u32 from = 0;
    u32 end = 0;
    u32 size() const { return end - from; }
  };
  struct alignas(64) SharedRun {
    std::atomic<Run> run;
  };

  /// Splits a run into its first `count` tasks, in the order of execution, and the rest.
  std::pair<Run, Run> split(Run run, u32 count) const;
  std::optional<Taken> steal(u32 thread);

  std::vector<SharedRun> runs_;
  bool backwards_ = false;
};

}  // namespace tickgrid::runtime
