// What the leader has found out about each machine, in about a second of ticks.
#pragma once

#include <map>

#include "protocol/log/log.hpp"

namespace tickgrid::protocol {

/// A symptom that has lasted for long enough to act on. If it continues, the verdict is repeated some windows later.
/// A machine `delays_ticks` only if the run would be better off without it.
enum class Verdict : u8 { none, slow, delays_ticks };

/// One machine in one window.
struct MachineHealth {
  std::optional<SlowCause> symptom;
  /// Whether the symptom makes some ticks late, and whether it makes most of them very late.
  bool delays_ticks = false;
  bool delays_most_ticks = false;
  /// Whether its delays add up to longer than any stall lasts.
  bool outlasts_stalls = false;
  /// Whether it lost so much processor time that a step made its tick late. Time is stolen in lumps, so such
  /// steps come only now and then, and go on coming however little the balancer gives it to do.
  bool overran_a_tick = false;
  Verdict verdict = Verdict::none;
  u32 workers = 0;
  u32 threads = 0;
  Duration mean_step{};
  /// If it is one of many: whether a step of its has lately stalled. Its host then explains its slow round trips too.
  bool has_stalling_host = false;
  /// Whether each of its workers has a partner, which covers for it.
  bool is_covered = false;
  /// If its round trips are slow: its link has shown that it carries at least this much.
  double link_bytes_per_ms = 0;
};

/// The cluster in one window.
struct ClusterHealth {
  std::map<std::string, MachineHealth> machines;
  /// How long a tick should take: the period, or longer if the typical worker needs longer.
  Duration tick_budget{};
  /// How long a tick did take.
  Duration tick_interval{};
  /// Whether that was far over the budget.
  bool is_late = false;
  /// What the median machine's link carries in a tick.
  u64 usual_link_bytes = 0;
  std::size_t machines_with_workers = 0;  ///< spares included
  u32 threads = 0;                        ///< spares not included
  /// How many threads keep the pace with some headroom. It is 0 in an unpaced run.
  u32 threads_needed = 0;
  /// Whether the run keeps falling behind although its work is spread well enough.
  bool too_small = false;
  /// For the operator: how many threads the workers should have, if they have too few to catch up or to keep a reserve.
  u32 threads_advised = 0;
  /// Whether the workers, taken together, spent much of their steps waiting for a processor.
  bool is_starved = false;
};

}  // namespace tickgrid::protocol
