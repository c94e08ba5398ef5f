// What the leader does about a machine that is slow, or a worker that cannot reach the stores.
//
//   healthy --> no checkpoints --> half its share --> a quarter --> evicted, or down to a sixteenth
//
// A machine goes right each time that its symptom is confirmed, skipping steps that would not help. After a wait it
// goes left again, a step at a time, and the wait doubles whenever that turns out to have been too early. Nothing of
// this is in the log: a new leader finds out for itself. See journal/slow-machines.md.
#pragma once

#include "partition/load.hpp"
#include "protocol/coordinator/health_monitor.hpp"

namespace tickgrid {

class Quarantine {
 public:
  explicit Quarantine(Effects& effects) : effects_(effects) {}

  /// Acts on confirmed symptoms. Unless `may_evict` is set, no slow machine is evicted, or stays evicted.
  void observe(Instant now, const ClusterHealth& health, bool may_evict);
  /// Evicts a worker that cannot reach the stores, whatever the load, since nothing can be saved while it has tiles.
  void add_unable_to_save(Instant now, const Member& worker);
  /// The worker has stored a part of a checkpoint after all.
  void note_saved(WorkerId worker);
  /// Lets those whose wait is over go one step back. The wait of an evicted machine begins when it has no more tiles.
  void review(Instant now, const Roll& roll, const Schedule& schedule);

  bool is_evicted(const Member& worker) const;
  bool is_unable_to_save(const Member& worker) const;
  /// Whether checkpoints should go to other machines' stores.
  bool avoids_stores_of(const std::string& machine) const { return sanction_of({machine}) != nullptr; }
  /// Whether some machine needs all of its slow link for handing over tiles.
  bool is_relieving_a_link() const;
  /// Tells the balancer of the worker's share, of its eviction, and of what its slow link can ship.
  void restrict(const Member& worker, WorkerCapacity& capacity) const;

  std::vector<SlowMachine> list() const;

 private:
  /// A whole machine, or one worker on it.
  struct Subject {
    std::string machine;
    std::optional<WorkerId> worker;

    friend auto operator<=>(const Subject&, const Subject&) = default;
  };
  /// How fast a machine with a slow link gives up load.
  struct Relief {
    /// It ships for most of the time, and then, if it is evicted for that link, as much as leaves the ticks on time.
    enum class Phase : u8 { none, urgent, draining } phase = Phase::none;
    /// The urgent phase ends after this many more windows in which no tiles leave.
    u32 idle_windows_left = 0;
    bool link_stayed_slow = false;
    double link_bytes_per_ms = 0;
    u64 slice_bytes = 0;  ///< for each of its workers
  };
  struct Sanction {
    SlowCause cause{};
    /// It has been lifted. It is kept for one more wait, so that a relapse finds the length of the last.
    bool lifted = false;
    bool evicted = false;
    double share = 1;
    Duration wait{};
    /// Whether it has been eased since the symptom was last confirmed.
    bool on_trial = true;
    Instant until;
    Incarnation incarnation{};  ///< if the subject is a worker
    Relief relief;
  };

  /// Null unless one is in force.
  const Sanction* sanction_of(const Subject& subject) const;
  Sanction& impose(Instant now, const Subject& subject, SlowCause cause);
  void tighten(Instant now, const std::string& name, const ClusterHealth& health, bool may_evict);
  /// Evicts the machine, unless a tenth are evicted already or the rest could not carry the load.
  bool try_to_evict(const std::string& name, const ClusterHealth& health);
  void ease(Instant now, const Subject& subject, Sanction& sanction);
  void follow_relief(const std::string& name, const ClusterHealth& health, bool may_evict);
  static SlowMachine view_of(const Subject& subject, const Sanction& sanction);

  Effects& effects_;
  std::map<Subject, Sanction> sanctions_;
};

/// A sentence for the operator that says which machine, why, and what has been done.
std::string describe(const SlowMachine& slow);

}  // namespace tickgrid
