#include "io/spare_memory.hpp"

#include <malloc.h>

#include <algorithm>

#include "base/pages.hpp"
#include "io/process.hpp"

namespace tickgrid {
namespace {

/// About what a worker may take between two calls.
constexpr u64 kLeastMarginBytes = 18 * MiB;
constexpr u64 kStepBytes = 3 * MiB;

}  // namespace

SpareMemory::SpareMemory(u64 limit_bytes)
    : high_bytes_(limit_bytes - std::min(limit_bytes / 2, std::max(kLeastMarginBytes, limit_bytes / 32))) {}

void SpareMemory::shed() {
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
