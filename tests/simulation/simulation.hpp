#pragma once

#include "client.hpp"
#include "storm.hpp"

namespace tickgrid::sim {

/// One run of a whole cluster: a storm of faults, then a calm in which it must finish, then the verdict.
class Simulation {
 public:
  Simulation(Plan plan, u64 seed, Timeline::Detail detail);

  /// Throws Broken if a checker objects, and Violation if a machine does.
  void run();

  /// How often each step of the protocol was taken.
  const std::map<std::string_view, u64>& events() const { return events_; }

  const Storm& storm() const { return storm_; }
  /// A change to it counts for the processes that start from then on.
  Plan& plan() { return plan_; }
  World& world() { return world_; }
  Cluster& cluster() { return cluster_; }
  const Referee& referee() const { return referee_; }
  Referee& referee() { return referee_; }

 private:
  /// What is still owed. Empty once the run is finished, saved, repaired and told to every client.
  std::string outstanding();
  bool is_halted_for_memory();
  /// Whether the run has halted in one of the cases in which only an operator can do without a store.
  bool is_halted_for_lost_stores();
  bool needs_operators_word();

  Plan plan_;
  World world_;
  Cluster cluster_;
  Referee referee_;
  Storm storm_;
  std::deque<Client> clients_;
  std::map<std::string_view, u64> events_;
};

}  // namespace tickgrid::sim
