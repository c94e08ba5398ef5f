// The balancer's latest decision, from which each tick's moves are taken.
#pragma once

#include "partition/memory_fit.hpp"
#include "partition/plan.hpp"

namespace tickgrid::partition {

struct BalancingPolicy {
  /// The time between ticks, or 0 when the run goes as fast as it can.
  u64 budget_ns = 0;
  /// Whether moves are cut to fit the workers' slice_bytes. If not, each epoch pauses the run, so there are few.
  bool sliced = true;
  /// If this is not set, only drains, requests and memory limits move anything.
  bool balance = true;
  /// How long it takes a worker to ship its slice_bytes.
  u64 shipping_ns = 25'000'000;
};

/// The tick that is about to be sealed.
struct Situation {
  Tick tick = 0;
  /// The table of the tick before. It holds every move that was taken earlier, whether or not a sample shows it yet.
  const Table& table;
  /// Every owner in `table`, and any worker that has just joined, in ascending order of id.
  std::span<const WorkerCapacity> workers;
  BalancingPolicy policy;
};

/// The transfers that are still to be made, and the forecast on which they rest. No call takes longer for a larger grid
/// or activation, beyond a binary search, so a leader uses it on its own thread while a job makes the next one.
class MovePlan {
 public:
  /// The moves that take effect in `situation.tick`. It is called once for each tick, in order, and every move that it
  /// returns must be carried out.
  std::vector<Move> take_moves(const Situation& situation);

  /// Takes account of the moves that were taken from the previous plan while this one was being made. `table` has them.
  void catch_up(Tick tick, const Table& table, std::span<const Move> moves);

  /// The cost and the size that the whole grid is expected to have in `tick` and a little after.
  RangeLoad expected_load(Tick tick) const;
  /// Whether the workers that stay can hold the grid as it is expected to be in `tick` and a little after. Nothing is
  /// sealed until they can.
  MemoryFit memory_fit(Tick tick, std::span<const WorkerCapacity> workers) const;

  /// Whether it rests on a sample.
  bool measured() const { return forecast_.measured(); }
  /// Whether it was made for these workers, with the same shares, and with the same ones leaving.
  bool is_for(std::span<const WorkerCapacity> workers) const;
  /// Whether the last epoch that paused the run is long enough ago for another.
  bool may_pause(Tick tick) const { return tick >= next_pause_; }
  const std::vector<Transfer>& transfers() const { return transfers_; }
  void revise(Forecast forecast, std::span<const WorkerCapacity> workers, std::vector<Transfer> transfers);

 private:
  Forecast forecast_;
  std::vector<WorkerCapacity> workers_;
  std::vector<Transfer> transfers_;  ///< the most pressing first
  Tick next_pause_ = 0;
};

}  // namespace tickgrid::partition
