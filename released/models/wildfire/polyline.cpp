#include "wildfire/polyline.hpp"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

namespace tickgrid::models::fire {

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
  // Rounding can put the ends of a segment on both sides of a distant one that is on the same straight line.
  const auto overlap = [&](double Vector::*axis) {
    return std::min(from.*axis, to.*axis) <= std::max(other.from.*axis, other.to.*axis) &&
           std::min(other.from.*axis, other.to.*axis) <= std::max(from.*axis, to.*axis);
  };
  return overlap(&Vector::x) && overlap(&Vector::y) && parts(*this, other) && parts(other, *this);
}

bool Segment::comes_within(double distance, const Segment& other) const {
  return distance_to(other.to) <= distance || distance_to(other.from) <= distance ||
         other.distance_to(from) <= distance || other.distance_to(to) <= distance || crosses(other);
}

/// A capsule is convex, so its chord is the hull of those of its two ends and of where its two sides cross the line.
Capsule::Chord Capsule::chord(double y) const {
  Chord chord;
  const auto include = [&](double x, double half) {
    chord = {std::min(chord.west, x - half), std::max(chord.east, x + half)};
  };
  for (const Vector end : {axis.from, axis.to}) {
    const double squared_half = radius * radius - (y - end.y) * (y - end.y);
    if (squared_half >= 0) include(end.x, std::sqrt(squared_half));
  }
  const Vector along = axis.to - axis.from;
  if (along.y == 0 || length(along) == 0) return chord;
  const Vector aside = Vector{-along.y, along.x} * (radius / length(along));
  for (const Vector start : {axis.from + aside, axis.from - aside}) {
    const double share = (y - start.y) / along.y;
    if (share >= 0 && share <= 1) include(start.x + share * along.x, 0);
  }
  return chord;
}

Bounds Capsule::bounds() const {
  const auto low = [&](double a, double b) { return std::int64_t(std::floor(std::min(a, b) - radius - kSlack)); };
  const auto high = [&](double a, double b) { return std::int64_t(std::floor(std::max(a, b) + radius + kSlack)); };
  const auto& [from, to] = axis;
  return {low(from.x, to.x), low(from.y, to.y), high(from.x, to.x), high(from.y, to.y)};
}

Polyline::Polyline(const std::vector<std::vector<Vector>>& chains) : Polyline(chains, {}) {}

Polyline Polyline::grouped_by_place(const std::vector<Vector>& chain) {
  std::vector<std::uint32_t> edge_ends(chain.size() - 1);
  std::iota(edge_ends.begin(), edge_ends.end(), 1);
  return {{chain}, std::move(edge_ends)};
}

Polyline::Polyline(const std::vector<std::vector<Vector>>& chains, std::vector<std::uint32_t> edge_ends)
    : edge_ends_(std::move(edge_ends)) {
  for (const std::vector<Vector>& chain : chains) {
    chain_starts_.push_back(std::uint32_t(points_.size()));
    points_.insert(points_.end(), chain.begin(), chain.end());
  }
  points_.shrink_to_fit();
  starts_chain_.resize(points_.size());
  for (const std::uint32_t start : chain_starts_) starts_chain_[start] = true;
  const auto edges = std::uint32_t(points_.size() - 1);
  nodes_.resize(2 * std::size_t{std::bit_ceil((edges + kLeafEdges - 1) / kLeafEdges)});
  build(1, 0, edges);
}

Bounds Polyline::bounds(double distance) const {
  const auto [west, east] = std::ranges::minmax(points_, {}, &Vector::x);
  const auto [north, south] = std::ranges::minmax(points_, {}, &Vector::y);
  return Capsule{{{west.x, north.y}, {east.x, south.y}}, distance}.bounds();
}

/// An edge has four coordinates, two at each end. The run is halved by the one that varies most.
void Polyline::split_by_place(std::uint32_t first, std::uint32_t last) {
  const auto ends = std::span(edge_ends_).subspan(first, last - first);
  const auto coordinate = [&](int which) {
    return [this, which](std::uint32_t end) {
      const Vector point = points_[end - which / 2];
      return which % 2 == 0 ? point.x : point.y;
    };
  };
  const auto spread = [&](int which) {
    const auto [least, most] = std::ranges::minmax(ends, {}, coordinate(which));
    return coordinate(which)(most) - coordinate(which)(least);
  };
  const int widest = std::ranges::max({0, 1, 2, 3}, {}, spread);
  std::ranges::nth_element(ends, ends.begin() + (last - first) / 2, {}, coordinate(widest));
}

/// The axis joins two points that are about as far apart as any.
void Polyline::build(std::size_t node, std::uint32_t first, std::uint32_t last) {
  std::vector<std::uint32_t> points{end_of(first + 1) - 1};
  for (std::uint32_t n = first + 1; n <= last; ++n) {
    if (points.back() != end_of(n) - 1) points.push_back(end_of(n) - 1);
    points.push_back(end_of(n));
  }
  const auto farthest_from = [&](Vector origin) {
    const auto squared_distance = [&](std::uint32_t n) { return dot(points_[n] - origin, points_[n] - origin); };
    return *std::ranges::max_element(points, {}, squared_distance);
  };
  const std::uint32_t from = farthest_from(points_[points[0]]);
  std::uint32_t to = farthest_from(points_[from]);
  if (length(points_[to] - points_[from]) < kSlack) to = from;

  double radius = 0;
  const Segment axis{points_[from], points_[to]};
  for (const std::uint32_t n : points) radius = std::max(radius, axis.distance_to(points_[n]));
  nodes_[node] = {from, to, std::nextafter(float(radius), HUGE_VALF)};

  if (last - first <= kLeafEdges) return;
  if (!edge_ends_.empty()) split_by_place(first, last);
  build(2 * node, first, (first + last) / 2);
  build(2 * node + 1, (first + last) / 2, last);
}

/// A path crosses a line an odd number of times exactly if its ends are on different sides. The run is a path from its
/// first point to the end of that chain, then some closed chains, then a path from the start of its last chain.
bool Polyline::crosses_oddly(const Run& run, double y) const {
  const auto left_its_side = [&](std::uint32_t point) {
    const std::uint32_t start = *std::prev(std::ranges::upper_bound(chain_starts_, point));
    return (points_[point].y > y) != (points_[start].y > y);
  };
  return left_its_side(run.first) != left_its_side(run.last);
}

}  // namespace tickgrid::models::fire
