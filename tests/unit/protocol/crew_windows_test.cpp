#include "protocol/coordinator/recovery/crew_windows.hpp"

#include <gmock/gmock.h>

#include <set>

namespace tickgrid::protocol {
namespace {

constexpr grid::TileKey kChunkKeys = 10'000;

struct Shares {
  std::vector<double> keys;
  /// How many chunks the members fetch in all.
  std::size_t fetches = 0;
};

Shares share_even_load(const std::vector<double>& strengths, std::size_t chunk_count) {
  std::vector<grid::Range> chunks;
  std::vector<partition::RangeLoad> pieces;
  for (grid::TileKey from = 0; chunks.size() < chunk_count; from += kChunkKeys)
    pieces.push_back({chunks.emplace_back(grid::Range{from, from + kChunkKeys}), 1'000'000, 4 * MiB});
  const std::vector<grid::TileKey> windows = cut_windows(strengths, pieces, chunks);
  EXPECT_TRUE(std::ranges::is_sorted(windows));

  Shares shares{std::vector<double>(strengths.size())};
  std::set<std::pair<std::size_t, std::size_t>> fetched;
  for (grid::TileKey key = 0; key < chunks.back().end; ++key) {
    const std::size_t member = (std::ranges::upper_bound(windows, key) - windows.begin() - 1) % strengths.size();
    ++shares.keys[member];
    fetched.emplace(member, key / kChunkKeys);
  }
  shares.fetches = fetched.size();
  return shares;
}

TEST(CrewWindows, ShareTheLoadEvenlyHoweverManyChunksItHas) {
  for (const std::size_t chunks : {1, 3, 9, 23, 37, 100}) {
    SCOPED_TRACE(chunks);
    const double even = double(chunks * kChunkKeys) / 8;
    EXPECT_THAT(share_even_load(std::vector(8, 3.0), chunks).keys, testing::Each(testing::DoubleNear(even, even / 50)));
  }
}

TEST(CrewWindows, GiveAStrongerMemberMore) {
  const Shares shares = share_even_load({1, 3}, 20);
  EXPECT_NEAR(shares.keys[1] / shares.keys[0], 3, 0.05);
}

TEST(CrewWindows, HaveFewChunksFetchedTwice) {
  EXPECT_LE(share_even_load(std::vector(8, 3.0), 37).fetches, 37 + 8);
  EXPECT_LE(share_even_load(std::vector(16, 8.0), 100).fetches, 100 + 16);
  EXPECT_LE(share_even_load(std::vector(16, 1.0), 11).fetches, 11 + 16);
}

TEST(CrewWindows, GiveNoMemberMoreBytesThanItHasRoomFor) {
  // All the work lies in the first tenth of the bytes.
  const std::vector<partition::RangeLoad> pieces{{{0, 1000}, 1'000'000, MiB}, {{1000, 10'000}, 0, 9 * MiB}};
  const std::vector strengths{1.0, 1.0};
  const auto share_of_second = [&](const std::vector<double>& most_shares) {
    const std::vector<grid::TileKey> windows = cut_windows_to_fit(strengths, most_shares, pieces, {});
    double keys = 0;
    for (grid::TileKey key = 0; key < 10'000; ++key)
      keys += (std::ranges::upper_bound(windows, key) - windows.begin() - 1) % 2;
    return keys / 10'000;
  };
  EXPECT_GT(share_of_second({1, 1}), 0.5);
  EXPECT_LT(share_of_second({1, 0.2}), 0.2);
}

TEST(CrewWindows, LeaveAllKeysToTheFirstMemberIfNoLoadIsKnown) {
  EXPECT_THAT(cut_windows(std::vector(4, 1.0), {}, {}), testing::ElementsAre(0));
}

}  // namespace
}  // namespace tickgrid::protocol
