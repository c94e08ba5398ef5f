// Where a fire is lit or a break is cut.
#pragma once

#include <vector>

#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

struct Segment {
  Vector from;
  Vector to;

  double distance_to(Vector point) const;
  bool crosses(const Segment& other) const;
};

/// All that is within `radius` of some edges and, if they are the rings of a polygon, all that they enclose.
class Shape {
 public:
  Shape(std::vector<Segment> edges, bool filled, double radius);

  /// May be true of a square that it only comes close to.
  bool may_touch(Square square) const;

  /// The cells of a tile whose centres it holds, and those of them that touch a cell outside it.
  struct Cover {
    Mask all = {};
    Mask rim = {};
  };
  Cover cover(Point origin) const;

 private:
  /// Where the edges cross a line of latitude, from west to east.
  std::vector<double> crossings(double y) const;

  std::vector<Segment> edges_;
  bool filled_;
  double radius_;
};

/// Whether any point of the segment may be within `distance` of the square.
bool may_come_within(const Segment& segment, double distance, Square square);

}  // namespace tickgrid::models::fire
