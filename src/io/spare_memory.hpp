#pragma once

#include <atomic>
#include <mutex>

#include "base/basics.hpp"

namespace tickgrid {

/// Freed memory is kept for reuse in two pools, the heap and the spare pages, neither of which can serve the other.
/// This keeps them from taking a process past its limit.
class SpareMemory {
 public:
  SpareMemory(u64 limit_bytes, u32 threads);

  /// Returns both to the system if the limit is near. Any thread may call it as often as it likes: it looks
  /// once a millisecond.
  void shed();
  /// As warm_pages(), unless the limit is near.
  bool warm(u64 total_bytes) const;

 private:
  const u64 high_bytes_;
  std::atomic<Instant> next_look_ = Instant::min();
  std::mutex mutex_;
  /// The least resident size since the pools were last emptied.
  u64 floor_bytes_ = 0;
};

}  // namespace tickgrid
