#include "partition/memory_fit.hpp"

#include <algorithm>
#include <cmath>

namespace tickgrid::partition {

MemoryFit::MemoryFit(double grid_bytes, std::span<const WorkerCapacity> workers) : grid_bytes_(grid_bytes) {
  for (const WorkerCapacity& worker : workers) {
    if (worker.leaving) continue;
    room_bytes_ += kMostFill * static_cast<double>(worker.capacity_bytes);
    workers_ += 1;
  }
}

u64 MemoryFit::free_bytes() const { return static_cast<u64>(std::clamp(room_bytes_ - grid_bytes_, 0.0, 1e18)); }

u32 MemoryFit::workers_needed(double target_fullness) const {
  if (fits()) return 0;
  return static_cast<u32>(std::clamp(std::ceil(workers_ * fullness() / target_fullness), workers_ + 1, 1e9));
}

}  // namespace tickgrid::partition
