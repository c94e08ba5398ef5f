// Tiles in Morton order, and ranges of them.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/basics.hpp"
#include "tickgrid/geometry.hpp"

namespace tickgrid::grid {

/// A tile's position along the curve: the Morton key of its cells, without the low bits in which they differ.
using TileKey = u64;

inline constexpr int kCellBits = 12;
inline constexpr TileKey kEndKey = TileKey{1} << (62 - kCellBits);

/// Messages are sorted into blocks of 8 x 8 tiles. A block's key is that of its first tile.
inline constexpr TileKey kBlockTiles = 64;
inline constexpr int kBlockSide = 8 * kTileSide;

constexpr TileKey block_of(TileKey key) { return key - key % kBlockTiles; }

constexpr TileKey key_of(Point point) { return morton(point) >> kCellBits; }

constexpr Point origin_of(TileKey key) {
  constexpr auto gather = [](u64 bits) {
    bits &= 0x5555555555555555;
    bits = (bits | bits >> 1) & 0x3333333333333333;
    bits = (bits | bits >> 2) & 0x0f0f0f0f0f0f0f0f;
    bits = (bits | bits >> 4) & 0x00ff00ff00ff00ff;
    bits = (bits | bits >> 8) & 0x0000ffff0000ffff;
    return static_cast<u32>(bits | bits >> 16);
  };
  return {gather(key) * kTileSide, gather(key >> 1) * kTileSide};
}

/// The tiles with from <= key < end.
struct Range {
  TileKey from = 0;
  TileKey end = 0;

  constexpr bool empty() const { return from >= end; }
  constexpr u64 width() const { return end - from; }
  constexpr bool contains(TileKey key) const { return from <= key && key < end; }
  constexpr bool overlaps(Range other) const { return from < other.end && other.from < end; }
  friend constexpr auto operator<=>(Range, Range) = default;
};

inline constexpr Range kAllKeys{0, kEndKey};

constexpr Range whole_block(TileKey block) { return {block, block + kBlockTiles}; }

/// Ranges in ascending order, none empty, none touching another.
using Ranges = std::vector<Range>;

inline bool overlaps(std::span<const Range> ranges, Range other) {
  const auto first = std::ranges::upper_bound(ranges, other.from, {}, &Range::end);
  return first != ranges.end() && first->from < other.end;
}

inline bool contains(std::span<const Range> ranges, TileKey key) { return overlaps(ranges, {key, key + 1}); }

/// The square of a range that is one node of the quadtree: 4^n tiles, starting at a multiple of that.
constexpr Square square_of(Range node) {
  const Point origin = origin_of(node.from);
  return {origin.x, origin.y, i64{kTileSide} << std::countr_zero(node.width()) / 2};
}

/// Walks the quadtree in key order, and goes below a node only if enter(node) says so.
void descend(auto&& enter, Range node = kAllKeys) {
  if (!enter(node) || node.width() == 1) return;
  const u64 quarter = node.width() / 4;
  for (TileKey from = node.from; from < node.end; from += quarter) descend(enter, Range{from, from + quarter});
}

/// Any rectangle of cells. It may reach beyond the map.
struct Box {
  i64 x = 0;
  i64 y = 0;
  i64 width = 0;
  i64 height = 0;

  constexpr bool overlaps(Square square) const {
    return x < square.x + square.side && square.x < x + width && y < square.y + square.side && square.y < y + height;
  }
  friend constexpr auto operator<=>(const Box&, const Box&) = default;
};

}  // namespace tickgrid::grid

// Every layer above uses these names, so they need no qualifier.
namespace tickgrid {
using grid::Range;
using grid::Ranges;
using grid::TileKey;
}  // namespace tickgrid
