#pragma once

#include "partition/load_map.hpp"

namespace tickgrid::partition {

/// The load that is expected in the tick that is being planned, and a little after it.
struct LoadForecast {
  const LoadMap& map;
  /// The two parts of `map`: the tiles that have yet to activate, and all the rest. A move ships only the rest.
  const LoadMap& new_tiles;
  const LoadMap& existing;
  /// For how many ticks the trends are extrapolated: to reach this tick, to plan the work, and to plan the memory.
  double elapsed_ticks = 0;
  double work_ticks = 0;
  double bytes_ticks = 0;

  /// A worker that turns out busier than expected holds everybody up, and one that turns out idler does not. So
  /// growth in work is overrated, decline in work is underrated, and decline in bytes is not relied on at all.
  Load expect(const Estimate& estimate) const {
    const auto& [level, trend] = estimate;
    const double change_ns = trend.work_ns * work_ticks * (trend.work_ns > 0 ? 1.25 : 0.4);
    return {std::max(level.work_ns + change_ns, level.work_ns / 4),
            level.bytes + std::max(trend.bytes, 0.0) * bytes_ticks};
  }
  Load in(Range range) const { return expect(map.in(range)); }

  double bytes_now(const Estimate& estimate) const {
    return estimate.level.bytes + std::max(estimate.trend.bytes, 0.0) * elapsed_ticks;
  }
  /// What a move of `range` in this tick would ship.
  double shipped_bytes(Range range) const { return std::max(bytes_now(existing.in(range)), 0.0); }
};

}  // namespace tickgrid::partition
