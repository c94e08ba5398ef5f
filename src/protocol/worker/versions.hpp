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

  void observe(const grid::TickOutcome& outcome);
  /// By how much keeping a version would lengthen the next step.
  Duration cost(const grid::Shard& shard) const;

 private:
  /// Copying into memory that is not in the cache.
  static constexpr double kUsualNsPerByte = 0.2;

  std::deque<Kept> kept_;
  /// The time for copying, for each byte of tiles: the least that any step has taken, and what the next is expected to.
  std::optional<double> least_ns_per_byte_;
  double ns_per_byte_ = kUsualNsPerByte;
};

}  // namespace tickgrid::protocol
