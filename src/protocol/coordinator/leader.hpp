#pragma once

#include "protocol/coordinator/commands/input_queue.hpp"
#include "protocol/coordinator/commands/intent_keeper.hpp"
#include "protocol/coordinator/durability/archiver.hpp"
#include "protocol/coordinator/durability/checkpoints.hpp"
#include "protocol/coordinator/durability/chunk_placement.hpp"
#include "protocol/coordinator/durability/founder.hpp"
#include "protocol/coordinator/durability/log_loss_guard.hpp"
#include "protocol/coordinator/health/health_monitor.hpp"
#include "protocol/coordinator/health/replica_monitor.hpp"
#include "protocol/coordinator/recovery/recovery.hpp"
#include "protocol/coordinator/recovery/rollback_limit.hpp"
#include "protocol/coordinator/recovery/save_check.hpp"
#include "protocol/coordinator/ticks/log_broadcaster.hpp"

namespace tickgrid::protocol {

/// A coordinator for one term. Whenever no write is under way it asks its parts what the next entry should hold
/// (draft), and when etcd has that entry it tells them and everybody else (committed).
class Leader {
 public:
  Leader(LeaderContext context, ModelFollower& follower, Instant now);
  Leader(const Leader&) = delete;

  /// The failure detector has already seen any heartbeat that is passed here.
  void handle(Instant now, Received received);
  void handle(Instant now, const LinkBroken& broken) {
    archiver_.handle(now, broken);
    founder_.handle(now, broken);
    broadcaster_.handle(broken);
    if (broken.lane == Lane::control) answer_again(broken.peer);
  }
  void handle(Instant now, JobOutput& output);
  void handle(Instant now, const JobDone& done);
  /// Returns false if the term is over.
  bool handle(Instant now, const TransactionResult& result);
  Instant advance(Instant now);
  void add_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Request {
    Command::Action action;
    Instant asked_at;
    /// No later tick had been published when it was first heard, by this leader or an earlier one.
    Tick tick = kNoTick;
    /// Where the log ended then.
    LogIndex log_end{};
    /// The answer waits for this write, which shows that there was no later leader either.
    u64 after_write = 0;
    /// A gateway publishes from its own copies of the reports, so it may be ahead of the leader.
    Tick published_by_gateway = kNoTick;
    /// It stands once it is known, since the command's own effect may change what a later look would find.
    std::optional<CommandReply> reply;
    bool is_told = false;
    /// Of a Command::Forget: the entry that is to retire the stores.
    LogIndex retires_in{};
  };

  /// See is_stopped_at_start().
  struct StoppedAtStart {};
  /// A client may have seen a later tick than this launch may run to, so it computes none.
  struct BeyondLastTick {};
  /// The log was written by another build, so this one computes no tick.
  struct AwaitingUpgrade {};
  /// No tick is sealed and no generation starts, until the whole cluster is started again.
  struct Alarmed {};
  /// A new generation is needed, but too many in a row have failed.
  struct AtRollbackLimit {};
  /// A new generation is needed, and starts as soon as there are workers and a table for it.
  struct Restarting {
    /// Whether the whole cluster seems to be starting, rather than recovering from a fault.
    bool is_cold_start = false;
  };
  /// The current generation goes on, though it may be paused, stalled or finished.
  struct InGeneration {
    /// Whether the generation began with a start of the whole cluster, and has published no tick yet.
    bool is_cold_start = false;
  };
  /// Where several apply, the phase is the first of them. It is derived whenever it is needed, so it is never stale.
  using Phase =
      std::variant<StoppedAtStart, BeyondLastTick, AwaitingUpgrade, Alarmed, AtRollbackLimit, Restarting, InGeneration>;

  /// What the operator is told.
  struct Diagnosis {
    RunPhase phase;
    HaltReason reason;
  };

  Phase phase(Instant now) const;
  /// Whether the schedule is this launch's to change.
  static bool may_compute(const Phase& phase);

  void hear(Instant now, const WorkerHeartbeat& heartbeat);
  void publish(Instant now);
  void watch_health(Instant now, const Published& published);
  void call_roll(Instant now);
  void follow_rebuild(Instant now);
  void update_unreached_helpers(Instant now);
  void check_save(Instant now);
  /// The first alarm keeps its text. A later one can only widen the doubt.
  void raise(Alarm alarm);

  void write(Instant now);
  void draft(Instant now, Entry& entry);
  /// Until the upgrade, the run's own build must be able to go on.
  void leave_out_unreadable(Entry& entry) const;
  void close_generation();
  void draft_ticks(Instant now, Entry& entry);
  void committed(Instant now, const Entry& entry);

  bool alarmed() const { return !alarm_.reason.empty(); }
  Alarm logged_alarm() const { return {context_.metadata().alarm, context_.metadata().first_in_doubt}; }
  /// Adds a Withdrawal if the log has a record or a checkpoint that the alarm doubts.
  void withdraw_doubted_ticks(Entry& entry) const;
  /// A start of the whole cluster clears an alarm.
  bool is_halted_by_alarm() const { return alarmed() && !recovery_.may_be_cold(); }
  Tick tick_to_rest_on() const { return std::max(context_.last_owed_tick(), context_.metadata().promised_rest); }
  /// Whether the next tick is far off, though nothing holds it up.
  bool rests_long(Instant now) const;
  bool drains_at_rest(Instant now) const;
  bool stores_have_quorum() const;
  /// Whether the run was stopped while it was starting, and has nothing that this launch could replay or save.
  bool is_stopped_at_start() const;
  /// The furthest that may be sealed as things stand.
  Tick furthest_horizon() const;

  // leader_commands.cpp
  /// No later tick has been published, by this leader or an earlier one.
  Tick tick_to_save() const;
  void accept(Instant now, const Address& gateway, const Command& command);
  void serve_requests(Instant now);
  void answer_again(const Address& gateway);
  bool owes_word_on_saved_tick() const;
  std::optional<CommandReply> serve(Instant now, u64 number, Request& request);
  /// The tick that a pause or a stop is answered with. Nothing while it is too soon to say.
  std::optional<Tick> tick_to_name(Instant now, const Request& request) const;
  /// Until that is given, the run is not at rest, or the gateway might exit before it.
  bool owes_answer_to_stop() const;
  /// Whether the intent, as it is now, can no longer be lost.
  bool is_intent_witnessed() const;
  std::optional<CommandReply> trust_log(const Request& request, const std::set<StoreId>& lost = {});
  /// The operator's word waits for etcd, and says nothing of a disk on which a store has started since.
  void refuse_waiting_trust(StoreId started);
  std::optional<CommandReply> drain(WorkerId worker);
  /// Whether it has said that it is leaving, or this leader has asked it to.
  bool is_leaving(const WorkerHeartbeat& heartbeat) const;
  bool is_done_already(const Command::Action& action) const;
  std::optional<CommandReply> upgrade(const Command::Upgrade& asked);

  // leader_ending.cpp
  void save_if_all_workers_leave();
  /// Whether every worker is leaving, and so many stores that the run cannot go on. It then comes to rest, until
  /// enough stores stay, or one of its own workers turns out to. A worker that joins changes nothing.
  bool is_cluster_leaving() const;
  void note_departure(Entry& entry);
  /// The run takes no new input meanwhile.
  bool is_ending() const;
  /// Whether published ticks must stay unsaved, so that it is of no use to wait for them.
  bool can_save_no_more() const;
  bool can_replay_no_more() const;
  /// Whether a run that is told to stop has done all that it can, so that it ends on its saved tick.
  bool has_stopped(Instant now) const;
  /// The same for a run whose cluster is leaving.
  bool may_cluster_leave() const;
  Ending::Leavers leavers() const;
  Ending::Kind kind_of_ending(Instant now) const;
  /// Whether an end that has been declared only seems not to hold, because a save or a stop has the stores read the
  /// saved tick again. A machine that looked only at such times would outlast the others.
  bool is_end_being_rechecked() const;
  Ending ending(Instant now) const;
  void note_ending(Instant now);

  // leader_forget.cpp
  std::optional<CommandReply> forget(Request& request, const Command::Forget& asked);
  void propose_forgetting(Entry& entry) const;

  // leader_status.cpp
  Status status(Instant now) const;
  Diagnosis diagnose(Instant now) const;
  Diagnosis diagnose_phase(Instant now, const Phase& current) const;
  Diagnosis diagnose(Instant now, Restarting restarting) const;
  Diagnosis diagnose(Instant now, InGeneration generation) const;
  /// What matters more than the state of the generation: failures of etcd or of the stores.
  std::optional<Diagnosis> diagnose_common(Instant now, bool is_cold_start) const;
  /// Why the run stays on its saved tick, if it does.
  HaltReason explain_rest(Instant now) const;
  /// Whether no further tick is coming as things stand.
  bool rests(RunPhase phase) const;
  std::string describe_strangers() const;
  HaltReason describe_health() const;
  std::string describe_unrecorded_ticks() const;
  HaltReason describe_protection() const;

  LeaderContext context_;
  Publisher publisher_;
  LogLossGuard loss_guard_;
  LogTrust& trust_ = loss_guard_.trust();
  ChunkPlacement placement_;
  LeaderModel model_;
  InputQueue inputs_;
  ReplicaMonitor replica_monitor_;
  Protection protection_{context_, context_.quarantine.paths()};
  Sealer sealer_;
  TableCutter cutter_{context_.effects};
  Rebuilds rebuilds_{context_, context_.quarantine, publisher_, sealer_,
                     [this] { return checkpoints_.stored_parts(); }};
  Recovery recovery_;
  RollbackLimit rollback_limit_;
  Checkpoints checkpoints_;
  SaveCheck save_check_{context_};
  PathWaits path_waits_{context_, checkpoints_};
  Archiver archiver_;
  Founder founder_{context_};
  LogBroadcaster broadcaster_;
  HealthMonitor health_monitor_{context_.detector, context_.options.period, context_.options.lead};
  /// The health monitor's latest result.
  ClusterHealth health_;

  IntentKeeper intents_{context_};
  /// As it will be once the next entry is in the log.
  Alarm alarm_;
  /// A worker's alarm waits until the ticks that were whole before it are published.
  struct ComingAlarm {
    Tick after = kNoTick;
    Alarm alarm;
  };
  std::optional<ComingAlarm> coming_alarm_;
  /// Why this build may take over the run. It is set from when that is known until it is put in an entry.
  std::optional<Build::Basis> takes_charge_;

  /// Whether this generation began with the whole cluster, rather than after a fault.
  bool started_cold_ = false;
  bool just_published_ = false;
  Instant next_draft_;
  Instant reviewed_at_;
  Instant next_review_;
  std::map<std::pair<Address, u64>, Request> requests_;
  /// The incarnation of each worker that this leader has asked to leave.
  std::map<WorkerId, Incarnation> asked_to_leave_;
  /// The stores that are gone for good, by the requests that have just been served.
  std::set<StoreId> stores_to_forget_;
  /// The write that the newest request waits for.
  u64 awaited_write_ = 0;
  /// What there was to save when the last worker began to leave.
  std::optional<Tick> parting_tick_;
  /// As it will be once the next entry is in the log.
  Parting parting_ = context_.metadata().parting;
  /// That of an earlier leader may also be of an earlier launch.
  bool is_parting_inherited_ = true;
  /// As of the last review.
  Ending declared_ending_;
  /// While the run awaits its upgrade: the highest storage version that its own build is known to read.
  u32 readable_version_ = context_.awaits_upgrade() ? storage_version_of(context_.state().image()) : kStorageVersion;
  /// The highest tick that may have been published under an earlier leader, in an earlier generation, or by an earlier
  /// process of a gateway. Nobody may remember that it was.
  Tick published_before_ = std::max(context_.must_reach(), context_.metadata().highest_recorded);
};

}  // namespace tickgrid::protocol
