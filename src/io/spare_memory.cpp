#include "io/spare_memory.hpp"

#include <malloc.h>

#include <algorithm>

#include "base/pages.hpp"
#include "io/process.hpp"

namespace tickgrid {
namespace {

constexpr auto kLookEvery = std::chrono::milliseconds(1);
/// About what a worker may take between two looks, besides what each of its threads may.
constexpr u64 kLeastMarginBytes = 14 * MiB;
constexpr u64 kMarginBytesPerThread = 4 * MiB;
constexpr u64 kStepBytes = 3 * MiB;

}  // namespace

SpareMemory::SpareMemory(u64 limit_bytes, u32 threads)
    : high_bytes_(limit_bytes - std::min(limit_bytes / 2, std::max(kLeastMarginBytes + threads * kMarginBytesPerThread,
                                                                   limit_bytes / 32))) {}

void SpareMemory::shed() {
  const Instant now = std::chrono::steady_clock::now();
  if (now < next_look_.load()) return;
  // Others wait while one thread frees memory, or they would take more meanwhile.
  const std::lock_guard lock(mutex_);
  if (now < next_look_.load()) return;
  next_look_ = now + kLookEvery;
  const u64 resident = resident_bytes();
  floor_bytes_ = std::min(floor_bytes_, resident);
  if (resident < std::max(high_bytes_, floor_bytes_ + kStepBytes)) return;
  release_spare_pages();
  ::malloc_trim(0);
  floor_bytes_ = resident_bytes();
}

bool SpareMemory::warm(u64 total_bytes) const {
  return resident_bytes() + 2 * kStepBytes < high_bytes_ && warm_pages(total_bytes);
}

}  // namespace tickgrid
