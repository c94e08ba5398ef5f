#pragma once

#include <deque>
#include <limits>

#include "grid/step/shard.hpp"
#include "grid/step/tick_plan.hpp"

namespace tickgrid::protocol {

/// The ticks for which a worker can answer queries, which are consecutive, and what it costs to keep them. A worker
/// that steps a tick before it is due keeps the one before, since that may not even be published yet.
class Versions {
 public:
  struct Kept {
    Tick tick = 0;
    std::shared_ptr<const grid::Tiles::Version> tiles;
  };

  /// Oldest first.
  const std::deque<Kept>& all() const { return kept_; }
  /// Pins the shard's tiles as those of this tick, unless it has done so. No job may be changing the shard.
  void keep(grid::Shard& shard, Tick tick);
  void release_before(Tick tick);
  /// The memory of those from `first` on. No job may be changing the shard.
  u64 bytes(Tick first = std::numeric_limits<Tick>::min()) const;
  /// The earliest tick from which on they fit in so much memory, or `live`, which costs nothing before the next step.
  Tick first_that_fits(u64 room_bytes, Tick live) const;

  /// Takes note of a step, and of whether it kept a version.
  void observe(const grid::TickOutcome& outcome, bool was_early);
  /// By how much keeping a version would lengthen the next step.
  Duration cost() const { return std::chrono::round<Duration>(extra_share_ * plain_step_); }

 private:
  /// By what share copies lengthen a step: as a rule at most, and at the least.
  static constexpr double kUsualExtraShare = 0.25;
  static constexpr double kLeastExtraShare = 0.1;

  std::deque<Kept> kept_;
  double extra_share_ = kUsualExtraShare;
  Duration plain_step_{};  ///< the mean of recent steps, without their copies and any stolen time
  Duration plain_work_{};  ///< its processor time, or 0 if it made copies
};

}  // namespace tickgrid::protocol
