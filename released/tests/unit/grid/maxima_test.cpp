#include "grid/maxima.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace tickgrid::grid {
namespace {

/// The maximum of one patch, in which two cells are active so far apart.
float maximum_of(float first, float second, u32 distance) {
  Schema schema;
  schema.fields.push_back({.name = "value", .number = Number::floating, .value_bytes = sizeof(float)});
  schema.cells_bytes = sizeof(Plane<float>);
  Tiles tiles{schema, 1};
  for (const auto& [x, value] : {std::pair(0U, first), std::pair(distance, second)}) {
    const TileKey key = key_of({x, 0});
    Tiles::Writer& writer = tiles.writer(0);
    Tiles::Block* block = tiles.find(block_of(key));
    TileRecord* known = block != nullptr ? block->tiles[key % kBlockTiles] : nullptr;
    TileRecord& tile = known != nullptr ? *known : writer.make(key);
    tile.active[0] |= u64{1} << x % kTileSide;
    std::memcpy(tile.cells() + x % kTileSide * sizeof value, &value, sizeof value);
    writer.check_in(tile, block);
    tiles.commit();
  }
  const Window window{{0, 0, 1024, 1024}, 1024, Reduce::max};
  const Bytes captured = capture(tiles, schema, window);
  return read_value<float>(join_rows({&captured, 1}, schema, window).data() + sizeof(Point));
}

TEST(Maxima, AreAlwaysTheValueOfSomeCell) {
  for (const u32 distance : {1, kTileSide, kBlockSide}) {
    EXPECT_TRUE(std::isnan(maximum_of(NAN, NAN, distance)));
    EXPECT_EQ(maximum_of(-INFINITY, -INFINITY, distance), -INFINITY);
    for (const float number : {-INFINITY, -1.5F, INFINITY}) {
      EXPECT_EQ(maximum_of(NAN, number, distance), number);
      EXPECT_EQ(maximum_of(number, NAN, distance), number);
    }
  }
}

TEST(Maxima, OfZerosDoNotDependOnWhichPartCameFirst) {
  for (const u32 distance : {kTileSide, kBlockSide}) {
    EXPECT_FALSE(std::signbit(maximum_of(0.0F, -0.0F, distance)));
    EXPECT_FALSE(std::signbit(maximum_of(-0.0F, 0.0F, distance)));
    EXPECT_TRUE(std::signbit(maximum_of(-0.0F, -0.0F, distance)));
  }
}

}  // namespace
}  // namespace tickgrid::grid
