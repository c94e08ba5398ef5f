#pragma once

#include "protocol/coordinator/capacities.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/table_cutter.hpp"

namespace tickgrid::protocol {

/// Decides when a generation must end, and lays out the next from the saved tick.
class Recovery {
 public:
  /// Why no generation can start just now.
  struct Obstacle {
    HaltReason reason;
    /// Whether it needs an operator or a repair, rather than just a little time.
    bool lasting = false;
  };

  Recovery(const LeaderContext& context, LeaderModel& model, TableCutter& cutter)
      : context_(context), model_(model), cutter_(cutter) {}

  void restart();
  void hear(const WorkerHeartbeat& heartbeat);

  /// Looks for a reason to end the generation. `outgrown`: the workers were full, and more have come. `unpaired`: only
  /// a new generation can give every shard two replicas.
  void examine(Instant now, bool outgrown, bool unpaired);
  /// Why the generation must end, if it must.
  const HaltReason& cause() const { return cause_; }
  const Obstacle& obstacle() const { return obstacle_; }
  /// Whether this may be a cold start, in which the whole cluster starts again: this process has heard none of the last
  /// generation's workers. A cold start overrules a stop or an alarm in the log.
  bool may_be_cold() const;
  /// Whether it is known to be a cold start, because those workers have also had time to be heard.
  bool is_cold_start() const;

  /// Adds a Restart to the entry, if one is needed and can be made. Returns whether it has.
  bool propose(Instant now, Entry& entry);
  /// The load for which the table of the last Restart was cut.
  std::shared_ptr<const std::vector<RangeLoad>> load_of_cut() const { return {load_of_cut_, &load_of_cut_->pieces}; }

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
  enum class Leavers : u8 { excluded, included };

  HaltReason find_cause() const;
  HaltReason find_unsavable() const;
  bool has_workers(Instant now);
  /// Whether workers have died, and each has a successor that is ready to work. Then nobody else is expected.
  bool are_dead_replaced() const;
  Roster available_workers(Leavers leavers) const;
  const std::optional<Manifest>& starting_point() const;
  /// Nothing while jobs have yet to find what activates in its first tick, and to sum up its load.
  std::optional<NextGeneration> plan_generation(Leavers leavers) const;
  NextGeneration on_roster(NextGeneration next, Roster roster) const;
  Epoch next_epoch() const;
  Tick possibly_sealed_ticks() const;
  bool fits_without_leavers() const;
  /// If not, a start from cold need not wait for the workers that are missing.
  bool could_use_more_workers() const;
  bool repeats_ticks_that_fitted(const NextGeneration& next) const;
  u32 workers_to_ask_for(const partition::MemoryFit& fit);
  void send_load_order(const Member& member) const;

  const LeaderContext& context_;
  LeaderModel& model_;
  TableCutter& cutter_;
  HaltReason cause_;
  Instant cause_since_;
  Instant next_attempt_ = Instant::min();
  Obstacle obstacle_;
  bool chunk_lost_ = false;
  bool outgrown_ = false;
  bool unpaired_ = false;
  std::shared_ptr<const StartingLoad> load_of_cut_;
  /// Kept until its tick is saved.
  std::optional<Overflow> overflow_;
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
