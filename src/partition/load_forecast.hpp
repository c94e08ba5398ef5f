#pragma once

#include "partition/load_map.hpp"

namespace tickgrid {

/// The load that is expected in one tick, and a little after.
struct LoadForecast {
  const LoadMap& map;
  /// The part of `map` that appears in this very tick, so that it changes owner for nothing.
  const LoadMap& unborn;
  /// How long trends are followed: to this tick, and to the time that work and memory are planned for.
  double cargo_ticks = 0;
  double work_ticks = 0;
  double bytes_ticks = 0;

  /// A worker that turns out busier than expected holds everybody up, and one that turns out idler does not. So
  /// growth in work is overrated and decline underrated, and shrinkage in bytes is not relied on at all.
  Load expect(const Estimate& estimate) const {
    const auto& [level, trend] = estimate;
    const double change_ns = trend.work_ns * work_ticks * (trend.work_ns > 0 ? 1.25 : 0.4);
    return {std::max(level.work_ns + change_ns, level.work_ns / 4),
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
