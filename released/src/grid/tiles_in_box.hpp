// Finding the tiles that overlap a box, without reading any other.
#pragma once

#include <utility>

#include "grid/tiles.hpp"

namespace tickgrid::grid {

/// The end of the largest node of the quadtree that holds this block and lies outside the box, as the block must.
inline TileKey end_of_gap(TileKey block, const Box& box) {
  Range gap = whole_block(block);
  while (gap.width() < kEndKey) {
    const TileKey from = gap.from - gap.from % (4 * gap.width());
    const Range parent{from, from + 4 * gap.width()};
    if (box.overlaps(square_of(parent))) break;
    gap = parent;
  }
  return gap.end;
}

/// Calls visit(entry) with the index entry of each block that overlaps the box, in key order. The curve may go a long
/// way round between two of them, and that is skipped.
void for_each_block_in(const Tiles& tiles, const Box& box, auto&& visit) {
  const auto key_nearest = [](i64 x, i64 y) {
    return key_of({u32(std::clamp<i64>(x, 0, kMapSide - 1)), u32(std::clamp<i64>(y, 0, kMapSide - 1))});
  };
  // Along the Morton curve, every point of a box lies between its north-west and south-east corners.
  const TileKey last = key_nearest(box.x + box.width - 1, box.y + box.height - 1);
  const auto& blocks = tiles.blocks();
  for (auto at = blocks.lower_bound(block_of(key_nearest(box.x, box.y))); at != blocks.end();) {
    const TileKey key = at->first;
    if (key > last) break;
    if (box.overlaps(square_of(whole_block(key)))) {
      visit(*at++);
    } else {
      at = blocks.lower_bound(end_of_gap(key, box));
    }
  }
}

/// Calls visit(tile) for each tile of one block that overlaps the box.
void for_each_tile_in(TileKey key, const Tiles::Block& block, const Box& box, auto&& visit) {
  for_each_column(block.present, [&](int n) {
    if (box.overlaps(square_of({key + n, key + n + 1}))) visit(std::as_const(*block.tiles[n]));
  });
}

}  // namespace tickgrid::grid
