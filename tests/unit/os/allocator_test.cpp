#include <gtest/gtest.h>

#include "base/bytes.hpp"
#include "os/process.hpp"

namespace tickgrid::os {
namespace {

TEST(Allocator, KeepsFreedMemoryOnlyForAsLongAsItIsAllowedTo) {
#ifdef TICKGRID_SANITIZED
  GTEST_SKIP() << "a sanitizer has its own allocator";
#endif
  tune_allocator();
  const auto resident_after_a_tick = [](u64 allowed_bytes) {
    allow_free_heap(allowed_bytes);
    {
      std::vector<Buffer> buffers(100);
      for (Buffer& buffer : buffers) std::memset(buffer.extend(MiB), 1, MiB);
    }
    release_idle_memory();
    return resident_bytes();
  };
  const u64 generous = resident_after_a_tick(256 * MiB);
  EXPECT_GT(generous, resident_after_a_tick(0) + 80 * MiB);
}

}  // namespace
}  // namespace tickgrid::os
