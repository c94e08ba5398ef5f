// The one place that says whether a grid fits in the workers' memory. Sealing, recovery and the vetting of live inputs
// all ask here, so that none of them lets through what another would halt for. Their own margins, which
// are values of fullness(), are in protocol/memory/margins.hpp.
#pragma once

#include "partition/forecast/load.hpp"

namespace tickgrid::partition {

/// The share of their memory that the workers may fill, all together. A table is never perfectly even.
inline constexpr double kMostFill = 0.95;

/// Compares a grid's bytes, as RangeLoad counts them, with the capacity of the workers that are not leaving.
class MemoryFit {
 public:
  MemoryFit(double grid_bytes, std::span<const WorkerCapacity> workers);

  /// The grid's share of the most that the workers may hold.
  double fullness() const { return grid_bytes_ / room_bytes_; }
  /// Even an empty grid needs a worker to own it.
  bool fits(double most_fullness = 1) const { return workers_ > 0 && fullness() <= most_fullness; }
  /// By how much the grid could grow and still fit.
  u64 free_bytes() const;
  /// 0 if the grid fits. Otherwise, how many workers like these it takes in all to bring the fullness down to the
  /// target.
  u32 workers_needed(double target_fullness) const;

 private:
  double grid_bytes_;
  /// Never quite 0, so that the fullness is always a number.
  double room_bytes_ = 1e-9;
  double workers_ = 0;
};

/// A cut for even work fills some workers nearly to their capacity while others have room. For a load that is only
/// roughly known, this scales all the capacities by `share`, so that every worker keeps a similar part free. A tile
/// cannot be divided, so none is lowered so far that the worker could no longer be given the heaviest.
void share_headroom(std::span<const RangeLoad> load, double share, std::span<WorkerCapacity> workers);

}  // namespace tickgrid::partition
