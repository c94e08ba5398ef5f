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

void share_headroom(std::span<const RangeLoad> load, double share, std::span<WorkerCapacity> workers) {
  u64 heaviest = 0;
  for (const RangeLoad& piece : load)
    heaviest = std::max(heaviest, piece.bytes / std::max<u64>(piece.range.width(), 1));
  for (WorkerCapacity& worker : workers) {
    // Twice, since the worker has other tiles too, and the planner fills nobody to the brim.
    const u64 least = std::min(worker.capacity_bytes, 2 * heaviest);
    worker.capacity_bytes = std::max(least, static_cast<u64>(share * static_cast<double>(worker.capacity_bytes)));
  }
}

}  // namespace tickgrid::partition
