// Where a fire is lit.
#pragma once

#include <memory>
#include <variant>

#include "wildfire/stencil.hpp"

namespace tickgrid::models::fire {

inline Square widened(Square square, std::int64_t by) { return {square.x - by, square.y - by, square.side + 2 * by}; }

/// All that is within `radius` of some edges and, if they are the rings of a polygon, all that they enclose.
class Shape {
 public:
  /// `is_of_thin_ring` has a flag for each of the edges' points, or none.
  Shape(Polyline edges, bool filled, double radius, std::vector<bool> is_of_thin_ring = {});
  /// Or all that is within `radius` of the centre of the cell that holds a point.
  Shape(Vector point, double radius);
  /// Or just those cells, with the thin rings of the polygon that they stand for.
  explicit Shape(Stencil cells, const std::vector<std::vector<Vector>>& thin_rings = {})
      : form_(std::move(cells)),
        thin_rings_(thin_rings.empty() ? nullptr : std::make_shared<const Polyline>(thin_rings)) {}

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
  /// Points along it, among them all that are in the square, if it is so thin that the cells of a road may hide it.
  std::vector<Vector> points_if_thin(Square square) const;
  /// The same for just its thin rings.
  std::vector<Vector> points_of_thin_rings(Square square) const;

 private:
  /// Of `count` cells in a row, the first of which has its centre at `start`, those that the rings enclose.
  std::bitset<kTileSide + 2> enclosed(Vector start, int count) const;

  const Polyline& edges() const { return std::get<Polyline>(form_); }
  const Stencil* stencil() const { return std::get_if<Stencil>(&form_); }

  std::variant<Polyline, Stencil> form_;
  bool filled_ = true;
  double radius_ = 0;
  std::optional<Vector> point_;
  std::shared_ptr<const std::vector<bool>> is_of_thin_ring_;
  std::shared_ptr<const Polyline> thin_rings_;  ///< of a stencil
};

/// Whether any point of the segment may be within `distance` of the square.
bool may_come_within(const Segment& segment, double distance, Square square);
/// True of every capsule that holds such a segment.
bool may_come_within(const Capsule& capsule, double distance, Square square);
/// Every such segment passes through these cells.
Bounds surroundings(Square square, double distance);

}  // namespace tickgrid::models::fire
