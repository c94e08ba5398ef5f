#include "base/pages.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <fstream>

#include "base/bytes.hpp"
#include "base/hash.hpp"

namespace tickgrid {
namespace {

class Pages : public testing::Test {
  void SetUp() override { release_spare_pages(); }
};

TEST_F(Pages, AreReusedForAnotherSizeAndReleasedOnlyOnceIdle) {
  const auto first = take_pages(6 * MiB);
  std::ranges::fill(first, std::byte{7});
  give_back_pages(first);
  release_idle_pages();
  EXPECT_EQ(spare_page_bytes(), 6 * MiB);

  const auto second = take_pages(4 * MiB);
  EXPECT_EQ(std::ranges::count(second, std::byte{7}), 4 * MiB);
  give_back_pages(second);
  release_idle_pages();
  EXPECT_EQ(spare_page_bytes(), 4 * MiB);
  release_idle_pages();
  EXPECT_EQ(spare_page_bytes(), 0);
}

TEST_F(Pages, GoBackLittleByLittleIfManyAreIdle) {
  give_back_pages(take_pages(1024 * MiB));
  release_idle_pages();
  release_idle_pages();
  EXPECT_EQ(spare_page_bytes(), 896 * MiB);
  for (int period = 0; period < 7; ++period) release_idle_pages();
  EXPECT_EQ(spare_page_bytes(), 0);
}

TEST_F(Pages, StayThoughIdleForAsLongAsTheyAreExpectedToBeNeeded) {
  give_back_pages(take_pages(20 * MiB));
  for (int period = 0; period < 3; ++period) {
    keep_pages(11 * MiB);
    release_idle_pages();
  }
  EXPECT_EQ(spare_page_bytes(), 12 * MiB);
  release_idle_pages();
  EXPECT_EQ(spare_page_bytes(), 0);
}

TEST_F(Pages, AreNeverSharedAndDoNotPileUp) {
  constexpr u8 kAlive = 4;
  std::deque<std::span<std::byte>> alive;
  for (u8 i = 0; i < 100 + kAlive; ++i) {
    if (i >= kAlive) {
      const auto oldest = alive.front();
      for (std::size_t at = 0; at < oldest.size(); at += 4 * KiB) ASSERT_EQ(oldest[at], std::byte(i - kAlive));
      give_back_pages(oldest);
      alive.pop_front();
    }
    if (i >= 100) continue;
    const auto pages = alive.emplace_back(take_pages(2 * MiB + hash_pair(i, 0) % (4 * MiB)));
    ASSERT_EQ(reinterpret_cast<std::uintptr_t>(pages.data()) % kHugePageBytes, 0);
    std::ranges::fill(pages, std::byte{i});
  }
  EXPECT_LE(spare_page_bytes(), kAlive * 6 * MiB);
}

TEST_F(Pages, DoNotEachTakeOneOfTheFewMappingsThatAProcessMayHave) {
  const auto mappings = [] {
    std::ifstream maps("/proc/self/maps");
    return std::count(std::istreambuf_iterator<char>(maps), {}, '\n');
  };
  const auto before = mappings();
  std::vector<std::span<std::byte>> untouched(2000);
  std::ranges::generate(untouched, [] { return take_pages(kHugePageBytes); });
  EXPECT_LT(mappings() - before, 200);
  std::ranges::for_each(untouched, give_back_pages);
  release_spare_pages();
  EXPECT_EQ(spare_page_bytes(), 0);
}

}  // namespace
}  // namespace tickgrid
