#pragma once

#include "protocol/coordinator/balance/background_balancer.hpp"
#include "protocol/coordinator/balance/capacities.hpp"
#include "protocol/coordinator/balance/link_budgets.hpp"
#include "protocol/coordinator/balance/sample_collector.hpp"
#include "protocol/coordinator/balance/spares.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/recovery/protection.hpp"
#include "protocol/coordinator/ticks/publisher.hpp"

namespace tickgrid::protocol {

/// Keeps the horizon ahead of the workers, and takes each tick's moves from the balancer's latest plan.
class Sealer {
 public:
  Sealer(const LeaderContext& context, const Publisher& publisher, LeaderModel& model, Protection& protection,
         Instant now);

  /// `load` is what the new generation is expected to start with. `has_barrier` says that it must stop before a tick
  /// that has overflowed a worker's memory; see Recovery::barrier().
  void restart(std::shared_ptr<const std::vector<RangeLoad>> load, bool has_barrier);
  void observe(Instant now, const Published& published);
  void observe(Instant now, ProfileReport report);
  /// The request stands, through rollbacks too, until a tick with its first move is published.
  void request_repartition();
  bool owes_repartition() const { return owes_repartition_; }
  void handle(JobOutput& output) { balancer_->handle(output); }
  void handle(const JobDone& done);

  /// Adds cutovers to the entry, and returns the new horizon, which is at most `limit`.
  Tick extend(Instant now, Tick limit, Entry& entry);

  /// The layout of the horizon that extend() has returned.
  const Layout& layout() const { return layout_; }
  /// Whether the next tick cannot be sealed until a plan has been made.
  bool awaits_plan() const { return awaits_plan_; }
  Tick sample_every() const;
  std::span<const RangeLoad> known_load() const { return samples_->known_load(); }
  /// If not 0, the grid is about to outgrow the workers, and needs this many.
  u32 workers_needed() const { return workers_needed_; }
  /// Whether the run has been short of workers by the forecast for so long that it should see for itself.
  bool doubts_forecast(Instant now) const;
  /// Lets one more tick be sealed, whatever the forecast says.
  void try_next_tick();
  /// Whether it has done so, and the grid has not had room to spare since.
  bool is_trying() const { return tried_tick_.has_value(); }
  /// Whether the cluster was full, and has since gained the room to go on.
  bool has_gained_memory() const { return workers_needed_ > 0 && has_gained_memory_; }
  /// Whether the grid takes so much of the memory that no worker should be left out.
  bool is_short_of_memory() const { return crowded_ || workers_needed_ > 0; }

 private:
  void note_requested_moves(const Cutover& cutover);
  Tick lookahead_ticks() const;
  bool cutover_prepared() const;
  void take_sample(Instant now);
  Roster idle_spares() const;
  Roster choose_joiners(const Roster& spares, std::size_t worth, std::size_t most) const;
  std::vector<partition::WorkerCapacity> capacities_for(const Layout& layout) const;
  bool is_unpaced() const;
  bool is_cautious() const;
  partition::Situation situation() const;
  void plan_if_due();
  void seal_through(Instant now, Tick wanted, Entry& entry);
  bool should_await_plan(Tick tick, Tick wanted) const;
  Roster choose_workers(Instant now, Tick tick);
  bool is_small(u64 activated_bytes, Tick tick) const;
  /// Returns whether the forecast lets the tick be sealed.
  bool check_memory(Instant now, Tick tick, bool has_joiners);
  std::optional<Cutover> next_cutover(std::vector<Member> joining);

  const LeaderContext& context_;
  const Publisher& publisher_;
  LeaderModel& model_;
  Protection& protection_;
  /// Each generation has its own of these two.
  std::optional<BackgroundBalancer> balancer_;
  std::optional<SampleCollector> samples_;
  /// The horizon and its layout, as they will be once the last entry that was drafted is in the log.
  Tick horizon_ = kNoTick;
  Layout layout_;
  /// The shards as they were when sealing was last tried, with any that were to join.
  std::vector<partition::WorkerCapacity> workers_;
  bool awaits_plan_ = false;
  bool owes_repartition_ = false;
  /// The first tick that has been sealed with a move for that request.
  std::optional<Tick> repartitioned_at_;
  /// The generation only replays up to a tick that has overflowed, to save what came before. No forecast halts it.
  bool has_barrier_ = false;
  LinkBudgets budgets_;
  WorkerDemand demand_{context_.options};
  Instant next_repartition_;
  u32 workers_needed_ = 0;
  /// When the forecast first did not fit, unless the grid has had room to spare since.
  std::optional<Instant> short_since_;
  std::optional<Tick> tried_tick_;
  bool has_gained_memory_ = false;
  bool crowded_ = false;
  bool filling_ = false;
};

}  // namespace tickgrid::protocol
