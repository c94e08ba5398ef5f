#pragma once

#include "plan.hpp"
#include "world/timeline.hpp"

namespace tickgrid::sim {

struct Sweep {
  u64 first_seed = 1;
  u64 seeds = 1;
  u32 jobs = 1;
  /// No more seeds are begun after this many have failed.
  u64 most_failures = 10;
  Theme theme;
  /// A sweep of at least this many seeds fails if some kind of fault has fired in none of them.
  u64 all_faults_from = 1000;
};

/// Runs each seed in a process of its own, so that a crash or an endless loop is just a failure like any other. Prints
/// each failure with the command that replays it, then how often each step of the protocol was reached
/// and each kind of fault fired.
bool run_sweep(const Sweep& sweep, std::string_view program);

/// Runs one seed in this process, with a transcript.
bool replay(u64 seed, Theme theme, Timeline::Detail detail);

}  // namespace tickgrid::sim
