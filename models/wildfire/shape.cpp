#include "wildfire/shape.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

Vector middle_of(Square square) {
  return {double(square.x) + double(square.side) / 2, double(square.y) + double(square.side) / 2};
}

bool is_enclosed(const std::vector<double>& crossings, double x) {
  return (std::ranges::upper_bound(crossings, x) - crossings.begin()) % 2 == 1;
}

}  // namespace

double Segment::distance_to(Vector point) const {
  const Vector along = to - from;
  const double share = from == to ? 0 : std::clamp(dot(point - from, along) / dot(along, along), 0.0, 1.0);
  return length(from + along * share - point);
}

bool Segment::crosses(const Segment& other) const {
  const auto parts = [](const Segment& line, const Segment& ends) {
    const Vector along = line.to - line.from;
    return (cross(along, ends.from - line.from) > 0) != (cross(along, ends.to - line.from) > 0);
  };
  return parts(*this, other) && parts(other, *this);
}

bool may_come_within(const Segment& segment, double distance, Square square) {
  return segment.distance_to(middle_of(square)) <= distance + 0.71 * double(square.side);
}

Shape::Shape(std::vector<Segment> edges, bool filled, double radius)
    : edges_(std::move(edges)), filled_(filled), radius_(radius) {}

std::vector<double> Shape::crossings(double y) const {
  std::vector<double> xs;
  if (!filled_) return xs;
  for (const auto& [from, to] : edges_) {
    if ((from.y > y) != (to.y > y)) xs.push_back(from.x + (y - from.y) / (to.y - from.y) * (to.x - from.x));
  }
  std::ranges::sort(xs);
  return xs;
}

bool Shape::may_touch(Square square) const {
  return std::ranges::any_of(edges_, [&](const Segment& edge) { return may_come_within(edge, radius_, square); }) ||
         is_enclosed(crossings(middle_of(square).y), middle_of(square).x);
}

Shape::Cover Shape::cover(Point origin) const {
  const Square square{origin.x, origin.y, kTileSide};
  std::vector<Segment> nearby;
  std::ranges::copy_if(edges_, std::back_inserter(nearby),
                       [&](const Segment& edge) { return may_come_within(edge, radius_ + 2, square); });
  Cover cover;
  if (nearby.empty()) {
    if (may_touch(square)) cover.all.fill(~std::uint64_t{0});
    return cover;
  }

  // A mapped perimeter has many thousands of edges, of which few are level with this tile.
  Shape level({}, filled_, radius_);
  std::ranges::copy_if(edges_, std::back_inserter(level.edges_), [&](const Segment& edge) {
    return std::max(edge.from.y, edge.to.y) >= origin.y - 1.0 &&
           std::min(edge.from.y, edge.to.y) <= origin.y + kTileSide + 1.0;
  });

  // The tile and one cell around it.
  std::array<std::array<bool, kTileSide + 2>, kTileSide + 2> holds{};
  for (int r = 0; r < kTileSide + 2; ++r) {
    const std::vector<double> xs = level.crossings(centre_of(origin).y + r - 1);
    for (int c = 0; c < kTileSide + 2; ++c) {
      const Vector centre = centre_of(origin) + Vector{c - 1.0, r - 1.0};
      const auto is_close = [&](const Segment& edge) { return edge.distance_to(centre) <= radius_; };
      holds[r][c] = is_enclosed(xs, centre.x) || std::ranges::any_of(nearby, is_close);
    }
  }
  for (int r = 0; r < kTileSide; ++r) {
    for (int c = 0; c < kTileSide; ++c) {
      if (!holds[r + 1][c + 1]) continue;
      const bool surrounded = holds[r][c + 1] && holds[r + 2][c + 1] && holds[r + 1][c] && holds[r + 1][c + 2];
      cover.all[r] |= std::uint64_t{1} << c;
      cover.rim[r] |= std::uint64_t{!surrounded} << c;
    }
  }
  return cover;
}

}  // namespace tickgrid::models::fire
