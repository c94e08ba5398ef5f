// Reading a near field a vector at a time, while the model overwrites it. Tile::sweep() makes one.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <type_traits>
#include <utility>

#include "tickgrid/kernel.hpp"
#include "tickgrid/simd.hpp"

namespace tickgrid {

/// Goes down a near field row by row. It copies no plane, as Before does, but only remembers the row above. A cell
/// that sent nothing reads as zero.
template <class T, class Simd, Neighbourhood kNeighbourhood>
class Sweep {
 public:
  using Lanes = simd::Vector<T, sizeof(typename Simd::Lanes)>;
  static constexpr int kLanes = sizeof(Lanes) / sizeof(T);

  /// Some cells of a row, and the cells next to each, as they were at the end of the tick before.
  struct Four {
    Lanes own, west, east, north, south;
  };
  struct Eight : Four {
    Lanes north_west, north_east, south_west, south_east;
  };
  using Around = std::conditional_t<kNeighbourhood == Neighbourhood::four, Four, Eight>;

  Sweep(const Plane<T>& plane, const TileStep& step, std::size_t bytes_before) : plane_(plane) {
    for (std::size_t from = 0; from < kDirections; ++from)
      rim_[from] = step.strips[from].values + bytes_before * (Direction(from) < Direction::north_west ? kTileSide : 1);
    load(rim(Direction::north), above_);
  }

  /// Calls visit(column, around) for each vector of the next row, from west to east. From then on, and so in `visit`,
  /// the model may overwrite that row of the field. There are 64 rows.
  void next_row(auto&& visit) {
    const int r = row_++;
    Row here, below;
    load(plane_[r].data(), here);
    load(r + 1 < kTileSide ? static_cast<const void*>(plane_[r + 1].data()) : rim(Direction::south), below);
#pragma GCC unroll 16
    for (int i = 0; i < kVectors; ++i) {
      Around around;
      around.own = here[i];
      around.north = above_[i];
      around.south = below[i];
      beside(here, r, i, around.west, around.east);
      if constexpr (kNeighbourhood == Neighbourhood::eight) {
        beside(above_, r - 1, i, around.north_west, around.north_east);
        beside(below, r + 1, i, around.south_west, around.south_east);
      }
      visit(i * kLanes, std::as_const(around));
    }
#pragma GCC unroll 16
    for (int i = 0; i < kVectors; ++i) above_[i] = here[i];
  }

 private:
  static constexpr int kVectors = kTileSide / kLanes;
  using Row = Lanes[kVectors];

  static void load(const void* from, Row& row) {
#pragma GCC unroll 16
    for (int i = 0; i < kVectors; ++i) simd::load(static_cast<const std::byte*>(from) + i * sizeof(Lanes), row[i]);
  }

  const std::byte* rim(Direction from) const { return rim_[std::size_t(from)]; }

  /// The rim's cell at one end of a row, which may be -1 or 64.
  T end_of_row(int r, Direction above, Direction side, Direction below) const {
    T value;
    simd::load(r < 0 ? rim(above) : r == kTileSide ? rim(below) : rim(side) + r * sizeof(T), value);
    return value;
  }

  /// The neighbours to the west and to the east of vector i of row r.
  void beside(const Row& row, int r, int i, Lanes& west, Lanes& east) const {
    simd::slide<kLanes - 1>(row[std::max(i - 1, 0)], row[i], west);
    simd::slide<1>(row[i], row[std::min(i + 1, kVectors - 1)], east);
    if (i == 0) west[0] = end_of_row(r, Direction::north_west, Direction::west, Direction::south_west);
    if (i == kVectors - 1)
      east[kLanes - 1] = end_of_row(r, Direction::north_east, Direction::east, Direction::south_east);
  }

  const Plane<T>& plane_;
  std::array<const std::byte*, kDirections> rim_;
  int row_ = 0;
  Row above_;
};

}  // namespace tickgrid
