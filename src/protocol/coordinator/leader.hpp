#pragma once

#include "protocol/coordinator/archiver.hpp"
#include "protocol/coordinator/checkpoints.hpp"
#include "protocol/coordinator/custodian.hpp"
#include "protocol/coordinator/herald.hpp"
#include "protocol/coordinator/input_queue.hpp"
#include "protocol/coordinator/intent_keeper.hpp"
#include "protocol/coordinator/notary.hpp"
#include "protocol/coordinator/recovery.hpp"
#include "protocol/coordinator/rollback_limit.hpp"

namespace tickgrid {

/// A coordinator for one term. Whenever no write is under way it asks its parts what the next entry should hold
/// (draft), and when etcd has that entry it tells them and everybody else (committed).
class Leader {
 public:
  Leader(LeaderContext context, Instant now);
  Leader(const Leader&) = delete;

  /// Beats are on the roll already.
  void handle(Instant now, Received received);
  void handle(Instant now, const LinkBroken& broken) {
    archiver_.handle(now, broken);
    herald_.handle(broken);
    if (broken.lane == Lane::control) answer_again(broken.peer);
  }
  void handle(Instant now, JobOutput& output);
  void handle(Instant now, const JobDone& done);
  /// Returns false if the term is over.
  bool handle(Instant now, const TransactionResult& result);
  Instant advance(Instant now);
  void add_readings(std::vector<Reading>& readings) const;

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
    /// It stands once it is known, since the command's own effect may change what a later look would find.
    std::optional<CommandReply> reply;
    bool is_told = false;
    /// Of a Command::Forget: the entry that is to retire the stores.
    LogIndex retires_in{};
  };

  /// A position that the log contradicts. It may only mean that there is a newer leader, until a later write succeeds.
  struct Doubt {
    LogPosition position;
    u64 settled_by_write = 0;
    /// It rests on stores of another run, and lasts only while they are heard.
    bool is_by_strangers = false;
  };

  void hear(Instant now, const WorkerBeat& beat);
  void cross_check(LogPosition position);
  void cross_check(const StoreBeat& beat);
  void weigh_strangers();
  void begin_doubt(LogPosition position);
  void publish(Instant now);
  void watch_health(Instant now, const Published& published);
  void call_roll(Instant now);
  void raise(std::string alarm);

  void write(Instant now);
  void draft(Instant now, Entry& entry);
  void close_generation();
  void draft_ticks(Instant now, Entry& entry);
  void committed(Instant now, const Entry& entry);

  bool alarmed() const { return !alarm_.empty(); }
  bool stores_have_quorum() const;
  /// Whether the run was stopped while it was starting, and has nothing that this launch could replay or save.
  bool is_stopped_at_start() const;
  /// The furthest that may be sealed as things stand.
  Tick seal_limit() const;

  // leader_commands.cpp
  /// No later tick has been published, by this leader or an earlier one.
  Tick tick_to_save() const;
  void save_if_all_workers_leave();
  void accept(Instant now, const Address& gateway, const Command& command);
  void serve_requests(Instant now);
  void answer_again(const Address& gateway);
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
  /// Whether the worker says so, or has been asked to and may not have heard yet.
  bool is_leaving(const WorkerBeat& beat) const;
  std::optional<CommandReply> upgrade(const Command::Upgrade& asked);

  // leader_forget.cpp
  std::optional<CommandReply> forget(Request& request, const Command::Forget& asked);

  // leader_status.cpp
  Status status(Instant now) const;
  std::pair<RunPhase, std::string> diagnose(Instant now) const;
  std::pair<RunPhase, std::string> diagnose_progress(Instant now) const;
  /// Whether no further tick is coming as things stand.
  bool rests(RunPhase phase) const;
  /// Whether a run that is told to stop has done all that it can, so that it ends on its saved tick.
  bool has_stopped(Instant now) const;
  std::optional<Ending> ending(Instant now) const;
  Ending::Leavers leavers() const;
  LogCredit credit() const;
  std::string describe_strangers() const;
  std::string describe_health() const;
  std::string describe_unrecorded_ticks() const;

  LeaderContext context_;
  Publisher publisher_;
  Notary notary_;
  Custodian custodian_;
  LeaderModel model_;
  InputQueue inputs_;
  Sealer sealer_;
  TableCutter cutter_{context_.effects};
  Recovery recovery_;
  RollbackLimit rollback_limit_;
  Checkpoints checkpoints_;
  Holdups holdups_{context_, checkpoints_};
  Archiver archiver_;
  Herald herald_;
  HealthMonitor health_monitor_{context_.roll, context_.options.period};
  /// In the last window.
  ClusterHealth health_;

  IntentKeeper intents_{context_};
  /// As it will be in the log.
  std::string alarm_;
  /// Why this build may take charge of the run, from when that is known until it is drafted.
  std::optional<Build::Basis> takes_charge_;

  std::optional<Doubt> doubt_;
  /// Whether this generation began with the whole cluster, rather than after a fault.
  bool started_cold_ = false;
  bool just_published_ = false;
  Instant next_draft_;
  Instant reviewed_at_;
  Instant next_review_;
  std::map<std::pair<Address, u64>, Request> requests_;
  std::map<WorkerId, Incarnation> asked_to_leave_;
  /// The stores that are gone for good, by the requests that have just been served.
  std::set<StoreId> stores_to_forget_;
  /// The write that the newest request waits for.
  u64 awaited_write_ = 0;
  /// What there was to save when the last worker began to leave.
  std::optional<Tick> parting_tick_;
  /// The highest tick that an earlier leader may have published.
  const Tick published_before_ = std::max(context_.must_reach(), context_.books().highest_recorded);
};

}  // namespace tickgrid
