#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/basics.hpp"

namespace tickgrid::runtime {

/// Looks after a worker's unused memory. Freed memory is kept for reuse in two pools, the heap and the spare pages, and
/// neither can serve the other, so together they could take the process past its limit. And a virtual machine can take
/// many milliseconds over the first touch of a page, so a thread of low priority touches pages before any tick needs
/// them.
class SpareMemory {
 public:
  SpareMemory(u64 limit_bytes, u32 threads, std::function<u64()> resident_bytes);
  ~SpareMemory();

  /// Returns both pools to the system if the limit is near. Any thread may call it as often as it likes: it looks
  /// once a millisecond near the limit, and further from it only before the process could have got there.
  void shed();
  /// Prefaults spare pages in the background until they and the pages in use add up to this much, unless the limit is
  /// near. So many do not count as idle.
  void expect(u64 total_bytes);

 private:
  void keep_warming();

  const u64 margin_bytes_;
  const u64 high_bytes_;
  const std::function<u64()> resident_bytes_;
  std::atomic<Instant> next_look_ = Instant::min();
  std::mutex mutex_;
  /// The least resident size since the pools were last emptied.
  u64 floor_bytes_ = 0;

  std::atomic<u64> expected_bytes_ = 0;
  std::mutex warming_mutex_;
  std::condition_variable warming_changed_;
  bool warming_wanted_ = false;
  bool stopping_ = false;
  std::thread warming_thread_;
};

}  // namespace tickgrid::runtime
