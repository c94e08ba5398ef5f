#include "base/bytes.hpp"

#include <gtest/gtest.h>

namespace tickgrid {
namespace {

TEST(Buffer, KeepsItsContentsAsItGrowsIntoHugePages) {
  constexpr u64 kValues = kHugePageBytes / 2;
  Buffer buffer;
  for (u64 value = 0; value < kValues; ++value) buffer.append_value(value);
  const Bytes tail = buffer.share().slice(8 * (kValues - 1), 8);
  EXPECT_TRUE(buffer.empty());
  EXPECT_EQ(read_value<u64>(tail.data()), kValues - 1);
}

TEST(Bytes, ASliceCannotReachOutside) { EXPECT_THROW(Bytes::copy_of("abc").slice(2, 2), Violation); }

}  // namespace
}  // namespace tickgrid
