#include "grid/messages/compressed.hpp"

#include <gtest/gtest.h>

#include "base/hash.hpp"
#include "base/pages.hpp"
#include "grid/messages/sparse.hpp"

namespace tickgrid::grid {
namespace {

/// Words that are each one of so many.
Bytes words(std::size_t count, u64 choices) {
  Buffer buffer;
  for (u64 n = 0; n < count; ++n) buffer.append_value(hash_pair(hash_pair(n, 1) % choices, 2));
  return buffer.share();
}

TEST(Compressed, ShrinksBytesThatHaveNoZerosAndRestoresThem) {
  for (const std::size_t count : {200, 30'000, 600'000}) {
    const Bytes plain = words(count, 4);
    const Bytes compressed = compress(plain);
    EXPECT_LT(compressed.size(), plain.size() / 2);
    EXPECT_EQ(make_dense(compressed).text(), plain.text());
  }
}

TEST(Compressed, ALargeChunkLeavesItsPagesForTheNextCheckpoint) {
  constexpr std::size_t kChunkWords = (4 * MiB - 20 * KiB) / sizeof(u64);
  for (const auto& [noise_words, pages] : {std::pair{kChunkWords * 3 / 4, 2}, {kChunkWords * 3 / 8, 1}, {1000, 0}}) {
    Buffer buffer;
    buffer.append(words(noise_words, UINT64_MAX).span());
    buffer.append(words(kChunkWords - noise_words, 1).span());
    const Bytes plain = buffer.share();
    Bytes compressed = compress(plain);
    ASSERT_LT(compressed.size(), plain.size());
    EXPECT_TRUE(make_dense(compressed).text() == plain.text());
    release_spare_pages();
    compressed = {};
    EXPECT_EQ(spare_page_bytes(), pages * kHugePageBytes);
  }
}

TEST(Compressed, LeavesNoiseAlone) {
  for (const std::size_t count : {0, 1, 2, 200, 600'000}) {
    const Bytes plain = words(count, UINT64_MAX);
    EXPECT_EQ(compress(plain).data(), plain.data());
  }
}

TEST(Compressed, RefusesBytesThatAreCutShortOrClaimAnotherSize) {
  const Bytes plain = words(1000, 4);
  const Bytes compressed = compress(plain);
  for (std::size_t size = 16; size < compressed.size(); ++size)
    EXPECT_THROW(make_dense(compressed.slice(0, size)), Violation);
  for (const u64 claimed : {u64{0}, plain.size() - 1, plain.size() + 1, u64{1} << 30, UINT64_MAX}) {
    Buffer damaged;
    damaged.append(compressed.span());
    std::memcpy(damaged.data() + 8, &claimed, sizeof claimed);
    EXPECT_THROW(make_dense(damaged.share()), Violation);
  }
}

}  // namespace
}  // namespace tickgrid::grid
