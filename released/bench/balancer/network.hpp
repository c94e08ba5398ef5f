// Simulated links, from which the leader's own LinkBudgets learns how much each worker may ship.
#pragma once

#include <deque>

#include "processor.hpp"
#include "protocol/coordinator/balance/link_budgets.hpp"
#include "trial.hpp"

namespace tickgrid::balancing {

/// The tiles that one worker sends another in one tick.
struct Shipment {
  ShardId source{};
  ShardId target{};
  double bytes = 0;
  double work_ns = 0;  ///< the source steps them before it sends them
};

class Network {
 public:
  explicit Network(const Conditions& conditions) : conditions_(conditions), dice_(conditions.seed) {}

  /// Carries a tick's shipments, and returns how long the slowest took. `busy_ms` is each worker's working time, by id.
  double carry(Tick tick, std::span<const Shipment> shipments, std::span<const double> busy_ms);
  const protocol::LinkBudgets& budgets() const { return budgets_; }

 private:
  const Conditions& conditions_;
  Dice dice_;
  protocol::LinkBudgets budgets_;
  std::deque<std::vector<protocol::WorkerTick>>
      unheard_;  ///< reports that have yet to reach the tick that is being planned
};

}  // namespace tickgrid::balancing
