#pragma once

#include <atomic>
#include <mutex>

#include "base/bytes.hpp"

namespace tickgrid::grid {

/// Packs buffers into huge pages, if they are kept for seconds and then dropped oldest first. The heap would return
/// their memory to the system and fault it in again, 4 KiB at a time, whereas whole pages are warmed and reused (see
/// base/pages.hpp). A page lasts as long as any buffer in it. Any number of threads may use it at once.
class PagePacker {
 public:
  /// A copy, or the very same bytes if they are so many that they could waste much of a page.
  Bytes pack(Bytes bytes);
  /// Of the pages that are in use.
  u64 bytes() const { return *held_bytes_; }

 private:
  std::shared_ptr<Buffer> take_page() const;

  const std::shared_ptr<std::atomic<u64>> held_bytes_ = std::make_shared<std::atomic<u64>>(0);
  std::mutex mutex_;
  std::shared_ptr<Buffer> page_;
};

}  // namespace tickgrid::grid
