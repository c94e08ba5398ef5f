#include "partition/surges.hpp"

#include <gtest/gtest.h>

namespace tickgrid::partition {
namespace {

constexpr Load kTile{20'000, 1000};

/// The surges among 100 workers' tiles, if every `step`th one from key 0 on has come to have these loads.
std::vector<GrowingPatch> surges_if(const std::vector<Load>& tiles, TileKey step = 1) {
  SurgeFinder finder(kTile * 50'000, 100, 4);
  for (TileKey i = 0; i < tiles.size(); ++i) finder.compare({i * step, i * step + 1}, kTile, tiles[i], 4);
  return finder.confirmed();
}

TEST(Surges, AreTilesThatHaveBecomeVeryCostlyTogether) {
  const std::vector<GrowingPatch> surges = surges_if(std::vector(5, Load{1e6, 1000}));
  ASSERT_EQ(surges.size(), 5u);
  EXPECT_NEAR(surges[0].trend.work_ns, (1e6 - kTile.work_ns) / 4, 1);
}

TEST(Surges, AreNotPreemptions) {
  EXPECT_TRUE(surges_if({{30e6, 1000}, {30e6, 1000}}).empty());
  EXPECT_TRUE(surges_if(std::vector(20, Load{8e6, 1000}), 300).empty());
  EXPECT_TRUE(surges_if({{0.2e6, 1000}, {30e6, 1000}, {0.3e6, 1000}}).empty());
}

TEST(Surges, AreNotTheFirstStepsOfNewTiles) { EXPECT_TRUE(surges_if(std::vector(20, Load{1e6, 2000})).empty()); }

}  // namespace
}  // namespace tickgrid::partition
