#pragma once

#include "protocol/coordinator/capacities.hpp"
#include "protocol/coordinator/leader_model.hpp"
#include "protocol/coordinator/link_budgets.hpp"
#include "protocol/coordinator/publisher.hpp"
#include "protocol/coordinator/spares.hpp"

namespace tickgrid {

/// Keeps the horizon ahead of the workers, and asks the balancer for each tick's table as it is sealed.
class Sealer {
 public:
  Sealer(const LeaderContext& context, const Publisher& publisher, LeaderModel& model, Instant now);

  /// `load` is what the new generation is expected to start with.
  void restart(std::span<const RangeLoad> load);
  void observe(Instant now, const Published& published);
  void observe(ProfileReport report);
  void request_repartition() { balancer_.request_repartition(); }

  /// Adds cutovers to the entry, and returns the new horizon, which is at most `limit`.
  Tick extend(Instant now, Tick limit, Entry& entry);

  Tick survey_every() const;
  /// If not 0, the grid is about to outgrow the workers, and takes this many.
  u32 workers_needed() const { return workers_needed_; }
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
  std::optional<Cutover> plan(const Layout& layout, Tick tick, std::span<const RangeLoad> ignitions);

  const LeaderContext& context_;
  const Publisher& publisher_;
  LeaderModel& model_;
  Balancer balancer_;
  LinkBudgets budgets_;
  WorkerDemand demand_{context_.options};
  std::map<Tick, LoadSample> surveys_;
  /// A survey from before a generation's first tick is not used: the next would take that tick's ignitions for growth.
  Tick surveyed_;
  Instant next_repartition_;
  u32 workers_needed_ = 0;
  bool room_found_ = false;
  u64 surveys_seen_ = 0;  ///< in this generation
  bool crowded_ = false;
  bool filling_ = false;
};

}  // namespace tickgrid
