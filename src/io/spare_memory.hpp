#pragma once

#include "base/basics.hpp"

namespace tickgrid {

/// Freed memory is kept for reuse in two pools, the heap and the spare pages, neither of which can serve the other.
/// This keeps them from taking a process past its limit.
class SpareMemory {
 public:
  explicit SpareMemory(u64 limit_bytes);

  /// Returns both to the system if the limit is near. Cheap enough to call every millisecond.
  void shed();
  /// As warm_pages(), unless the limit is near.
  bool warm(u64 total_bytes) const;

 private:
  u64 high_bytes_;
  /// The least resident size since the pools were last emptied.
  u64 floor_bytes_ = 0;
};

}  // namespace tickgrid
