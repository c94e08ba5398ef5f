// The one place that says whether a grid fits in the workers' memory. Sealing, recovery and the vetting of live inputs
// all ask here, so that none of them lets through what another would halt for.
#pragma once

#include "partition/load.hpp"

namespace tickgrid {

/// The share of their memory that the workers may fill, all together. A table is never perfectly even.
inline constexpr double kMostFill = 0.95;

/// Compares a grid's bytes, as RangeLoad counts them, with the capacity of the workers that are not leaving.
class MemoryFit {
 public:
  static constexpr double kCrowded = 0.5;

  MemoryFit(double grid_bytes, std::span<const WorkerCapacity> workers);

  /// The grid's share of the most that the workers may hold.
  double fullness() const { return grid_bytes_ / room_bytes_; }
  /// Even an empty grid needs a worker to own it.
  bool fits() const { return workers_ > 0 && fullness() <= 1; }
  /// Whether the grid takes so much of the memory that no other worker should be left out.
  bool is_crowded() const { return fullness() > kCrowded; }
  /// By how much the grid could grow and still fit.
  u64 free_bytes() const;
  /// 0 if the grid fits. Otherwise, how many workers like these it takes in all to bring the fullness down to the
  /// target. By default that is a tenth more than the least, so that the run does not halt again at once.
  u32 workers_needed(double target_fullness = 1 / 1.1) const;

 private:
  double grid_bytes_;
  /// Never quite 0, so that the fullness is always a number.
  double room_bytes_ = 1e-9;
  double workers_ = 0;
};

}  // namespace tickgrid
