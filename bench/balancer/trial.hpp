// Runs the balancer against a fire and a cluster that exist only as numbers, telling it what a real leader would.
#pragma once

#include <functional>
#include <map>

#include "fire.hpp"
#include "partition/balancer.hpp"

namespace tickgrid::balancing {

struct Conditions {
  u32 workers = 24;
  u32 threads = 1;
  u64 capacity_bytes = 1024 * MiB;
  /// What each worker may ship in a tick, unless `link_mbit_s` is given.
  u64 slice_bytes = 2 * MiB;
  /// If not 0, each worker has a link of this speed, and the leader has to learn its budgets as it does in a real run.
  double link_mbit_s = 0;
  /// How many times as long as its processor time a worker's work takes, because the workers share too few cores.
  double contention = 1;
  u64 budget_ns = 100'000'000;
  bool sliced = true;
  bool balance = true;
  Tick sample_every = 2;
  /// From a sample's tick to the first tick that is planned with it.
  Tick sample_age = 6;
  /// How many more ticks are sealed with the previous plan while the plan for a sample is being made.
  Tick planning_ticks = 0;
  Tick repartition_every = 0;
  /// If not 0, the balancer is replaced by a baseline: stop this often, and cut one range each from the latest costs.
  Tick recut_every = 0;
  /// The slowest worker takes this many times as long as the fastest.
  double speed_spread = 1.3;
  /// How much faster a worker is without SMT contention, as in 2 ticks out of 5. 1.6 was measured on cloud machines.
  double uncontended_speed = 1.6;
  /// If not 0, each worker has a one-core machine in a cloud. Time is stolen from it, so many times as often as was
  /// measured there, and moves take its processor's time.
  double theft = 0;
  /// If not 0, each worker has a machine on a SharedHost, and its moves and its messages to others take time.
  u32 shared_hosts = 0;
  /// If not 0, workers are spares until each of the others steps for this long, as in a real run.
  double enough_ms = 0;
  /// If not 0, the balancer is told each worker's seat, which is its id.
  u32 seated = 0;
  /// From each of these ticks on, the workers with a lower id take part, and the others leave.
  std::map<Tick, u32> scaling;
  u32 seed = 1;
  Tuning tuning;
};

struct TickOutcome {
  double tick_ms = 0;  ///< the longest that a worker took to step and to exchange its bytes
  double noisy_busiest_ms = 0;
  double noisy_mean_ms = 0;
  /// At each worker's usual speed, since a balancer cannot respond to faster changes.
  double busiest_ms = 0;
  double mean_ms = 0;
  double median_ms = 0;
  double fullest = 0;  ///< as a share of its capacity
  double fullest_over_median = 0;
  double state_bytes = 0;
  double shipping_ms = 0;  ///< how long the slowest shipment took, if links are simulated
  double planning_ms = 0;
  double busiest_link_bytes = 0;
  u32 workers = 0;
  u32 holders = 0;  ///< workers with a tile
  u32 workers_needed = 0;
  std::size_t ranges = 0;
  std::size_t moves = 0;
  std::map<MoveReason, double> moved_bytes;
};

inline constexpr std::size_t kStartUpTicks = 30;

struct Outcome {
  std::vector<TickOutcome> ticks;
  /// Means over some of the ticks.
  double neighbours = 0;
  double most_neighbours = 0;
  double neighbouring_groups = 0;  ///< of seats, apart from a worker's own
  double packets = 0;              ///< that a worker sends in a tick, if it forwards by groups of seats
  double unlinked_bytes = 0;       ///< moved between seats that have no link, in all
  double neighbour_search_us = 0;
  double cross_worker_share = 0;
  double cross_worker_messages = 0;  ///< the embers that one worker sends to others in one tick

  /// Of value(tick), over the ticks from `first` on.
  double quantile(double share, const std::function<double(const TickOutcome&)>& value,
                  std::size_t first = kStartUpTicks) const;
  double moved_bytes(MoveReason reason) const;
  double unforced_bytes() const;
};

inline double balance_of(const TickOutcome& tick) { return tick.mean_ms > 0 ? tick.busiest_ms / tick.mean_ms : 1; }

/// Throws a Violation if the balancer returns an impossible move. The run ends early if the cluster is full.
Outcome run_trial(const Fire& fire, const Conditions& conditions);

}  // namespace tickgrid::balancing
