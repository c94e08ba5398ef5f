// Time and space, as a model sees them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

namespace tickgrid {

/// A run is ticks 0, 1, 2 and so on. Before tick 0 no cell is active.
using Tick = std::int64_t;

/// Positions are 0 .. kMapSide-1 on each axis. x grows eastwards and y southwards.
inline constexpr std::int64_t kMapSide = std::int64_t{1} << 31;

/// Cells are stored, stepped, moved and saved in aligned squares of this side, called tiles.
inline constexpr int kTileSide = 64;

struct Point {
  std::uint32_t x = 0;
  std::uint32_t y = 0;

  friend constexpr bool operator==(Point, Point) = default;
};

/// A square of the map. Its side is a power of two, at least a tile's, and divides x and y.
struct Square {
  std::int64_t x = 0;
  std::int64_t y = 0;
  std::int64_t side = 0;
};

/// A rectangle of cells, its edges included. It may reach beyond the map, and by default it is the whole map.
struct Bounds {
  std::int64_t west = 0;
  std::int64_t north = 0;
  std::int64_t east = kMapSide - 1;
  std::int64_t south = kMapSide - 1;

  static constexpr Bounds of(Square square) {
    return {square.x, square.y, square.x + square.side - 1, square.y + square.side - 1};
  }
  constexpr bool overlaps(const Bounds& other) const {
    return west <= other.east && other.west <= east && north <= other.south && other.north <= south;
  }
  constexpr Bounds hull(const Bounds& other) const {
    return {std::min(west, other.west), std::min(north, other.north), std::max(east, other.east),
            std::max(south, other.south)};
  }
};

/// The position along the Z-order curve, with x in the even bits. The cells of a Square are one run of the curve.
constexpr std::uint64_t morton(Point point) {
  constexpr auto spread = [](std::uint64_t bits) {
    bits = (bits | bits << 16) & 0x0000ffff0000ffff;
    bits = (bits | bits << 8) & 0x00ff00ff00ff00ff;
    bits = (bits | bits << 4) & 0x0f0f0f0f0f0f0f0f;
    bits = (bits | bits << 2) & 0x3333333333333333;
    return (bits | bits << 1) & 0x5555555555555555;
  };
  return spread(point.x) | spread(point.y) << 1;
}

/// One field of a tile's cells: plane[row][column].
template <class T>
using Plane = std::array<std::array<T, kTileSide>, kTileSide>;

/// A set of a tile's cells: bit `column` of mask[row].
using Mask = std::array<std::uint64_t, kTileSide>;

constexpr int count(const Mask& mask) {
  int cells = 0;
  for (const std::uint64_t row : mask) cells += std::popcount(row);
  return cells;
}

constexpr bool is_full(const Mask& mask) {
  std::uint64_t in_all = ~std::uint64_t{0};
  for (const std::uint64_t row : mask) in_all &= row;
  return ~in_all == 0;
}

/// Calls visit(column) for each cell in one row of a mask, from west to east.
constexpr void for_each_column(std::uint64_t row, auto&& visit) {
  for (; row != 0; row &= row - 1) visit(std::countr_zero(row));
}

/// The cells of a mask, by row and then column. For a few cells scattered over many rows this is much quicker than a
/// loop for each row, whose length the processor can never guess.
class CellList {
 public:
  struct Cell {
    std::uint8_t row;
    std::uint8_t column;
  };

  explicit CellList(const Mask& mask) {
    int size = 0;
    for (int r = 0; r < kTileSide; ++r) {
      std::uint64_t row = mask[r];
      Cell* to = &cells_[size];
      size += std::popcount(row);
      do {
#pragma GCC unroll 4
        for (int i = 0; i < kAtOnce; ++i, row &= row - 1)
          *to++ = {std::uint8_t(r), std::uint8_t(std::countr_zero(row))};
      } while (row != 0);
    }
    size_ = size;
  }

  const Cell* begin() const { return cells_.data(); }
  const Cell* end() const { return begin() + size_; }
  int size() const { return size_; }

 private:
  /// So many are written whether or not they are there; the next row overwrites the excess.
  static constexpr int kAtOnce = 4;

  std::array<Cell, kTileSide * kTileSide + kAtOnce> cells_;
  int size_;
};

}  // namespace tickgrid
