#pragma once

#include "world/timeline.hpp"

namespace tickgrid::sim {

struct Sweep {
  u64 first_seed = 1;
  u64 seeds = 1;
  u32 jobs = 1;
  /// No more seeds are begun after this many have failed.
  u64 most_failures = 10;
  /// Whether etcd goes back in every seed.
  bool amnesia = false;
};

/// Runs each seed in a process of its own, so that a crash or an endless loop is just a failure like any other. Prints
/// each failure with the command that replays it, then how often each step of the protocol was reached.
bool run_sweep(const Sweep& sweep, std::string_view program);

/// Runs one seed in this process, with a transcript.
bool replay(u64 seed, bool amnesia, Timeline::Detail detail);

}  // namespace tickgrid::sim
