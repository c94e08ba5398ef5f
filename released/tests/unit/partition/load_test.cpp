#include "partition/load.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "arbitrary.hpp"
#include "partition/load_map.hpp"

namespace tickgrid::partition {
namespace {

RC_GTEST_PROP(Summary, AddsUpAndKeepsToItsRangesAndItsLimit, ()) {
  const Table table = any_table(2, 12);
  const Ranges ranges = table.ranges_of(ShardId{0});
  std::vector<RangeLoad> tiles;
  for (const TileKey key : any_keys(400)) {
    if (grid::contains(ranges, key)) tiles.push_back({{key, key + 1}, any_magnitude(20), any_magnitude(20)});
  }
  const std::size_t limit = any_up_to(40);
  const std::vector<RangeLoad> summary = summarise(tiles, ranges, limit);
  RC_ASSERT(summary.size() <= limit + ranges.size());

  auto tile = tiles.begin();
  for (const RangeLoad& piece : summary) {
    RC_ASSERT(table.row_at(piece.range.from) == table.row_at(piece.range.end - 1));
    RC_ASSERT(tile->range.from == piece.range.from);
    RangeLoad sum;
    for (; tile != tiles.end() && tile->range.from < piece.range.end; ++tile) {
      sum = {tile->range, sum.cost_ns + tile->cost_ns, sum.bytes + tile->bytes};
    }
    RC_ASSERT(sum.range.end == piece.range.end && sum.cost_ns == piece.cost_ns && sum.bytes == piece.bytes);
  }
  RC_ASSERT(tile == tiles.end());
}

TEST(Summary, SinglesOutACostlyTile) {
  std::vector<RangeLoad> tiles;
  for (TileKey key = 0; key < 5000; ++key) tiles.push_back({{key, key + 1}, key == 1234 ? 1000u : 1u, 100});
  const std::vector<RangeLoad> summary = summarise(tiles, std::array{grid::kAllKeys}, kProfilePieces);
  EXPECT_EQ(std::ranges::count(summary, Range{1234, 1235}, &RangeLoad::range), 1);
}

RC_GTEST_PROP(Profile, AddsUpAndHidesNoLump, ()) {
  std::vector<RangeLoad> tiles;
  for (const TileKey key : any_keys(400)) tiles.push_back({{key, key + 1}, any_magnitude(20), any_magnitude(20)});
  const std::vector<RangeLoad> profile = profile_of(tiles, std::array{grid::kAllKeys});
  RC_ASSERT(total_of(profile).bytes == total_of(tiles).bytes && total_of(profile).cost_ns == total_of(tiles).cost_ns);
  const LoadMap map(profile);
  double bytes = 0;
  for (const RangeLoad& tile : tiles) {
    bytes += double(tile.bytes);
    RC_ASSERT(bytes <= map.in({0, tile.range.end}).level.bytes + kMostHiddenBytes + 1);
  }
}

RC_GTEST_PROP(CoarsestSeam, HasTheMostTrailingZeros, ()) {
  const TileKey least = any_magnitude(49);
  const TileKey most = least + any_up_to(300);
  const TileKey seam = coarsest_seam(least, most);
  RC_ASSERT(least <= seam && seam <= most);
  for (TileKey key = least; key <= most; ++key) RC_ASSERT(std::countr_zero(key) <= std::countr_zero(seam));
}

TEST(Confine, KeepsAllOfAPieceInTheKeysThatAreLeftToIt) {
  const std::vector<RangeLoad> parts = confine(std::vector<RangeLoad>{{{0, 64}, 0, 300}}, Ranges{{8, 16}, {48, 100}});
  ASSERT_EQ(parts.size(), 2);
  EXPECT_TRUE(parts[0].range == (Range{8, 16}) && parts[0].bytes == 100);
  EXPECT_TRUE(parts[1].range == (Range{48, 64}) && parts[1].bytes == 200);
}

}  // namespace
}  // namespace tickgrid::partition
