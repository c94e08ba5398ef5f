#include "wildfire/shape.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

/// A tile and one cell around it.
constexpr int kSide = kTileSide + 2;
using Row = std::bitset<kSide>;
using Rows = std::array<Row, kSide>;

Vector middle_of(Square square) {
  return {double(square.x) + double(square.side) / 2, double(square.y) + double(square.side) / 2};
}

double half_diagonal(Square square) { return 0.71 * double(square.side); }

/// The first of the places start, start + 1 and so on that is at least `at`, or kSide if none is.
int first_from(double at, double start) { return int(std::clamp(std::ceil(at - start), 0.0, double(kSide))); }

Row columns_from(int column) { return ~Row{} << column; }

/// Adds the cells within `radius` of an edge. In each row it tests only those that the edge's capsule spans and that
/// are not held yet, so a tile's cells are tested about once each, however many edges there are.
void add_cells_near(const Segment& edge, double radius, Vector corner, Rows& holds) {
  const Capsule capsule{edge, radius + kSlack};
  const int end_row = first_from(std::max(edge.from.y, edge.to.y) + capsule.radius, corner.y);
  for (int r = first_from(std::min(edge.from.y, edge.to.y) - capsule.radius, corner.y); r < end_row; ++r) {
    if (holds[r].all()) continue;
    const auto [west, east] = capsule.chord(corner.y + r);
    const int first = first_from(west, corner.x);
    Row untested = columns_from(first) & ~columns_from(first_from(east, corner.x)) & ~holds[r];
    for (int c = first; untested.any(); ++c) {
      if (untested[c]) holds[r][c] = edge.distance_to(corner + Vector{double(c), double(r)}) <= radius;
      untested[c] = false;
    }
  }
}

std::uint64_t within_tile(const Row& row) { return (row >> 1 & Row{~std::uint64_t{0}}).to_ullong(); }

Shape::Cover cover_of(const Rows& holds) {
  Shape::Cover cover;
  for (int r = 0; r < kTileSide; ++r) {
    const Row& row = holds[r + 1];
    cover.all[r] = within_tile(row);
    cover.rim[r] = within_tile(row & ~(holds[r] & holds[r + 2] & row << 1 & row >> 1));
  }
  return cover;
}

std::vector<Vector> points_along(const Polyline& edges, Square square, const std::vector<bool>& only = {}) {
  std::vector<Vector> points;
  const auto is_nearby = [&](const Polyline::Run& run) { return may_come_within(run.hull, 0, square); };
  edges.any_numbered_edge(is_nearby, [&](const Segment& edge, std::uint32_t end) {
    if (!only.empty() && !only[end]) return false;
    const double steps = std::floor(2 * length(edge.to - edge.from)) + 1;
    const Vector step = (edge.to - edge.from) * (1 / steps);
    const double nearest = steps > 1 ? dot(middle_of(square) - edge.from, step) / dot(step, step) : 0;
    const double reach = 4 * half_diagonal(square);
    for (auto n = std::int64_t(std::max(0.0, nearest - reach)); double(n) <= std::min(steps, nearest + reach); ++n)
      points.push_back(edge.from + step * double(n));
    return false;
  });
  return points;
}

}  // namespace

bool may_come_within(const Segment& segment, double distance, Square square) {
  return segment.distance_to(middle_of(square)) <= distance + half_diagonal(square);
}

bool may_come_within(const Capsule& capsule, double distance, Square square) {
  return capsule.may_come_within(distance + half_diagonal(square), middle_of(square));
}

Bounds surroundings(Square square, double distance) {
  return Capsule{{middle_of(square), middle_of(square)}, distance + half_diagonal(square)}.bounds();
}

Shape::Shape(Polyline edges, bool filled, double radius, std::vector<bool> is_of_thin_ring)
    : form_(std::move(edges)),
      filled_(filled),
      radius_(radius),
      is_of_thin_ring_(
          is_of_thin_ring.empty() ? nullptr : std::make_shared<const std::vector<bool>>(std::move(is_of_thin_ring))) {}

Shape::Shape(Vector point, double radius)
    : form_(Polyline({std::vector(2, Vector{std::floor(point.x) + 0.5, std::floor(point.y) + 0.5})})),
      filled_(false),
      radius_(radius),
      point_(point) {}

Bounds Shape::bounds() const { return stencil() != nullptr ? stencil()->bounds() : edges().bounds(radius_); }

/// A cell is enclosed if an odd number of edges cross its row to the west of it.
Row Shape::enclosed(Vector start, int count) const {
  Row cells;
  if (!filled_) return cells;
  const auto crosses_among_cells = [&](const Polyline::Run& run) {
    const auto [west, east] = Capsule{run.hull.axis, run.hull.radius + kSlack}.chord(start.y);
    if (west > east || west > start.x + count) return false;
    if (east < start.x && edges().crosses_oddly(run, start.y)) cells.flip();
    return east >= start.x;
  };
  edges().for_each_edge(crosses_among_cells, [&](const Segment& edge) {
    const std::optional<double> x = edge.crossing_of(start.y);
    if (!x) return;
    const int column = first_from(*x, start.x);
    cells ^= columns_from(start.x + column < *x ? column + 1 : column);  // x - start.x may have been rounded down
  });
  return cells;
}

bool Shape::may_touch(Square square) const {
  if (stencil() != nullptr) return stencil()->holds_any(surroundings(square, 0));
  return edges().any_edge([&](const Polyline::Run& run) { return may_come_within(run.hull, radius_, square); },
                          [&](const Segment& edge) { return may_come_within(edge, radius_, square); }) ||
         enclosed(middle_of(square), 1)[0];
}

bool Shape::rim_may_touch(Square square) const {
  if (stencil() != nullptr) return may_touch(square);
  const auto is_nearby = [&](const auto& part) { return may_come_within(part, radius_ + 2, square); };
  const auto holds_all = [&](const Segment& edge) {
    return edge.distance_to(middle_of(square)) + half_diagonal(square) + 2 < radius_;
  };
  const auto has_nearby = [&](const Polyline::Run& run) { return is_nearby(run.hull); };
  return edges().any_edge(has_nearby, is_nearby) && !edges().any_edge(has_nearby, holds_all);
}

std::vector<Vector> Shape::points_if_thin(Square square) const {
  constexpr int kThin = 2;
  if (stencil() != nullptr || radius_ > kThin) return {};
  if (point_) return {*point_};
  if (const Bounds box = edges().bounds(0); filled_ && std::max(box.east - box.west, box.south - box.north) > 3 * kThin)
    return points_of_thin_rings(square);
  return points_along(edges(), square);
}

std::vector<Vector> Shape::points_of_thin_rings(Square square) const {
  if (thin_rings_) return points_along(*thin_rings_, square);
  return is_of_thin_ring_ ? points_along(edges(), square, *is_of_thin_ring_) : std::vector<Vector>();
}

Shape::Cover Shape::cover(Point origin) const {
  Rows holds;
  if (stencil() != nullptr) {
    for (int r = 0; r < kSide; ++r)
      holds[r] = stencil()->row_from(std::int64_t{origin.x} - 1, std::int64_t{origin.y} - 1 + r);
    return cover_of(holds);
  }
  const Square square{origin.x, origin.y, kTileSide};
  const Vector corner = centre_of(origin) - Vector{1, 1};
  const auto is_nearby = [&](const auto& part) { return may_come_within(part, radius_ + 2, square); };
  const auto has_nearby = [&](const Polyline::Run& run) { return is_nearby(run.hull); };
  Cover cover;
  if (!edges().any_edge(has_nearby, is_nearby)) {
    if (may_touch(square)) cover.all.fill(~std::uint64_t{0});
    return cover;
  }

  for (int r = 0; r < kSide; ++r) holds[r] = enclosed(corner + Vector{0, double(r)}, kSide);
  edges().for_each_edge(has_nearby, [&](const Segment& edge) {
    if (is_nearby(edge)) add_cells_near(edge, radius_, corner, holds);
  });
  return cover_of(holds);
}

}  // namespace tickgrid::models::fire
