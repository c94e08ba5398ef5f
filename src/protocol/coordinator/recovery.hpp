#pragma once

#include "protocol/coordinator/blockage.hpp"
#include "protocol/coordinator/capacities.hpp"
#include "protocol/coordinator/holdups.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/table_cutter.hpp"

namespace tickgrid {

/// Decides when a generation must end, and lays out the next from the saved tick.
class Recovery {
 public:
  /// Why no generation can start just now.
  struct Obstacle {
    std::string reason;
    /// Whether it takes an operator, or a repair, rather than a moment.
    bool lasting = false;
  };

  Recovery(const LeaderContext& context, Quarantine& quarantine, const Publisher& publisher, LeaderModel& model,
           TableCutter& cutter)
      : context_(context), quarantine_(quarantine), model_(model), cutter_(cutter), blockage_(context, publisher) {}

  void restart();
  void hear(Instant now, const WorkerBeat& beat);
  /// The store has sent the leader a part of a chunk.
  void hear_part(Instant now, const Address& store) { blockage_.hear_part(now, store); }

  /// Looks for a reason to end the generation. `outgrown`: the workers were full, and more have come.
  void examine(Instant now, bool outgrown);
  /// Evicts the machines if the rest can do without them, and ends the generation if one is out of time.
  void do_without(Instant now, const Holdups::Verdict& verdict);
  /// Empty while the generation is sound.
  const std::string& cause() const { return cause_; }
  const Obstacle& obstacle() const { return obstacle_; }
  /// Whether this process has heard none of the last generation's workers. Then what the log says of the run, such as
  /// that it is stopped, may be about to be overruled.
  bool may_be_cold() const;
  /// Whether they have had time to be heard, too: the whole cluster is starting.
  bool from_cold() const;

  /// Adds a Restart to the entry, if one is called for and can be made. Returns whether it has.
  bool propose(Instant now, Entry& entry);
  /// The load for which the table of the last Restart was cut.
  std::shared_ptr<const std::vector<RangeLoad>> load_of_cut() const { return {load_of_cut_, &load_of_cut_->pieces}; }

  /// Whether the tick after the saved one could fit in the workers that are here. Nothing while jobs are finding out.
  std::optional<bool> next_tick_may_fit() const;

  /// Adds to the entry where an overflow has ended the generation, unless the log has that already.
  void propose_impasse(Entry& entry) const;
  /// Whether the tick after the saved one has overflowed, and no generation can be begun for it.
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
  struct Prospect {
    Roster roster;
    Tick first_tick = 0;
    std::vector<WorkerCapacity> capacities;
    std::shared_ptr<const StartingLoad> load;

    MemoryFit fit() const { return {double(load->total.bytes), capacities}; }
  };
  /// Leavers are the workers that have asked to leave, are evicted, or are passed over.
  enum class Leavers : u8 { excused, called };

  void evict_blockers(Instant now);
  std::string find_cause() const;
  std::string find_unsavable() const;
  bool muster(Instant now);
  Roster volunteers(Leavers leavers) const;
  const std::optional<Manifest>& starting_point() const;
  /// Nothing while jobs have yet to find what ignites in its first tick, and to sum up its load.
  std::optional<Prospect> size_up(Leavers leavers) const;
  /// Likewise, with only as many of the leavers as the grid needs.
  std::optional<Prospect> size_up_best() const;
  /// On all the workers. If it is not expected to fit but could, then as it would be at best.
  std::optional<Prospect> size_up_last_resort() const;
  OverflowReports overflows_in(Tick tick) const;
  std::vector<WorkerCapacity> capacities_in(const Roster& roster, Tick first_tick) const;
  /// One of these workers that a new generation would fit without, and would do without.
  std::optional<WorkerId> find_dispensable(const Roster& workers) const;
  /// Whether the grid fits without these workers, and without those that were found to block it before.
  bool can_do_without(const Roster& workers, Leavers leavers) const;
  bool can_do_without_slow(Roster workers) const;
  bool is_blocker(const Member& worker) const;
  /// If not, a start from cold need not wait for the workers that are missing.
  bool could_use_more_workers() const;
  u32 workers_to_ask_for(const MemoryFit& fit);
  void send_load_order(const Member& member) const;

  const LeaderContext& context_;
  Quarantine& quarantine_;
  LeaderModel& model_;
  TableCutter& cutter_;
  Blockage blockage_;
  /// Set once workers have been evicted for blocking this generation.
  std::string blocked_by_;
  /// Workers that could not load, perhaps by the stores' fault. Others are preferred until a generation has loaded.
  std::set<Incarnation> passed_over_;
  /// How often all have had their turn since then.
  u32 rounds_ = 0;
  std::string cause_;
  Instant cause_since_;
  Instant next_attempt_ = Instant::min();
  Obstacle obstacle_;
  bool chunk_lost_ = false;
  bool outgrown_ = false;
  std::shared_ptr<const StartingLoad> load_of_cut_;
  /// Kept until its tick is saved.
  std::optional<Overflow> overflow_;
  Impasse impasse_;
  /// How many workers the operator has been asked for because of it.
  u32 workers_advised_ = 0;
  /// What the ticks that overflowed would add. One may be started from again after a later one has overflowed too.
  std::map<Tick, OverflowReports> added_loads_;
  /// The workers whose overflows in this generation are among those. Each repeats its own in every heartbeat.
  std::set<WorkerId> overflowed_;
  /// How many more generations have overflowed, in whichever tick, since one first did from the same saved tick and
  /// with as many workers.
  u32 attempts_ = 0;
};

}  // namespace tickgrid
