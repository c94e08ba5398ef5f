// A table that is being revised, with each worker's load kept up to date.
#pragma once

#include <limits>

#include "partition/forecaster.hpp"

namespace tickgrid::partition {

inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

/// A move as it is planned: all of it, however many ticks it will take.
struct Transfer {
  Move move;
  /// Slices are taken from this side, so that a half-done transfer leaves no island behind.
  Side side = Side::front;
  /// How many times their usual budgets the source and the target may spend on it.
  double urgency = 1;
  /// For a transfer that relieves its source's time: how much work the target may hold beyond what it will end up with,
  /// before it is busier than the source was. This matters while the target still has other tiles to ship.
  std::optional<double> target_headroom_ns;
};

/// An index into Plan::workers().
using WorkerIndex = u32;
/// An index into Plan::segments().
using SegmentIndex = u32;
inline constexpr u32 kNone = UINT32_MAX;

/// Consecutive keys with one owner. Within a plan, segments are divided but never joined, and each moves at most once.
struct Segment {
  Range range;
  Load load;
  WorkerIndex owner = 0;
  bool moved = false;
  std::array<SegmentIndex, 2> beside{kNone, kNone};  ///< the next segments along the curve, by Side
  std::array<Point, 2> ends{};                       ///< where its first and last tiles are, by Side

  bool empty() const { return load.bytes <= 0 && load.work_ns <= 0; }
};

/// A plan does not count on shipments that would take more ticks than this, since the load changes meanwhile.
inline constexpr double kMostShippingTicks = 48;

/// What a worker will hold once the plan has been carried out.
struct WorkerLoad {
  WorkerCapacity capacity;
  WorkerSpeed speed;
  Load load;
  /// Its size with all that it is to receive, and before it has sent anything. Transfers may finish in any order.
  double peak_bytes = 0;
  double received_bytes = 0;
  std::vector<SegmentIndex> segments;
  bool shedding = false;  ///< an earlier plan began to relieve it, and this one goes on until it is even
  bool joining = false;   ///< it came with nothing, and has not had its share yet

  double time_ns() const { return speed.time_ns(load.work_ns); }
  /// The work that it would have to shed to finish a tick in `ns`. Negative if it has time to spare.
  double work_above(double ns) const { return load.work_ns - speed.work_ns(ns); }
  double capacity_bytes() const { return static_cast<double>(capacity.capacity_bytes); }
  double bytes_above(double fill) const { return load.bytes - fill * capacity_bytes(); }
  /// How many more bytes its link can carry in time, beyond those that the plan has it send.
  double shippable_bytes() const {
    return kMostShippingTicks * static_cast<double>(capacity.slice_bytes) - (peak_bytes - load.bytes);
  }
  /// Likewise, beyond those that the plan has it receive. The budget of a healthy link grows with use, and is no limit.
  double receivable_bytes() const {
    if (!capacity.slow_link) return kUnlimited;
    return kMostShippingTicks * static_cast<double>(capacity.slice_bytes) - received_bytes;
  }
};

class Plan {
 public:
  /// Every owner in `table` is one of `workers`.
  Plan(const Table& table, std::span<const WorkerCapacity> workers, const Forecaster& forecaster,
       const LoadForecast& forecast);

  const LoadForecast& forecast() const { return forecast_; }
  const std::vector<WorkerLoad>& workers() const { return workers_; }
  const std::vector<Segment>& segments() const { return segments_; }
  const std::vector<Transfer>& transfers() const { return transfers_; }
  WorkerIndex index_of(ShardId worker) const;
  SegmentIndex segment_at(TileKey key) const;

  /// The workers for which score(WorkerLoad) is positive, the highest first.
  std::vector<WorkerIndex> ranked(auto&& score) const {
    std::vector<std::pair<double, WorkerIndex>> scored;
    for (WorkerIndex worker = 0; worker < workers_.size(); ++worker) {
      if (const double value = score(workers_[worker]); value > 0) scored.emplace_back(-value, worker);
    }
    std::ranges::sort(scored);
    std::vector<WorkerIndex> workers;
    for (const auto& [value, worker] : scored) workers.push_back(worker);
    return workers;
  }

  /// The owner of the keys next to a segment, or kNone at an end of the curve.
  WorkerIndex owner_beside(SegmentIndex segment, Side side) const;

  /// Takes over a transfer that an earlier plan left unfinished. One that was requested, or that makes a worker more
  /// compact, is kept if it still fits, because the load gives no reason to plan it again.
  void resume(const Transfer& transfer);
  /// Makes `range` a whole number of segments, and returns the first.
  SegmentIndex isolate(Range range);
  /// Gives `target` a part of a segment that has not moved. The part reaches the segment's `side`.
  void hand_over(SegmentIndex segment, Range part, Side side, WorkerIndex target, MoveReason reason);

 private:
  /// Returns the new segment, which starts at `key`.
  SegmentIndex divide(SegmentIndex segment, TileKey key);
  void set_load(Segment& segment, const Estimate& estimate);

  const Table& table_;
  LoadForecast forecast_;
  std::vector<WorkerLoad> workers_;  ///< in ascending order of id
  std::vector<Segment> segments_;    ///< segments_[i] starts where row i of the table does
  std::vector<Transfer> transfers_;
};

}  // namespace tickgrid::partition
