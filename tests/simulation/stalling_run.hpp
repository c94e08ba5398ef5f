#pragma once

#include "plan.hpp"

namespace tickgrid::sim {

/// A run with default options on one-core machines, each with the load that `storm-600m` gives one of 300, and with
/// hosts that stall. journal/simulated-stalls.md compares it with the real runs.
struct StallingRun {
  u32 machines = 300;
  Tick ticks = 300;
  u64 seed = 1;
  u32 replicas = 1;
  /// How many machines' load they carry between them. 0 is their own number.
  u32 load = 0;
  bool use_all_workers = false;
  double checkpoint_every_s = 5;
  double network_cost = 1;
  /// A file of traces/, or "none".
  std::string trace = "choosing";
};

/// Times are in milliseconds. The means are for a machine and a tick.
struct StallingFigures {
  struct Spread {
    double median = 0;
    double p99 = 0;
    double most = 0;
  };
  Spread gap;
  /// By how much the lag grew, at its worst, in the ticks that were measured.
  double lost_ms = 0;
  Tick ticks = 0;
  Spread step;
  double mean_running = 0;
  double mean_longest_step = 0;
  double mean_work_outside_step = 0;
  double mean_frames = 0;
  double mean_packets = 0;
  double mean_tick_mib = 0;
  std::size_t evicted = 0;
  std::size_t workers_at_end = 0;
  /// Of the second half of the ticks, by when the leader has chosen its machines.
  double later_mean_gap = 0;
  double oldest_saved_ms = 0;
};

StallingFigures measure(const StallingRun& run);
std::string describe(const StallingFigures& figures);

}  // namespace tickgrid::sim
