#pragma once

#include "checkers/balance.hpp"
#include "checkers/copies.hpp"
#include "checkers/late_worker.hpp"
#include "checkers/links.hpp"
#include "checkers/log.hpp"
#include "checkers/reach.hpp"
#include "checkers/repeats.hpp"
#include "checkers/truth.hpp"

namespace tickgrid::sim {

/// Watches etcd, the network and the log events, and passes to each checker what concerns it. It also makes the checks
/// that depend on the plan's severity: no rollback, alarm or late tick may come without a fault that explains it.
class Checker {
 public:
  Checker(World& world, Cluster& cluster, const Plan& plan);

  void see_log_event(const Process& process, const LogEvent& logged);
  void see_record(const TickRecord& record);
  /// A gateway has published the record, perhaps before the leader.
  void see_streamed(const TickRecord& record);
  void see_acknowledged(const Input& input);
  void see_called_saved(Tick tick);
  /// The end of the run: compares all that was claimed with the reference.
  void conclude() const;

  /// Null once etcd has lost entries.
  const LogChecker* log() const { return forgot_ ? nullptr : &log_; }
  /// What etcd holds now.
  const RunState& state() const { return log_.state(); }
  /// A copy of the current state, to pass to turn_back() later.
  LogChecker remember() const { return log_; }
  /// etcd has been restored to `older`. From here on the log cannot be trusted, and an alarm that says so is justified.
  /// If a majority of the stores has `witnessed` a lost entry, that alarm is required. Otherwise the run may instead go
  /// on, and must keep every promise to its clients.
  void turn_back(LogChecker older, std::vector<LogPosition> witnessed);

  TruthChecker& truth() { return truth_; }
  CopiesChecker& copies() { return copies_; }
  Tick highest_published() const { return std::max(highest_published_, highest_streamed_); }
  bool alarmed() const { return alarmed_; }
  /// Whether the store has caught up with a leader since it last lost its power or its witness.
  bool is_current(StoreId store) const { return current_stores_.contains(store); }
  void doubt_disk(StoreId store) { current_stores_.erase(store); }

  /// Faults set these to relax the checks from then on: ticks may be late, or the saved tick may go back.
  bool ticks_may_be_late = false;
  bool checkpoint_destroyed = false;
  /// Clients leave a pause alone meanwhile.
  bool is_kept_paused = false;
  /// A scenario has lost a worker on purpose, so a rollback is no fault.
  bool worker_lost = false;
  /// The nodes that a fault has made slow, and that may therefore be evicted.
  std::set<NodeId> slow_nodes;
  LinksChecker links;

 private:
  void see_send(const Process& from, const Send& send);
  void see_event(const Address& at, const Event& event);
  void see_entry(const Entry& entry, const Endpoint& writer);
  void see_given_up(const Address& leader) const;
  void see_republished(const TickRecord& record);
  void see_published(const Published& published);
  void see_status(Instant now, const LogUpdate& update);
  void see_quarantine(const SlowMachine& slow) const;
  void see_alarm(std::string_view source, const HaltReason& reason);

  World& world_;
  const Plan& plan_;
  LogChecker log_;
  TruthChecker truth_;
  CopiesChecker copies_;
  ReachChecker reach_;
  LateWorkerChecker late_worker_;
  RepeatsChecker repeats_;
  BalanceChecker balance_;
  /// The witnessed inputs that etcd held when it lost entries.
  std::optional<std::vector<Input>> forgot_;
  /// For each store, the lost position that it has witnessed. A repeated write may bring the very same entry back.
  std::vector<LogPosition> missed_;
  bool alarmed_ = false;
  std::set<StoreId> current_stores_;
  Tick horizon_ = kNoTick;
  /// The highest tick that a leader has published, and the highest that a gateway has.
  Tick highest_published_ = kNoTick;
  Tick highest_streamed_ = kNoTick;
  std::map<Generation, Tick> highest_by_generation_;
  std::map<Epoch, Generation> generation_by_epoch_;
  std::set<u64> positions_seen_;
  Tick called_saved_ = kNoTick;
  Duration published_at_{};
  /// The generation that ended so that unprotected shards could be paired. One gap is excused after it.
  std::optional<Generation> paired_anew_after_;
  /// For each leader, the tick in its status, and since when.
  std::map<Term, std::pair<Tick, Instant>> standing_;
  /// By key: the entry that logged each input, and how many stores the log had then.
  std::map<std::string, std::pair<LogIndex, std::size_t>> logged_;
};

}  // namespace tickgrid::sim
