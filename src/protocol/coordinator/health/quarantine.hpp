// What the leader does about a machine that is slow, or a worker that cannot reach the stores. There are two steps:
//
//   healthy --> slow: its stores get no checkpoints --> it delays ticks: it is drained
//
// If the cluster cannot do without a machine, that keeps a small share of the work instead. A machine returns with that
// share too, after a wait that doubles with each relapse. See journal/slow-machines.md.
#pragma once

#include "partition/forecast/load.hpp"
#include "protocol/coordinator/health/cluster_health.hpp"
#include "protocol/coordinator/health/link_probe.hpp"
#include "protocol/coordinator/health/path_tests.hpp"

namespace tickgrid::protocol {

class Quarantine {
 public:
  explicit Quarantine(Effects& effects, std::string own_machine = {})
      : effects_(effects), probe_(effects, std::move(own_machine)) {}

  /// Takes over what an earlier leader has put in the log.
  void adopt(Instant now, std::span<const SlowMachine> machines, const FailureDetector& detector);
  /// Adds the list of machines to the entry, if it is not as in the log.
  void propose(const RunMetadata& metadata, Entry& entry) const;

  /// Acts on confirmed symptoms. Unless `may_evict` is set, no slow machine is evicted, or stays evicted.
  void observe(Instant now, const ClusterHealth& health, bool may_evict);
  /// The same for a link that has failed its test while a tick was waiting for it. `health` is the latest.
  void add_failed_link(Instant now, const std::string& name, Verdict verdict, const ClusterHealth& health,
                       bool may_evict);
  /// Evicts a worker that cannot reach the stores, its neighbours or the leader, whatever the load, since nothing can
  /// be saved while it has tiles.
  void add_unable_to_save(Instant now, const Member& worker, SlowCause cause = SlowCause::stores_unreachable);
  /// Evicts a machine whose link is too slow for anything to be saved in time, likewise.
  void add_too_slow_to_save(Instant now, const std::string& machine);
  /// Evicts the machine of a replica that has been dropped because it could not keep up with its partner.
  void add_laggard(Instant now, const Member& worker);
  /// The worker has been replaced though it may be alive, or could not be sent a shard. An idle worker shows no
  /// symptom, so its link is tested.
  void ask_for_test(const Member& worker) { untested_[worker.id] = worker; }
  /// Begins or continues the test of a link that the run may be waiting for, and returns whether it has passed.
  std::optional<bool> test_link(Instant now, const std::string& machine, const FailureDetector& detector);
  /// Whether the machine is in quarantine, and its link has failed that test.
  bool has_failed_test(const std::string& machine) const;
  PathTests& paths() { return paths_; }
  /// The worker has stored a part of a checkpoint after all.
  void note_saved(WorkerId worker);
  /// A worker that could not reach the stores sits a replay out, or it might spoil the save at the end of every one.
  void note_replay_progress(Instant now);
  /// The saving is long in arrears. Ticks may then be too few to show a symptom, and tiles that were moved over a slow
  /// link would hold it up further. So no link is tried with more.
  void note_arrears(Instant now);
  /// So much of a long rest has passed. Only ticks show whether a machine has mended, so it counts towards no wait.
  void note_rest(Duration passed);
  /// The run has halted for memory, so even a machine that has held up the saving is better than none.
  void note_halt_for_memory();
  /// The run is blocked and has nobody else to turn to, so workers that were cut off return without a test.
  void note_no_remedy();
  /// While a rebuild may yet take a slow link's tiles from it, none are sent through that link in a hurry.
  void note_rebuild(bool is_under_way) { is_rebuilding_ = is_under_way; }
  void handle(Instant now, const Probe& reply) { probe_.handle(now, reply); }
  /// Eases by one step each sanction whose wait is over. The wait of an evicted machine begins when it has no more
  /// tiles.
  void review(Instant now, const FailureDetector& detector, const Schedule& schedule, bool is_short_of_memory);

  bool is_evicted(const Member& worker) const;
  bool is_unable_to_save(const Member& worker) const;
  /// It is neither evicted, nor waiting for the test of its link.
  bool may_take_tiles(const Member& worker) const;
  /// Whether checkpoints should go to other machines' stores.
  bool avoids_stores_of(const std::string& machine) const { return sanction_of({machine}) != nullptr; }
  /// Whether the machine is in quarantine for its link, or has lately been.
  bool doubts_link_of(const std::string& machine) const;
  /// The machines that are evicted for their links, and whose hand-over needs all that those can carry.
  std::vector<std::string> slow_links() const;
  /// The part of its usual load that the worker should get, if it gets any.
  double share_of(const Member& worker) const;
  /// Tells the balancer of the worker's share, of its eviction, and of what its slow link can ship.
  void restrict(const Member& worker, partition::WorkerCapacity& capacity) const;

  std::vector<SlowMachine> list() const;

 private:
  /// A whole machine, or one worker on it.
  struct Subject {
    std::string machine;
    std::optional<WorkerId> worker;

    bool covers(const Member& member) const { return worker ? member.id == worker : member.machine == machine; }
    friend auto operator<=>(const Subject&, const Subject&) = default;
  };
  struct Sanction {
    SlowCause cause{};
    double share = 1;  ///< 0: evicted
    /// It has been lifted. It is kept for one more wait, so that a relapse finds the length of the last.
    bool lifted = false;
    /// Whether it has been eased since the symptom was last confirmed.
    bool on_trial = true;
    Duration wait{};
    Instant until;
    Incarnation incarnation{};  ///< if the subject is a worker
    /// For a slow link: its speed, whether ticks are made longer to empty the machine, and each worker's slice.
    double link_bytes_per_ms = 0;
    bool urgent = false;
    u64 slice_bytes = 0;
    /// The shortest that its ticks have been while it has kept them late, which is what their messages take.
    Duration message_time = Duration::max();
    /// It has held up the saving, so until then its link serves the hand-over alone.
    Instant hurried_until = Instant::min();
    /// It has held up the saving, so it returns only by passing the probe, even if the rest are crowded or late.
    bool must_pass_probe = false;
    /// Its time is up, and its link needs no further test.
    bool link_has_passed = false;
    bool has_failed_test = false;
  };

  /// Null unless one is in force.
  const Sanction* sanction_of(const Subject& subject) const;
  Sanction& impose(Instant now, const Subject& subject, SlowCause cause);
  Sanction& evict(Instant now, const std::string& machine, SlowCause cause);
  void tighten(Instant now, const std::string& name, const MachineHealth& machine, const ClusterHealth& health,
               bool may_evict);
  /// Whether fewer than a tenth of the machines are evicted, and the rest could carry the load without this one.
  /// No cores are worth a link that makes most ticks very late.
  bool can_spare(const MachineHealth& machine, const ClusterHealth& health) const;
  static void size_slices(Instant now, Sanction& sanction, const MachineHealth& machine, const ClusterHealth& health);
  /// Whether an evicted worker that was cut off has yet to show that this is over.
  bool is_still_cut_off(Instant now, const Subject& subject, const Sanction& sanction, const FailureDetector& detector);
  void ease(Instant now, const Subject& subject, Sanction& sanction);
  void test_idle_links(Instant now, const FailureDetector& detector, const Schedule& schedule);

  Effects& effects_;
  std::map<Subject, Sanction> sanctions_;
  std::map<WorkerId, Member> untested_;
  bool is_rebuilding_ = false;
  LinkProbe probe_;
  PathTests paths_{effects_};
};

/// A sentence for the operator that says which machine, why, and what has been done.
std::string describe(const SlowMachine& slow);

}  // namespace tickgrid::protocol
