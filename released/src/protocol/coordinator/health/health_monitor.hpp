// Finds machines whose link, disk or processor is much slower than their peers'. See journal/slow-machines.md.
#pragma once

#include <set>

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/coordinator/health/lateness.hpp"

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
  /// Whether the workers, taken together, spent much of their steps waiting for a processor.
  bool is_starved = false;
};

/// Sums up the workers' reports over windows of about a second, and compares each machine with the median. It goes by
/// the time that markers spent in transit, that threads were not being run and that writes were queued. It never goes
/// by how late a worker was, because in lockstep one slow machine makes all of them late.
class HealthMonitor {
 public:
  /// `period` is 0 in an unpaced run.
  HealthMonitor(const FailureDetector& detector, Duration period) : detector_(detector), period_(period) {}

  /// Returns a result when the tick ends a window. `roster` is the tick's.
  std::optional<ClusterHealth> observe(Instant now, const Published& published, const Roster& roster);

 private:
  /// A machine's sums over the ticks of the window.
  struct Sums {
    std::map<WorkerId, u32> threads;
    u32 reports = 0;
    Duration busy{};
    Duration stolen{};
    /// The longest in each tick, up to the last that it has reported.
    std::vector<Duration> steps;
    Duration second_slowest{};
    u64 bytes = 0;
    u64 bytes_with_slowest = 0;
    u64 overdue_bytes = 0;

    double mean_ms(Duration Sums::*sum) const { return in_ms(this->*sum) / reports; }
  };
  struct SlowRoundTrip {
    std::string from;
    std::string to;
    u32 tick = 0;  ///< counted from the window's first
    Duration took{};
  };
  struct Window {
    Instant began;
    Duration first_lateness{};
    Instant ends_at;
    /// A machine has just begun to make most ticks late, and one more long tick is enough to confirm that.
    bool is_second_look = false;
    u32 ticks = 0;
    Instant last_tick_at = began;
    std::vector<double> gaps_ms;
    Duration thread_time{};
    Duration work{};
    Duration stolen{};
    std::map<std::string, Sums> machines;
    std::vector<SlowRoundTrip> round_trips;
    std::vector<SlowRoundTrip> earlier_round_trips;  ///< those of the window before

    double longest_gap_ms() const { return gaps_ms.empty() ? 0 : std::ranges::max(gaps_ms); }
    /// More than half of the gaps were at least this long.
    double usual_gap_ms() const;
  };
  /// Each count rises with a bad window and falls with a good one.
  struct BadWindows {
    u32 slow = 0;
    u32 slow_worker = 0;  ///< by its processor or its link
    u32 delaying = 0;
    u32 lasting = 0;              ///< like `slow_worker`, but it rises only if a tick was late
    bool overran_a_tick = false;  ///< in one of the windows that `slow_worker` counts
  };
  /// For each tick, the longest round trip that is a machine's own fault.
  using Delays = std::map<u32, Duration>;
  using Blamed = std::map<std::string, Delays>;

  void begin_window(Instant began, Instant now, Duration lateness);
  void add(Instant now, const Published& published, const Roster& roster);
  double median_over_machines(auto&& measure) const;
  double usual_step_ms() const;
  double late_step_ms(Duration budget) const;
  double usual_round_trip_ms() const;
  Blamed blame_round_trips(Duration longer_than) const;
  void describe_machines(ClusterHealth& health, const Roster& roster) const;
  void examine_disks(ClusterHealth& health) const;
  void examine_processors(ClusterHealth& health) const;
  void examine_links(ClusterHealth& health, const Blamed& blamed) const;
  void examine_size(ClusterHealth& health, Duration lateness);
  void list_suspects(const ClusterHealth& health, const Blamed& blamed);
  Lateness share_out_lateness(const ClusterHealth& health, const Blamed& blamed) const;
  void weigh_suspects(ClusterHealth& health, const Lateness& lateness);
  bool one_is_leaving(Instant now) const;
  bool is_hardly_missed(const std::string& name, const MachineHealth& machine) const;
  bool is_better_gone(Instant now, const std::string& name, const ClusterHealth& health) const;
  void confirm(Instant now, ClusterHealth& health);

  const FailureDetector& detector_;
  Duration period_;
  std::optional<Window> window_;
  std::map<std::string, BadWindows> bad_windows_;
  /// How many windows ago each last had a slow link or processor.
  std::map<std::string, u32> suspects_;
  Lateness recent_lateness_;
  /// The last machine that was found to delay ticks. It may have to stay, with a small share.
  std::string leaver_;
  Instant leaves_by_ = Instant::min();
  u32 overloaded_windows_ = 0;
};

}  // namespace tickgrid::protocol
