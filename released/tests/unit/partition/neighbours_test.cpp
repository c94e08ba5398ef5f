#include "partition/neighbours.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "arbitrary.hpp"

namespace tickgrid::partition {
namespace {

constexpr u32 kWorkers = 12;

bool hears(const Table& table, u32 worker, u32 other, u32 reach) {
  const auto neighbours = owners_within_reach(table, table.ranges_of(ShardId{worker}), reach);
  return std::ranges::binary_search(neighbours, ShardId{other});
}

std::vector<ShardId> owners_tile_by_tile(const Table& table, const std::vector<grid::Box>& boxes) {
  std::set<ShardId> owners;
  for (const grid::Box& box : boxes) {
    const i64 x_end = std::min(box.x + box.width, kMapSide);
    const i64 y_end = std::min(box.y + box.height, kMapSide);
    for (i64 y = std::max<i64>(box.y, 0); y < y_end; y += kTileSide - y % kTileSide) {
      for (i64 x = std::max<i64>(box.x, 0); x < x_end; x += kTileSide - x % kTileSide) {
        owners.insert(table.owner_of(grid::key_of({static_cast<u32>(x), static_cast<u32>(y)})));
      }
    }
  }
  return {owners.begin(), owners.end()};
}

/// 32 x 32 tiles, in a corner of the map or by its central seam.
Range any_district() {
  const TileKey from =
      *rc::gen::element<TileKey>(0, grid::kEndKey / 4 - 1024, grid::kEndKey / 4 * 3, grid::kEndKey - 1024);
  return {from, from + 1024};
}

RC_GTEST_PROP(Neighbours, AreThoseThatATileByTileSearchFinds, ()) {
  const Range district = any_district();
  const Table table = any_table(kWorkers, 40, district);
  const auto reach = static_cast<u32>(any_up_to(400));
  const i64 margin = std::max<i64>(reach, 1);
  const std::vector<TileKey> edges = any_keys(6, district);
  Ranges ranges;
  std::vector<grid::Box> boxes;
  for (std::size_t i = 1; i < edges.size(); i += 2) {
    ranges.push_back({edges[i - 1], edges[i]});
    for (TileKey key = edges[i - 1]; key < edges[i]; ++key) {
      const Point origin = grid::origin_of(key);
      boxes.push_back({origin.x - margin, origin.y - margin, kTileSide + 2 * margin, kTileSide + 2 * margin});
    }
  }
  RC_ASSERT(owners_within_reach(table, ranges, reach) == owners_tile_by_tile(table, boxes));
}

RC_GTEST_PROP(Neighbours, AreSymmetricOverTheWholeMap, ()) {
  const Table table = any_table(kWorkers, 40);
  const auto reach = static_cast<u32>(any_magnitude(15));
  for (u32 a = 0; a < kWorkers; ++a) {
    for (u32 b = 0; b < a; ++b) RC_ASSERT(hears(table, a, b, reach) == hears(table, b, a, reach));
  }
}

RC_GTEST_PROP(Neighbours, AreSymmetricAcrossACutover, ()) {
  const Table before = any_table(kWorkers, 30);
  const Table after = any_table(kWorkers, 30);
  const auto reach = static_cast<u32>(any_magnitude(15));
  for (u32 sender = 0; sender < kWorkers; ++sender) {
    const auto told = owners_within_reach(after, before.ranges_of(ShardId{sender}), reach);
    for (u32 receiver = 0; receiver < kWorkers; ++receiver) {
      const auto awaited = owners_within_reach(before, after.ranges_of(ShardId{receiver}), reach);
      RC_ASSERT(std::ranges::count(told, ShardId{receiver}) == std::ranges::count(awaited, ShardId{sender}));
    }
  }
}

RC_GTEST_PROP(OwnersInABox, AreThoseThatATileByTileSearchFinds, ()) {
  const Range district = any_district();
  const Table table = any_table(kWorkers, 40, district);
  const Point origin = grid::origin_of(district.from);
  const auto any = [](u64 most) { return static_cast<i64>(any_up_to(most)); };
  const grid::Box box{origin.x + any(2500) - 300, origin.y + any(2500) - 300, any(900), any(900)};
  RC_ASSERT(owners_in(table, box) == owners_tile_by_tile(table, {box}));
}

}  // namespace
}  // namespace tickgrid::partition
