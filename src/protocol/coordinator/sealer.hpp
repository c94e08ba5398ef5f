#pragma once

#include "protocol/coordinator/background_balancer.hpp"
#include "protocol/coordinator/capacities.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/link_budgets.hpp"
#include "protocol/coordinator/publisher.hpp"
#include "protocol/coordinator/spares.hpp"

namespace tickgrid {

/// Keeps the horizon ahead of the workers, and takes each tick's moves from the balancer's latest plan.
class Sealer {
 public:
  Sealer(const LeaderContext& context, const Publisher& publisher, LeaderModel& model, Instant now);

  /// `load` is what the new generation is expected to start with.
  void restart(std::shared_ptr<const std::vector<RangeLoad>> load);
  void observe(Instant now, const Published& published);
  void observe(ProfileReport report);
  /// The request stands, through rollbacks too, until a tick with its first move is published.
  void request_repartition();
  bool owes_repartition() const { return owes_repartition_; }
  void handle(JobOutput& output) { balancer_->handle(output); }
  void handle(const JobDone& done);

  /// Adds cutovers to the entry, and returns the new horizon, which is at most `limit`.
  Tick extend(Instant now, Tick limit, Entry& entry);

  /// Whether the next tick cannot be sealed until a plan has been made.
  bool awaits_plan() const { return awaits_plan_; }
  Tick survey_every() const;
  /// If not 0, the grid is about to outgrow the workers, and takes this many.
  u32 workers_needed() const { return workers_needed_; }
  /// Whether the run has been short of workers by the forecast for so long that it should see for itself.
  bool doubts_forecast(Instant now) const;
  /// Lets one more tick be sealed, whatever the forecast says.
  void try_next_tick();
  /// Whether it has done so, and the grid has not had room to spare since.
  bool is_trying() const { return tried_tick_.has_value(); }
  /// Whether the cluster was full, and has since gained the room to go on.
  bool has_found_room() const { return workers_needed_ > 0 && room_found_; }
  /// Whether the grid takes so much of the memory that no worker should be left out.
  bool is_short_of_room() const { return crowded_ || workers_needed_ > 0; }

 private:
  Tick lead() const;
  bool cutover_prepared() const;
  std::vector<Member> joiners(const Layout& layout, std::span<const WorkerCapacity> capacities,
                              std::size_t worth) const;
  std::vector<WorkerCapacity> capacities_for(const Roster& roster) const;
  bool is_wary() const;
  Situation situation() const;
  void plan_if_due();
  void seal_through(Instant now, Tick wanted, Entry& entry);
  bool should_await_plan(Tick tick, Tick wanted) const;
  std::vector<Member> choose_workers(Tick tick);
  bool is_small(u64 ignited_bytes, Tick tick) const;
  void check_memory(Instant now, Tick tick, bool has_joiners);
  std::optional<Cutover> next_cutover(std::vector<Member> joining);

  const LeaderContext& context_;
  const Publisher& publisher_;
  LeaderModel& model_;
  /// Each generation has its own.
  std::optional<BackgroundBalancer> balancer_;
  /// The horizon and its layout, as they will be once the last entry that was drafted is in the log.
  Tick horizon_ = kNoTick;
  Layout layout_;
  /// The workers as they were when sealing was last tried, with any that were to join.
  std::vector<WorkerCapacity> workers_;
  bool awaits_plan_ = false;
  bool owes_repartition_ = context_.books().owes_repartition;
  /// The first tick that has been sealed with a move for that request.
  std::optional<Tick> repartitioned_at_;
  LinkBudgets budgets_;
  WorkerDemand demand_{context_.options};
  std::map<Tick, LoadSample> surveys_;
  /// A survey from before a generation's first tick is not used: the next would take that tick's ignitions for growth.
  Tick surveyed_ = 0;
  Instant next_repartition_;
  u32 workers_needed_ = 0;
  /// When the forecast first did not fit, unless the grid has had room to spare since.
  std::optional<Instant> short_since_;
  std::optional<Tick> tried_tick_;
  bool room_found_ = false;
  u64 surveys_seen_ = 0;  ///< in this generation
  bool crowded_ = false;
  bool filling_ = false;
};

}  // namespace tickgrid
