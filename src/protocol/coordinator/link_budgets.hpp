#pragma once

#include <map>

#include "protocol/machine.hpp"

namespace tickgrid {

/// How many bytes of tiles each worker's link carries between two ticks without making one late. Nobody says how fast a
/// link is, so each budget starts small, grows while shipments arrive in good time, and shrinks when they do not.
class LinkBudgets {
 public:
  /// `allowed` is how long a tick's shipments may take.
  void observe(std::span<const WorkerTick> workers, Duration allowed);
  u64 of(WorkerId worker) const;

 private:
  std::map<WorkerId, u64> measured_;
  /// For workers that have shipped little so far: their links are probably like the others'.
  u64 typical_bytes_ = 256 * KiB;
};

}  // namespace tickgrid
