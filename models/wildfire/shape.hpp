// Where a fire is lit.
#pragma once

#include <variant>

#include "wildfire/stencil.hpp"

namespace tickgrid::models::fire {

/// All that is within `radius` of some edges and, if they are the rings of a polygon, all that they enclose.
class Shape {
 public:
  Shape(Polyline edges, bool filled, double radius);
  /// Or just those cells.
  explicit Shape(Stencil cells) : form_(std::move(cells)) {}

  /// The cells that it may hold.
  Bounds bounds() const;
  /// May be true of a square that it only comes close to.
  bool may_touch(Square square) const;
  /// The same for its rim alone.
  bool rim_may_touch(Square square) const;

  /// The cells of a tile whose centres it holds, and those of them that touch a cell outside it.
  struct Cover {
    Mask all = {};
    Mask rim = {};
  };
  Cover cover(Point origin) const;

 private:
  /// Of `count` cells in a row, the first of which has its centre at `start`, those that the rings enclose.
  std::bitset<kTileSide + 2> enclosed(Vector start, int count) const;

  const Polyline& edges() const { return std::get<Polyline>(form_); }
  const Stencil* stencil() const { return std::get_if<Stencil>(&form_); }

  std::variant<Polyline, Stencil> form_;
  bool filled_ = true;
  double radius_ = 0;
};

/// Whether any point of the segment may be within `distance` of the square.
bool may_come_within(const Segment& segment, double distance, Square square);
/// True of every capsule that holds such a segment.
bool may_come_within(const Capsule& capsule, double distance, Square square);
/// Every such segment passes through these cells.
Bounds surroundings(Square square, double distance);

}  // namespace tickgrid::models::fire
