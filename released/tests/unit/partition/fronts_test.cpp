#include "partition/fronts.hpp"

#include <gtest/gtest.h>

#include <map>

namespace tickgrid::partition {
namespace {

constexpr double kTileBytes = 1000;
constexpr u32 kMiddle = 1 << 20;

TileKey tile_at(int x, int y) { return grid::key_of({kMiddle + x * kTileSide, kMiddle + y * kTileSide}); }

// A strip 64 tiles long, whose right edge advances by half a tile in each tick towards a coarse seam of the curve.
TEST(Fronts, GrowthIsExpectedInTheEmptyTilesJustAheadEvenIfTheyAreFarAlongTheCurve) {
  std::map<TileKey, Estimate> tiles;
  for (int y = 0; y < 64; ++y) {
    for (int x = -32; x < 0; ++x)
      tiles[tile_at(x, y)] = {{100, kTileBytes}, x == -1 ? Load{50, kTileBytes / 2} : Load{}};
  }
  LoadMap map;
  for (const auto& [key, estimate] : tiles) map.append({key, key + 1}, estimate);

  const LoadMap expected = map + advance_fronts(map, 12, 0.2);
  EXPECT_NEAR(expected.total().trend.bytes, map.total().trend.bytes, 1);
  EXPECT_NEAR(expected.total().trend.work_ns, map.total().trend.work_ns, 1);
  for (int x = -4; x < 10; ++x) {
    const TileKey key = tile_at(x, 32);
    EXPECT_NEAR(12 * expected.in({key, key + 1}).trend.bytes, x >= 0 && x < 6 ? kTileBytes : 0, 1) << x;
  }

  const LoadMap wary = map + advance_fronts(map, 12, 0.2, 1);
  const TileKey beyond = tile_at(10, 32);
  EXPECT_GT(wary.in({beyond, beyond + 1}).trend.work_ns, 0);
  EXPECT_NEAR(wary.total().trend.bytes, map.total().trend.bytes, 1);
  EXPECT_LE(12 * (wary.total() - map.total()).trend.work_ns, 0.1 * map.total().level.work_ns);
}

}  // namespace
}  // namespace tickgrid::partition
