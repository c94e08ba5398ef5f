// How recent ticks went for each worker, and why the slow ones were slow.
#pragma once

#include <deque>

#include "protocol/gateway/client.hpp"

namespace tickgrid::protocol::gateway {

struct TickTiming {
  Generation generation{};
  Tick tick = 0;
  /// When this gateway published it, how long that was after the tick before, and how long after it was due.
  Instant arrived;
  Duration gap{};
  Duration lateness{};
  std::vector<WorkerTick> workers;  ///< in the order in which their reports came
  /// See Published.
  std::vector<WorkerTick> partners;
  std::optional<Duration> reserve;
};

/// Consecutive ticks. They are shared, so that they can be handed to other threads without copying.
using TickTimings = std::vector<std::shared_ptr<const TickTiming>>;

struct SlowTick {
  std::string why;
  /// Ends with the slow tick.
  TickTimings timings;
};

Effort effort_of(std::span<const WorkerTick> workers);

class Timings {
 public:
  /// Returns the explanation, if the tick was slow.
  std::optional<std::string> add(Instant now, Published published, Duration period);

  /// The run is at rest, so the next tick is not slow however long it takes to come.
  void note_rest() { rested_ = true; }

  /// Nothing before the first tick.
  std::shared_ptr<const TickTiming> latest() const { return recent_.empty() ? nullptr : recent_.back(); }
  /// Null unless it is among the recent ones.
  std::shared_ptr<const TickTiming> of(Generation generation, Tick tick) const;
  /// The tick before the latest. A replica that is a little late is in only one of the two.
  std::shared_ptr<const TickTiming> previous() const { return recent_.size() < 2 ? nullptr : recent_.rbegin()[1]; }
  /// Some ticks on either side of `tick`, or none if it is forgotten.
  TickTimings around(Tick tick) const;
  const std::deque<SlowTick>& slow_ticks() const { return slow_; }
  u64 slow_count() const { return slow_count_; }

 private:
  std::deque<std::shared_ptr<const TickTiming>> recent_;
  std::deque<SlowTick> slow_;
  u64 slow_count_ = 0;
  Duration usual_gap_{};
  bool rested_ = false;
};

}  // namespace tickgrid::protocol::gateway
