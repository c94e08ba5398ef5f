#pragma once

#include "protocol/coordinator/archiver.hpp"
#include "protocol/coordinator/checkpoints.hpp"
#include "protocol/coordinator/custodian.hpp"
#include "protocol/coordinator/herald.hpp"
#include "protocol/coordinator/input_queue.hpp"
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
    /// The tick that was published when it was first heard.
    Tick tick = kNoTick;
    std::optional<CommandReply> reply;
  };

  /// A position that the log contradicts. It may only mean that there is a newer leader, until a later write succeeds.
  struct Doubt {
    LogPosition position;
    u64 settled_by_write = 0;
  };

  void hear(Instant now, const WorkerBeat& beat);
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
  Tick seal_limit() const;

  // leader_commands.cpp
  void accept(Instant now, const Address& gateway, const Command& command);
  void serve_requests(Instant now);
  std::optional<CommandReply> serve(const Request& request);
  std::optional<CommandReply> drain(WorkerId worker);
  std::optional<CommandReply> upgrade(const Command::Upgrade& asked);

  // leader_status.cpp
  Status status(Instant now) const;
  std::pair<RunPhase, std::string> diagnose(Instant now) const;
  std::string describe_health() const;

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
  Archiver archiver_;
  Herald herald_;
  HealthMonitor health_monitor_{context_.roll, context_.options.period};
  /// In the last window.
  ClusterHealth health_;

  /// As they will be in the log.
  Intent intent_;
  std::string alarm_;
  /// Why this build may take charge of the run, from when that is known until it is drafted.
  std::optional<Build::Basis> takes_charge_;

  /// The intent is in this entry or an earlier one.
  LogIndex intent_entry_;
  std::optional<Doubt> doubt_;
  /// Whether this generation began with the whole cluster, rather than after a fault.
  bool started_cold_ = false;
  bool just_published_ = false;
  Instant next_draft_;
  Instant reviewed_at_;
  Instant next_review_;
  std::map<std::pair<Address, u64>, Request> requests_;
};

}  // namespace tickgrid
