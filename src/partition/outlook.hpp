#pragma once

#include "partition/load_map.hpp"

namespace tickgrid {

/// The load that is expected in one tick, and a little after.
struct Outlook {
  const LoadMap& map;
  /// The part of `map` that appears in this very tick, so that it changes owner for nothing.
  const LoadMap& unborn;
  /// How long trends are followed: to this tick, and to the time that work and memory are planned for.
  double cargo_ticks = 0;
  double work_ticks = 0;
  double bytes_ticks = 0;

  /// Growth in bytes is counted, but shrinkage is not relied on.
  Load expect(const Estimate& estimate) const {
    const auto& [level, trend] = estimate;
    return {std::max(level.work_ns + trend.work_ns * work_ticks, level.work_ns / 4),
            level.bytes + std::max(trend.bytes, 0.0) * bytes_ticks};
  }
  Load in(Range range) const { return expect(map.in(range)); }

  double bytes_now(const Estimate& estimate) const {
    return estimate.level.bytes + std::max(estimate.trend.bytes, 0.0) * cargo_ticks;
  }
  /// What a move of `range` would ship.
  double cargo_bytes(Range range) const {
    return std::max(bytes_now(map.in(range)) - unborn.in(range).level.bytes, 0.0);
  }
};

}  // namespace tickgrid
