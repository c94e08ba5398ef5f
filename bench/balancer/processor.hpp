// A worker's processor, as uneven as real ones were measured to be, and timed by the worker's own timer.
#pragma once

#include <cmath>
#include <optional>
#include <random>

#include "grid/step/tile_timer.hpp"
#include "partition/forecast/load.hpp"

namespace tickgrid::balancing {

using namespace partition;

/// Gives the same numbers with every standard library.
class Dice {
 public:
  explicit Dice(u64 seed) : engine_(seed) {}
  double uniform() { return static_cast<double>(engine_()) / 0x1p64; }
  /// Bell-shaped, with a deviation of 1.
  double wobble() { return 2 * (uniform() + uniform() + uniform() - 1.5); }
  /// A factor whose median is 1, and whose logarithm has this deviation.
  double factor(double deviation) { return std::exp(deviation * wobble()); }

 private:
  std::mt19937_64 engine_;
};

/// What a tile carries with it from tick to tick, and from worker to worker.
struct TileTimes {
  u32 cost_ns = 0;
  u32 last_step_ns = 0;
};

/// The host of a virtual machine with several cores, which takes some of their time for seconds on end. It is fitted to
/// 50 machines of 8 cores (journal/shared-hosts.md).
class SharedHost {
 public:
  /// It has dice of its own, so that every balancer meets the same spells.
  explicit SharedHost(u64 seed) : dice_(seed), lasting_(dice_.wobble()), passing_(dice_.wobble()) {}

  void next_tick();
  /// What it takes in this tick, for each unit of time that the machine runs.
  double taken() const { return taken_; }

 private:
  Dice dice_;
  double lasting_;
  double passing_;
  double taken_ = 0;
};

class Processor {
 public:
  /// While the core's other hardware thread is idle, it is `uncontended_speed` times as fast as usual. `theft` is as in
  /// Conditions.
  Processor(double slowness, double uncontended_speed, double theft, Dice& dice)
      : slowness_(slowness),
        uncontended_speed_(uncontended_speed),
        digest_bias_(1 + 0.1 * dice.wobble()),
        theft_(theft) {}

  void share_host(u64 seed) { host_.emplace(seed); }
  void step(double work_ns, TileTimes& times, Dice& dice);
  void handle_messages(double work_ns) { messages_ns_ += work_ns; }
  /// For each end of a move.
  void ship(double bytes);
  /// For each end of a message between two workers.
  void carry(double bytes) { carried_bytes_ += bytes; }

  struct Busy {
    double ns = 0;
    double usual_ns = 0;  ///< what it would have been under steady SMT contention, and with no noise
    double wire_ns = 0;   ///< for how long its bytes keep others waiting besides, whatever its threads
  };
  Busy end_tick(Dice& dice);

  Profile profile(ShardId worker, std::vector<RangeLoad> pieces) const;

 private:
  double spend(double work_ns, Dice& dice);
  double stolen_during(double ns, Dice& dice) const;
  void change_hosts_load(Dice& dice);

  double slowness_;
  double uncontended_speed_;
  double digest_bias_;  ///< a digest tells only roughly how fast it steps
  double theft_;
  double hosts_load_ = 1;  ///< how often the host stalls this machine, relative to others
  double crowding_ = 0;    ///< the logarithm of a slowdown that digests do not show, such as of a shared cache
  double speed_now_ = 1;
  double digest_speed_now_ = 1;
  double messages_ns_ = 0;
  double carried_bytes_ = 0;
  std::optional<SharedHost> host_;
  Busy busy_;
  grid::TileTimer timer_;
  grid::TileTimer::PerThread core_;
  grid::TileTimer::Sums times_;
};

}  // namespace tickgrid::balancing
