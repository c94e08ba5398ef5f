// A worker's processor, as uneven as real ones were measured to be, and timed by the worker's own timer.
#pragma once

#include <random>

#include "grid/tile_timer.hpp"
#include "partition/load.hpp"

namespace tickgrid::balancing {

using namespace partition;

/// Gives the same numbers with every standard library.
class Dice {
 public:
  explicit Dice(u64 seed) : engine_(seed) {}
  double uniform() { return static_cast<double>(engine_()) / 0x1p64; }
  /// Bell-shaped, with a deviation of 1.
  double wobble() { return 2 * (uniform() + uniform() + uniform() - 1.5); }

 private:
  std::mt19937_64 engine_;
};

/// What a tile carries with it from tick to tick, and from worker to worker.
struct TileTimes {
  u32 cost_ns = 0;
  u32 last_step_ns = 0;
};

class Processor {
 public:
  /// While the core's other hardware thread is idle, it is `uncontended_speed` times as fast as usual.
  Processor(double slowness, double uncontended_speed, Dice& dice)
      : slowness_(slowness), uncontended_speed_(uncontended_speed), digest_bias_(1 + 0.1 * dice.wobble()) {}

  void step(double work_ns, TileTimes& times, Dice& dice);
  void handle_messages(double work_ns) { messages_ns_ += work_ns; }

  struct Busy {
    double ns = 0;
    double usual_ns = 0;  ///< what it would have been under steady SMT contention, and with no noise
  };
  Busy end_tick(Dice& dice);

  Profile profile(ShardId worker, std::vector<RangeLoad> pieces) const;

 private:
  double spend(double work_ns, Dice& dice);

  double slowness_;
  double uncontended_speed_;
  double digest_bias_;  ///< a digest tells only roughly how fast it steps
  double speed_now_ = 1;
  double digest_speed_now_ = 1;
  double messages_ns_ = 0;
  Busy busy_;
  grid::TileTimer timer_;
  grid::TileTimer::PerThread core_;
  grid::TileTimer::Sums times_;
};

}  // namespace tickgrid::balancing
