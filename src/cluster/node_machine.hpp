// When and how a `node` ends its machine's roles. It has no clock, socket or file, so the simulator runs it too.
//
//     Watching -- a signal --> Leaving -> Draining -> SteppingDown -> exit
//      |    ^                                |
//      |    | the run is resumed             | the run is over, or all machines leave and it is saved
//      v    |                                v
//     Lingering <----------------------------+
//      |
//     exit
//
// A first signal never cuts short what the machine owes the others, whenever it comes. A machine that is watching
// begins to drain, and one that lingers does so to the end. Only a second signal makes it exit sooner.
#pragma once

#include "cluster/client/run_status.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::cluster {

/// It asks for one task at a time, and is told how that went.
class NodeMachine {
 public:
  struct Options {
    /// It stays up when the run has finished.
    bool stays = false;
    /// It also stays up when the run is stopped, and lifts no stop, since it is restarted without anybody's word.
    bool outlasts_stops = false;
    /// The longest that it may take to drain.
    Duration grace{};
    bool has_store = true;
    bool is_lasting = true;
    /// It has a coordinator, and so writes the snapshots.
    bool coordinates = false;
    /// If not, it learns of the run's end through its roles.
    bool polls_gateways = true;
    /// It has known a run that had begun.
    bool remembers_run = false;
    /// The id of the stop for which it last exited, and how long ago that was.
    u64 obeyed_stop = 0;
    Duration obeyed_ago{};
  };

  /// A signal to stop cuts it short.
  struct Wait {
    Duration length{};
  };
  struct Waited {
    bool is_signalled = false;
  };
  /// Reads the run's brief status from a gateway.
  struct Poll {};
  struct Polled {
    std::optional<RunStatus> status;
  };
  /// Resumes the run, if this stop is what holds it.
  struct Lift {
    u64 stop = 0;
  };
  struct Lifted {
    bool is_confirmed = false;
  };
  /// See protocol::Command::Depart.
  struct Depart {
    u64 stop = 0;
  };
  struct Departed {
    bool is_refused = false;
    bool is_confirmed = false;
  };
  /// Writes or awaits the run's last snapshot, if it is to have one. A signal cuts the wait short, but not the writing.
  struct Snapshot {
    Tick saved_tick = kNoTick;
    /// For how long it waits if no machine is seen to write it.
    Duration patience = Duration::max();
  };
  struct Snapshotted {
    bool is_there = true;
    bool is_signalled = false;
  };
  /// See MachineRoles::step_down().
  struct StepDown {};
  struct SteppedDown {
    std::optional<std::string> obstacle;
    bool is_etcd_silent = false;
  };
  struct Exit {
    int status = 0;
  };
  using Task = std::variant<Wait, Poll, Lift, Depart, Snapshot, StepDown, Exit>;
  using Outcome = std::variant<Waited, Polled, Lifted, Departed, Snapshotted, SteppedDown>;

  /// What the machine knows without asking anybody.
  struct Roles {
    /// What they have last heard from the leader.
    protocol::Ending ending;
    bool any_worker_runs = true;
    bool store_has_left = false;
    bool hear_coordinator = false;
    bool are_asking = true;
    /// The `farewell` of another machine, if they share a folder.
    protocol::Ending farewell;
  };

  /// All else is done before the task, in this order.
  struct Step {
    /// See excuse_from_asking().
    std::optional<bool> excuses_roles;
    bool marks_run_as_begun = false;
    /// See SnapshotSeries::note_that_run_goes_on().
    bool sees_run_go_on = false;
    /// If not 0, the next node on this machine has it in its options.
    u64 obeyed_stop = 0;
    std::vector<std::string> notices;
    bool drains_roles = false;
    /// An end that nothing can undo. It is to be left where machines that were away may find it.
    std::optional<protocol::Ending> farewell;
    Task task = Wait{kPollEvery};
  };

  /// The run is over, but with an alarm or without its final snapshot. To restart this node would resume the run.
  static constexpr int kEndedBadly = 3;
  static constexpr Duration kPollEvery = 2s;
  static constexpr Duration kPollTimeout = 1s;
  static constexpr Duration kOrderTimeout = 2s;

  NodeMachine(Options options, Instant now);

  /// The first step, once the roles have started, is a default one.
  Step handle(Instant now, Outcome outcome, const Roles& roles);

 private:
  struct Watching {};
  /// It has had a signal, and takes a last look at the run before it drains.
  struct Leaving {};
  /// If every worker of the run turns out to be leaving, the tiles have nowhere to go, and the run is saved instead.
  struct Draining {
    Instant began;
    Instant last_answer;
  };
  /// It has no tiles and no chunks, and waits to see the others go on without its coordinator and its member of etcd.
  struct SteppingDown {
    Instant deadline;
    Instant drain_began;
    u32 looks = 0;
    std::string obstacle;
  };
  /// The run is over. The roles stay for its snapshot, and until the other machines have had the chance to learn of it.
  struct Lingering {
    protocol::Ending ending;
    /// Set if it is to go on in case that stop is lifted meanwhile.
    std::optional<u64> stop;
    Instant until;
  };
  using Phase = std::variant<Watching, Leaving, Draining, SteppingDown, Lingering>;

  Task handle(Watching& watching, const Waited& waited);
  Task handle(Watching& watching, const Polled& polled);
  Task handle(Watching& watching, const Snapshotted& snapshot);
  Task handle(Watching& watching, const Lifted& lifted);
  Task handle(Leaving& leaving, const Polled& polled);
  Task handle(Draining& draining, const Waited& waited);
  Task handle(Draining& draining, const Polled& polled);
  Task handle(Draining& draining, const Snapshotted& snapshot);
  Task handle(SteppingDown& stepping, const SteppedDown& look);
  Task handle(SteppingDown& stepping, const Waited& waited);
  Task handle(Lingering& lingering, const Snapshotted& snapshot);
  Task handle(Lingering& lingering, const Waited& waited);
  Task handle(Lingering& lingering, const Polled& polled);
  Task handle(Lingering& lingering, const Departed& departed);

  Task watch(bool is_answered);
  Task leave();
  Task begin_to_drain();
  Task go_on_draining(const Draining& draining);
  Task review_drain(Draining& draining, bool is_answered, bool is_quiet);
  Task end_drain(const Draining& draining);
  Task give_up(const SteppingDown& stepping);
  Task linger(const protocol::Ending& ending, std::optional<u64> stop = {});
  Task end_lingering(u64 stop, bool is_led);
  Task go_on();
  Task await_snapshot(const protocol::Ending& ending) const;
  Task exit_for(u64 stop);
  void say(std::string notice) { step_.notices.push_back(std::move(notice)); }

  protocol::Ending ending_by(bool is_answered) const;
  bool ends_this_launch(const protocol::Ending& ending) const;
  bool is_drained() const;
  bool is_disk_needed() const { return options_.is_lasting && !roles_.store_has_left; }

  const Options options_;
  const Instant may_lift_at_;
  Phase phase_{Watching{}};
  /// The last that a gateway has given.
  RunStatus status_;
  /// When it will say that it knows of no leader, if it has known one.
  std::optional<Instant> feels_alone_at_;
  /// When the first signal came, and whether another has followed it.
  std::optional<Instant> signalled_at_;
  bool is_hurried_ = false;
  bool has_failed_ = false;
  bool said_it_cannot_lift_ = false;
  /// These three are of the call that is under way.
  Instant now_;
  Roles roles_;
  Step step_;
};

}  // namespace tickgrid::cluster
