#include "grid/messages/page_packer.hpp"

#include <gtest/gtest.h>

#include <deque>

namespace tickgrid::grid {
namespace {

std::string text_of(std::size_t n) { return std::string(n * 7919 % 250'000, char(n)); }

TEST(PagePacker, KeepsEachBufferAndFreesThePagesOfThoseThatAreDropped) {
  PagePacker packer;
  std::deque<Bytes> kept;
  u64 kept_bytes = 0;
  for (std::size_t n = 0; n < 400; ++n) {
    kept_bytes += kept.emplace_back(packer.pack(Bytes::copy_of(text_of(n)))).size();
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(kept.back().data()) % 16, 0);
    if (n < 100) continue;
    ASSERT_TRUE(kept.front().text() == text_of(n - 100));
    kept_bytes -= kept.front().size();
    kept.pop_front();
    EXPECT_GE(packer.bytes(), kept_bytes);
    EXPECT_LE(packer.bytes(), kept_bytes * 7 / 6 + 2 * kHugePageBytes);
  }
}

TEST(PagePacker, LeavesALargeBufferWhereItIs) {
  const Bytes large = Bytes::copy_of(std::string(MiB, 'x'));
  EXPECT_EQ(PagePacker().pack(large).data(), large.data());
}

}  // namespace
}  // namespace tickgrid::grid
