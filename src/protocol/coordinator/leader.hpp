#pragma once

#include "protocol/coordinator/archiver.hpp"
#include "protocol/coordinator/checkpoints.hpp"
#include "protocol/coordinator/chunk_placement.hpp"
#include "protocol/coordinator/input_queue.hpp"
#include "protocol/coordinator/log_broadcaster.hpp"
#include "protocol/coordinator/log_loss_guard.hpp"
#include "protocol/coordinator/recovery.hpp"
#include "protocol/coordinator/replica_monitor.hpp"
#include "protocol/coordinator/rollback_limit.hpp"

namespace tickgrid::protocol {

/// A coordinator for one term. Whenever no write is under way it asks its parts what the next entry should hold
/// (draft), and when etcd has that entry it tells them and everybody else (committed).
class Leader {
 public:
  Leader(LeaderContext context, Instant now);
  Leader(const Leader&) = delete;

  /// The failure detector has already seen any heartbeat that is passed here.
  void handle(Instant now, Received received);
  void handle(Instant now, const LinkBroken& broken) { archiver_.handle(now, broken); }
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
    /// The tick that was published when it was first heard.
    Tick tick = kNoTick;
    std::optional<CommandReply> reply;
  };

  /// Some process has reported a log position that this log contradicts. That may only mean that there is a newer
  /// leader. If a later write by this leader succeeds, it means that etcd has lost entries.
  struct Conflict {
    LogPosition position;
    u64 settled_by_write = 0;
  };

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
  using Phase = std::variant<AwaitingUpgrade, Alarmed, AtRollbackLimit, Restarting, InGeneration>;

  /// What the operator is told.
  struct Diagnosis {
    RunPhase phase;
    HaltReason reason;
  };

  Phase phase(Instant now) const;

  void hear(Instant now, const WorkerHeartbeat& heartbeat);
  void cross_check(LogPosition position);
  void publish(Instant now);
  void watch_health(Instant now, const Published& published);
  void raise(std::string alarm);

  void write(Instant now);
  void draft(Instant now, Entry& entry);
  void close_generation();
  void draft_ticks(Instant now, Entry& entry);
  void committed(Instant now, const Entry& entry);

  bool alarmed() const { return !alarm_.empty(); }
  bool stores_have_quorum() const;
  /// The furthest that may be sealed as things stand.
  Tick furthest_horizon() const;

  // leader_commands.cpp
  void accept(Instant now, const Address& gateway, const Command& command);
  void serve_requests(Instant now);
  std::optional<CommandReply> serve(const Request& request);
  std::optional<CommandReply> drain(WorkerId worker);
  /// Whether it has said that it is leaving, or this leader has asked it to.
  bool is_leaving(const WorkerHeartbeat& heartbeat) const;
  std::optional<CommandReply> upgrade(const Command::Upgrade& asked);

  // leader_status.cpp
  Status status(Instant now) const;
  Diagnosis diagnose(Instant now) const;
  Diagnosis diagnose(Instant now, Restarting restarting) const;
  Diagnosis diagnose(Instant now, InGeneration generation) const;
  /// What matters more than the state of the generation: the run's end, and failures of etcd or of the stores.
  std::optional<Diagnosis> diagnose_common(Instant now, bool is_cold_start) const;
  HaltReason describe_protection() const;
  HaltReason describe_health() const;

  LeaderContext context_;
  Publisher publisher_;
  LogLossGuard loss_guard_;
  ChunkPlacement placement_;
  LeaderModel model_;
  InputQueue inputs_;
  ReplicaMonitor replica_monitor_;
  Protection protection_{context_};
  Sealer sealer_;
  TableCutter cutter_{context_.effects};
  Recovery recovery_;
  RollbackLimit rollback_limit_;
  Checkpoints checkpoints_;
  Archiver archiver_;
  LogBroadcaster broadcaster_;
  HealthMonitor health_monitor_{context_.detector, context_.options.period};
  /// The health monitor's latest result.
  ClusterHealth health_;

  /// The intent and the alarm, as they will be once the next entry is in the log.
  Intent intent_;
  std::string alarm_;
  /// Why this build may take over the run. It is set from when that is known until it is put in an entry.
  std::optional<Build::Basis> takes_charge_;

  /// The intent is in this entry or an earlier one.
  LogIndex intent_entry_;
  std::optional<Conflict> conflict_;
  /// Whether this generation began with the whole cluster, rather than after a fault.
  bool started_cold_ = false;
  bool just_published_ = false;
  Instant next_draft_;
  Instant reviewed_at_;
  Instant next_review_;
  std::map<std::pair<Address, u64>, Request> requests_;
  /// The incarnation of each worker that this leader has asked to leave.
  std::map<WorkerId, Incarnation> asked_to_leave_;
};

}  // namespace tickgrid::protocol
