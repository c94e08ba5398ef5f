// Estimates each tile's usual cost from noisy measurements of its step time.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "base/basics.hpp"

namespace tickgrid::grid {

/// A core's speed jumps by half from one moment to the next, as its other hardware thread starts and stops. Such a
/// change is usually over before a move could respond to it, and the slowest worker sets the pace. So a tile's cost is
/// its time at the slow end of this worker's recent speeds, however fast the core happened to be when it was stepped.
/// The more threads a worker has, the closer that is to its mean speed.
///
/// The core's current speed is measured by the time for a tile's digest, which is the same work whatever the tile
/// holds.
class TileTimer {
 public:
  /// Times that are added up over some tiles in one tick.
  struct Sums {
    double step_ns = 0;
    double spike_ns = 0;
    double cost_ns = 0;
    double tiles = 0;
    double digest_ns = 0;

    Sums& operator+=(const Sums& other);
  };

  /// Follows the speed of one thread's core.
  class PerThread {
   public:
    /// Updates a tile's cost and its last step time, which both start at 0. `digest_ns` is the part of `step_ns` that
    /// was spent on the digest.
    Sums charge(const TileTimer& timer, u32& cost_ns, u32& last_step_ns, double step_ns, double digest_ns);
    /// What a digest has taken lately.
    double digest_ns() const { return digest_now_ns_; }

   private:
    double digest_now_ns_ = 0;
    /// The cost of the previous tile, and by how much its step exceeded the cost that it had before.
    double last_cost_ns_ = 0;
    double last_rise_ns_ = 0;
  };

  /// Times a digest of a fixed size, for tiles whose own digests are not all the same work.
  static Duration time_yardstick(const std::function<Instant()>& stopwatch);

  /// `busy_ns` is all the threads' time in the tick, in tiles and outside them. No thread may be charging meanwhile.
  void end_tick(const Sums& tick, double busy_ns);

  /// The time for a tick beyond the tiles' costs: messages, preemptions, and costs that come and go. It is the usual
  /// time, or what two of the last three ticks have taken if that is more.
  double overhead_ns() const;
  /// Digests a second on one thread, at the usual speed; 0 until a tick has had one.
  double speed() const { return usual_digest_ns_ > 0 ? 1e9 / usual_digest_ns_ : 0; }

 private:
  /// How many times longer than usual a step takes, when a digest takes this long.
  double slowdown_at(double digest_ns) const;

  std::vector<double> recent_digests_ns_;  ///< one for each tick
  double usual_digest_ns_ = 0;
  double outside_ns_ = 0;
  double spikes_ns_ = 0;
  std::array<double, 3> latest_overheads_ns_{};
  /// What a core that has become much slower adds to a tick, until that speed is the usual one and is in the costs.
  double slowed_ns_ = 0;
  bool is_slowed_ = false;
};

}  // namespace tickgrid::grid
