// Where a fire is lit.
#pragma once

#include <bitset>

#include "wildfire/polyline.hpp"

namespace tickgrid::models::fire {

/// The points within `radius` of a polyline. If the polyline is a polygon's rings, the shape includes its inside too.
class Shape {
 public:
  Shape(Polyline edges, bool filled, double radius);

  /// A bounding box of the shape.
  Bounds bounds() const;
  /// Conservative: it may also be true of a square that the shape only comes close to.
  bool may_touch(Square square) const;

  /// `all` is the tile's cells whose centres are in the shape. `edge` is those of them that touch a cell outside it.
  struct Cover {
    Mask all = {};
    Mask edge = {};
  };
  Cover cover(Point origin) const;

 private:
  /// Which of `count` cells in a row the rings enclose. `start` is the first cell's centre.
  std::bitset<kTileSide + 2> enclosed(Vector start, int count) const;

  Polyline edges_;
  bool filled_;
  double radius_;
};

/// Whether any point of the segment may be within `distance` of the square.
bool may_come_within(const Segment& segment, double distance, Square square);
/// The same test for a capsule. It is true whenever the capsule contains a segment that passes the test above.
bool may_come_within(const Capsule& capsule, double distance, Square square);
/// A box that every segment which passes that test must enter.
Bounds surroundings(Square square, double distance);

}  // namespace tickgrid::models::fire
