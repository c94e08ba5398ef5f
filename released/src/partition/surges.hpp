// Tells a costly place that is spreading from noise in the measured costs. See journal/surges.md.
#pragma once

#include "partition/load_map.hpp"

namespace tickgrid::partition {

/// A surge is a patch of existing tiles that have just become very costly. This finds those of one sample.
class SurgeFinder {
 public:
  /// `total` is the load of the whole grid, and `contrast` is Tuning::surge_contrast.
  SurgeFinder(Load total, std::size_t workers, double contrast);

  /// Takes each piece of the sample, in ascending order, with the load that its keys had `ticks` before.
  void compare(Range range, Load before, Load now, double ticks);
  /// The surges, in ascending order. Each has its rise in one tick, and the cost of one of its tiles.
  std::vector<GrowingPatch> confirmed() const;

 private:
  double least_ns_per_byte_;
  double least_trend_ns_;
  std::vector<GrowingPatch> risen_;
};

}  // namespace tickgrid::partition
