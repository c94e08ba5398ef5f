#pragma once

#include <mutex>

#include "grid/messages/router.hpp"

namespace tickgrid::grid {

/// Memory for sent buffers that are kept for many ticks, and dropped in about the order in which they were made. The
/// heap would take a page fault for each 4 KiB of them, and return them to the system after each save. These are huge
/// pages, which can be warmed beforehand and are used again. See journal/payloads-off-the-loop.md.
class SendArena {
 public:
  /// What it may hold beyond the `held_bytes` of the buffers: the rest of the newest page, and of the oldest.
  static constexpr u64 kMostUncountedBytes = 2 * kHugePageBytes;

  /// Moves the batches here, unless they are very large. Any number of threads may call it at once.
  void keep(SendBuffer& buffer);

 private:
  std::mutex mutex_;
  std::shared_ptr<Buffer> page_;
};

}  // namespace tickgrid::grid
