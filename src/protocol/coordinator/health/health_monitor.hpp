// Finds machines whose link, disk or processor is much slower than their peers'. See journal/slow-machines.md.
#pragma once

#include <set>

#include "protocol/coordinator/failure_detector.hpp"
#include "protocol/coordinator/health/cluster_health.hpp"
#include "protocol/coordinator/health/lateness.hpp"

namespace tickgrid::protocol {

/// Sums up the workers' reports over windows of about a second, and compares each machine with the median. It goes by
/// the time that markers spent in transit, that threads were not being run and that writes were queued. It never goes
/// by how late a worker was, because in lockstep one slow machine makes all of them late. Its gaps are those between
/// whole ticks, but no machine is evicted for any that the reserve hides.
class HealthMonitor {
 public:
  /// `period` is 0 in an unpaced run.
  HealthMonitor(const FailureDetector& detector, Duration period, Duration lead = {})
      : detector_(detector), period_(period), lead_(lead) {}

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
    /// The longest that lost much of its time to other work on the host.
    Duration stalled_step{};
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
    u32 ticks = 0;
    Instant last_tick_at = began;
    std::vector<double> gaps_ms;
    bool kept_a_reserve = true;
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
  bool is_hidden() const;
  double usual_step_ms() const;
  double late_step_ms(Duration budget) const;
  double usual_round_trip_ms() const;
  Blamed blame_round_trips(Duration longer_than) const;
  void describe_machines(ClusterHealth& health, const Roster& roster) const;
  void examine_hosts(ClusterHealth& health);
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
  Duration lead_;
  std::optional<Window> window_;
  std::map<std::string, BadWindows> bad_windows_;
  /// How many windows ago each last had a slow link or processor.
  std::map<std::string, u32> suspects_;
  Lateness recent_lateness_;
  /// How many ticks ago a step of each last stalled, if that was lately.
  std::map<std::string, u32> stalled_hosts_;
  /// The last machine that was found to delay ticks. It may have to stay, with a small share.
  std::string leaver_;
  Instant leaves_by_ = Instant::min();
  u32 overloaded_windows_ = 0;
  int pressed_windows_ = 0;
};

}  // namespace tickgrid::protocol
