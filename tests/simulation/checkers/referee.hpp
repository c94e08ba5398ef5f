#pragma once

#include "checkers/balance.hpp"
#include "checkers/copies.hpp"
#include "checkers/late_worker.hpp"
#include "checkers/log.hpp"
#include "checkers/repeats.hpp"
#include "checkers/truth.hpp"

namespace tickgrid::sim {

/// Watches etcd, the wire and the notes, and shows each checker what concerns it. It checks for itself what depends on
/// the weather: that no rollback, alarm or late tick comes without cause.
class Referee {
 public:
  Referee(World& world, Cluster& cluster, const Plan& plan);

  void see_note(const Process& process, const Note& note);
  void see_record(const TickRecord& record);
  void see_acknowledged(const Input& input);
  void see_called_saved(Tick tick);
  /// The end of the run: compares all that was claimed with the reference.
  void conclude() const;

  /// Null once etcd has gone back.
  const LogChecker* log() const { return forgot_ ? nullptr : &log_; }
  /// What etcd holds now.
  const RunState& state() const { return log_.state(); }
  /// For etcd to go back to.
  LogChecker remember() const { return log_; }
  /// From here on the log is no measure of anything, and an alarm that says so has cause. If a majority of the stores
  /// has `witnessed` what is lost, one is owed. Otherwise the run may instead go on, and keep every promise to its
  /// clients.
  void turn_back(LogChecker older, std::vector<LogPosition> witnessed);

  TruthChecker& truth() { return truth_; }
  CopiesChecker& copies() { return copies_; }
  Tick highest_published() const { return highest_published_; }
  bool alarmed() const { return alarmed_; }
  /// Whether the store has caught up with a leader since it last lost its power or its witness.
  bool is_current(StoreId store) const { return current_stores_.contains(store); }
  void doubt_disk(StoreId store) { current_stores_.erase(store); }

  /// Excuses from here on: ticks may be late, or the saved tick may go back.
  bool ticks_may_be_late = false;
  bool checkpoint_destroyed = false;
  /// Clients leave a pause alone meanwhile.
  bool is_kept_paused = false;
  /// These may be evicted.
  std::set<NodeId> slow_nodes;

 private:
  void see_send(const Process& from, const Send& send);
  void see_event(const Address& at, const Event& event);
  void see_entry(const Entry& entry, bool writer_lives);
  void see_published(const Published& published);
  void see_status(Instant now, const Feed& feed);
  void see_quarantine(const SlowMachine& slow) const;
  void see_alarm(std::string_view text);

  World& world_;
  const Plan& plan_;
  LogChecker log_;
  TruthChecker truth_;
  CopiesChecker copies_;
  LateWorkerChecker late_worker_;
  RepeatsChecker repeats_;
  BalanceChecker balance_;
  /// The witnessed inputs that etcd held when it went back.
  std::optional<std::vector<Input>> forgot_;
  /// For each store, the lost position that it has witnessed. A repeated write may bring the very same entry back.
  std::vector<LogPosition> missed_;
  bool alarmed_ = false;
  std::set<StoreId> current_stores_;
  Tick horizon_ = kNoTick;
  Tick highest_published_ = kNoTick;
  std::map<Generation, Tick> highest_by_generation_;
  std::map<Epoch, Generation> generation_by_epoch_;
  std::set<u64> positions_seen_;
  Tick called_saved_ = kNoTick;
  Duration published_at_{};
  /// For each leader, the tick in its status, and since when.
  std::map<Term, std::pair<Tick, Instant>> standing_;
  /// By key: the entry that logged each input, and how many stores the log had then.
  std::map<std::string, std::pair<LogIndex, std::size_t>> logged_;
};

}  // namespace tickgrid::sim
