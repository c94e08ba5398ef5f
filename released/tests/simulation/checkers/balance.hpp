#pragma once

#include "cluster.hpp"

namespace tickgrid::sim {

/// No worker's load runs away from the others'. Once a run has settled, no worker has more than 2.5 times the median's
/// work for ten ticks in a row. Work is computed from a worker's cells and from the true speed of its threads, so the
/// verdict does not rest on the product's own timing. Short steps are not judged, since they make no tick late, and nor
/// is a worker with only a few tiles, since a tile cannot be divided.
class BalanceChecker {
 public:
  explicit BalanceChecker(Cluster& cluster) : cluster_(cluster) {}

  void see(const Published& published);

 private:
  Cluster& cluster_;
  /// For each worker that was overloaded in the last tick, the tick since which it has been.
  std::map<WorkerId, Tick> overloaded_since_;
};

}  // namespace tickgrid::sim
