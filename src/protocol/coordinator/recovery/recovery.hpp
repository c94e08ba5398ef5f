#pragma once

#include "protocol/coordinator/balance/capacities.hpp"
#include "protocol/coordinator/health/blocked_workers.hpp"
#include "protocol/coordinator/health/path_waits.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/recovery/impasse.hpp"
#include "protocol/coordinator/recovery/rebuilds.hpp"
#include "protocol/coordinator/recovery/table_cutter.hpp"

namespace tickgrid::protocol {

/// Decides when a generation must end, because no drop or rebuild will do, and lays out the next from the saved tick.
class Recovery {
 public:
  /// Why no generation can start just now.
  struct Obstacle {
    HaltReason reason;
    /// Whether it needs an operator or a repair, rather than just a little time.
    bool lasting = false;
  };

  Recovery(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, LeaderModel& model,
           TableCutter& cutter, Rebuilds& rebuilds)
      : context_(context),
        quarantine_(quarantine),
        model_(model),
        cutter_(cutter),
        rebuilds_(rebuilds),
        blocked_workers_(context, publisher) {}

  void restart();
  void hear(Instant now, const WorkerHeartbeat& heartbeat);
  /// The store has sent the leader a part of a chunk.
  void hear_part(Instant now, const Address& store) { blocked_workers_.hear_part(now, store); }

  /// Looks for a reason to end the generation. `outgrown`: the workers were full, and more have come. `unpaired`: only
  /// a new generation can give every shard two replicas. `leaving`: all workers are leaving, or the whole cluster is.
  void examine(Instant now, bool outgrown, bool unpaired, bool leaving);
  /// Evicts the machines if the rest can do without them, and ends the generation if one is out of time and cannot be
  /// dropped.
  void do_without(Instant now, const PathWaits::Verdict& verdict);
  /// Of the workers that block a tick, those on these machines are at fault.
  void note_failed_links(std::set<std::string> machines) { failed_links_ = std::move(machines); }
  /// Why the generation must end, if it must.
  const HaltReason& cause() const { return cause_; }
  /// Since when there has been a cause.
  Instant cause_since() const { return cause_ ? cause_since_ : kNever; }
  const Obstacle& obstacle() const { return obstacle_; }
  /// Whether this may be a cold start, in which the whole cluster starts again: this process has heard none of the last
  /// generation's workers. A cold start overrules a stop or an alarm in the log.
  bool may_be_cold() const;
  /// Whether it is known to be a cold start, because those workers have also had time to be heard.
  bool is_cold_start() const;

  /// Drops the replicas that block the run. Call it after examine() has found no cause. Returns whether there are any.
  bool propose_drops(Entry& entry) const;
  /// The others may only have been waiting for the replica that was dropped, so they get their time again.
  void note_drop() {
    blocked_workers_.restart(rounds_);
    impasse_.note_drop();
  }

  /// Adds a Restart to the entry, if one is needed and can be made. Returns whether it has.
  bool propose(Instant now, Entry& entry);
  /// The load for which the table of the last Restart was cut.
  std::shared_ptr<const std::vector<RangeLoad>> load_of_cut() const { return {load_of_cut_, &load_of_cut_->pieces}; }

  /// Whether the tick after the saved one could fit in the workers that are here. Nothing while jobs are finding out.
  std::optional<bool> next_tick_may_fit() const;

  /// Adds to the entry where an overflow has ended the generation, unless the log has that already.
  void propose_impasse(Entry& entry) const;
  /// Whether a tick has overflowed, and no generation can be begun that would save any before it.
  bool is_out_of_memory() const;

  /// A tick that overflowed a worker is not run again until the one before it is saved and the grid is cut anew.
  std::optional<Tick> barrier() const;

 private:
  struct Overflow {
    Tick tick = 0;
    /// The generation in which it was last seen, where that started, and on how many workers.
    Generation generation{};
    Tick first_tick = 0;
    std::size_t workers = 0;
    bool cut_for = false;
  };

  /// What the next generation would be, on certain workers.
  struct NextGeneration {
    Roster roster;
    Tick first_tick = 0;
    /// The capacities of its shards.
    std::vector<partition::WorkerCapacity> capacities;
    std::shared_ptr<const StartingLoad> load;

    partition::MemoryFit fit() const { return {double(load->total.bytes), capacities}; }
  };
  /// Leavers are the workers that have asked to leave, are evicted, or are passed over.
  enum class Leavers : u8 { excluded, included };

  void evict_blockers(Instant now);
  HaltReason find_cause() const;
  HaltReason find_unsavable() const;
  bool may_begin();
  bool has_workers(Instant now);
  /// Whether workers have died, and each has a successor that is ready to work. Then nobody else is expected.
  bool are_dead_replaced() const;
  Roster available_workers(Leavers leavers) const;
  const std::optional<Manifest>& starting_point() const;
  /// Nothing while jobs have yet to find what activates in its first tick, and to sum up its load.
  std::optional<NextGeneration> plan_generation(Leavers leavers) const;
  /// Likewise, with only as many of the leavers as the grid needs.
  std::optional<NextGeneration> size_up_best() const;
  /// On all the workers. If it is not expected to fit but could, then as it would be at best.
  std::optional<NextGeneration> size_up_last_resort() const;
  OverflowReports overflows_in(Tick tick) const;
  /// One of these workers that a new generation would fit without, and would do without.
  std::optional<WorkerId> find_dispensable(const Roster& workers) const;
  /// Whether the grid fits without these workers, and without those that were found to block it before.
  bool can_do_without(const Roster& workers, Leavers leavers) const;
  bool can_do_without_slow(Roster workers) const;
  bool is_blocker(const Member& worker) const;
  /// Whether each of these that has a shard also has a sound partner, which is not among them.
  bool can_drop(const Roster& workers) const;
  bool can_pair(const NextGeneration& next, const Roster& workers) const;
  NextGeneration on_workers(NextGeneration next, const Roster& workers, bool in_pairs,
                            std::size_t most_shards = SIZE_MAX) const;
  Epoch next_epoch() const;
  Tick possibly_sealed_ticks() const;
  /// If not, a start from cold need not wait for the workers that are missing.
  bool could_use_more_workers() const;
  bool is_worth_trying(const NextGeneration& next) const;
  bool has_lost_a_worker() const;
  bool repeats_ticks_that_fitted(const NextGeneration& next) const;
  bool is_worth_loading(const NextGeneration& next) const;
  u32 workers_to_ask_for(const partition::MemoryFit& fit);
  void send_load_order(const Member& member) const;

  const LeaderContext& context_;
  Quarantine& quarantine_;
  LeaderModel& model_;
  TableCutter& cutter_;
  Rebuilds& rebuilds_;
  BlockedWorkers blocked_workers_;
  /// The workers that have been found to block this generation and are still in it, and how they do.
  Roster blockers_;
  std::set<std::string> failed_links_;
  std::string blocked_by_;
  /// Workers that could not load, perhaps by the stores' fault. Others are preferred until a generation has loaded.
  std::set<Incarnation> passed_over_;
  /// How often all have had their turn since then.
  u32 rounds_ = 0;
  HaltReason cause_;
  Instant cause_since_;
  Instant next_attempt_ = Instant::min();
  Obstacle obstacle_;
  bool is_kept_from_beginning_ = false;
  bool chunk_lost_ = false;
  bool lacks_inheritance_ = false;
  bool outgrown_ = false;
  bool unpaired_ = false;
  bool leaving_ = false;
  std::shared_ptr<const StartingLoad> load_of_cut_;
  /// How large each worker of a roster was, by WorkerHeartbeat::most_input_bytes, which follows from its limit alone.
  std::map<WorkerId, u64> sizes_;
  /// Kept until its tick is saved.
  std::optional<Overflow> overflow_;
  /// Some generation has had room for the ticks before this one.
  Tick furthest_overflow_ = kNoTick;
  /// The last generation that was proposed has no room for its first tick. It loads the saved one to answer queries.
  bool only_loads_ = false;
  Impasse impasse_{context_};
  /// How many workers the operator has been asked for because of that overflow.
  u32 workers_advised_ = 0;
  /// What the ticks that overflowed would add. One may be started from again after a later one has overflowed too.
  std::map<Tick, OverflowReports> added_loads_;
  /// The workers whose overflows in this generation are already in `added_loads_`. Each repeats its overflow in every
  /// heartbeat.
  std::set<WorkerId> overflowed_;
  /// How many generations have overflowed again from the same saved tick, at no earlier tick and without any more
  /// workers.
  u32 attempts_ = 0;
  /// How many generations have overflowed since `overflow_` was last empty.
  u32 overflowed_generations_ = 0;
};

}  // namespace tickgrid::protocol
