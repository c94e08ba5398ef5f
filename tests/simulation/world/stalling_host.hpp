#pragma once

#include <istream>
#include <vector>

#include "world/random.hpp"

namespace tickgrid::sim {

/// For each of some real machines, and each tick of one run: by how much its step's elapsed time exceeded its running
/// time. journal/simulated-stalls.md says where the trace is from.
struct StallTrace {
  /// The work that a core did during the median step, its own traffic included.
  static constexpr Duration kStep = std::chrono::milliseconds(11);
  static constexpr Duration kTick = std::chrono::milliseconds(100);
  /// So much of a delay is the machine's own traffic, for which the simulator charges anyway.
  static constexpr Duration kOwnTraffic = std::chrono::milliseconds(10);

  /// A line for each machine, of whole milliseconds.
  static StallTrace read(std::istream& text);

  std::vector<std::vector<Duration>> machines;
};

/// The host of a one-core machine. It behaves like one machine of a trace, from some tick of it on. Whatever the core
/// works on, it meets as many stalls as that machine's steps did in as much running time, at about that tick. So
/// stalls last, and an idle core meets none.
class StallingHost {
 public:
  StallingHost(const StallTrace& trace, Random& random);

  Duration stalls_during(Duration work, Duration now);

 private:
  Random& random_;
  const std::vector<Duration>& delays_;
  u64 first_tick_;
  /// The work until the next stall is drawn.
  Duration work_left_;
};

}  // namespace tickgrid::sim
