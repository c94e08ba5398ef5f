#pragma once

#include "client.hpp"
#include "fault_injector.hpp"

namespace tickgrid::sim {

/// One run of a whole cluster: a period of faults, then a period without faults in which it must finish, and then the
/// final checks.
class Simulation {
 public:
  Simulation(Plan plan, u64 seed, Timeline::Detail detail);

  /// Throws Broken if a checker objects, and Violation if a state machine does.
  void run();

  /// How often each step of the protocol was taken.
  const std::map<std::string_view, u64>& events() const { return events_; }

  const FaultInjector& injector() const { return injector_; }
  /// A change to it counts for the processes that start from then on.
  Plan& plan() { return plan_; }
  World& world() { return world_; }
  Cluster& cluster() { return cluster_; }
  /// Of the first gateway.
  Client& client() { return clients_.front(); }
  const Checker& checker() const { return checker_; }
  Checker& checker() { return checker_; }

 private:
  /// What the run has yet to achieve. Empty once the run is finished, saved, repaired and told to every client.
  std::string outstanding();
  bool is_halted_for_memory();
  /// Whether the run has halted in one of the cases in which only an operator can do without a store.
  bool is_halted_for_lost_stores();
  bool needs_operators_word();

  Plan plan_;
  World world_;
  Cluster cluster_;
  Checker checker_;
  FaultInjector injector_;
  std::deque<Client> clients_;
  std::map<std::string_view, u64> events_;
};

}  // namespace tickgrid::sim
