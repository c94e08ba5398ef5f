#include "wildfire/firebreaks.hpp"

#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {
namespace {

/// Through rounding, Segment::crosses() can be true of two segments that lie apart on the same straight line. Results
/// must not depend on which edges a search skips, so a search also enters every run that may have an edge on that line.
bool may_be_in_line(const Capsule& hull, double shortest_edge, const Segment& line) {
  // An edge that is in line stays within kSlack of it for at least this distance, whatever the rounding.
  constexpr double kSurelyInLine = 256;
  if (line.from == line.to) return false;
  const Vector direction = (line.to - line.from) * (1 / length(line.to - line.from));
  const double from_side = cross(direction, hull.axis.from - line.from);
  const double to_side = cross(direction, hull.axis.to - line.from);
  const double radius = hull.radius + kSlack;
  if (std::min(from_side, to_side) > radius || std::max(from_side, to_side) < -radius) return false;
  // The more steeply the line cuts through the hull, the less of it lies inside.
  const double needed = std::min(shortest_edge, kSurelyInLine) - 2 * radius;
  return needed * std::abs(from_side - to_side) <= 2 * radius * length(hull.axis.to - hull.axis.from);
}

Capsule circle_around(const Bounds& cells) {
  const Vector corner{double(cells.west), double(cells.north)};
  const Vector half = (Vector{double(cells.east + 1), double(cells.south + 1)} - corner) * 0.5;
  return {{corner + half, corner + half}, length(half)};
}

}  // namespace

void Firebreaks::add(Polyline line, double half_width, Tick tick) {
  const Bounds bounds = line.bounds(half_width);
  const auto firebreak = std::make_shared<const Firebreak>(Firebreak{std::move(line), half_width});
  standing_.add({bounds, tick}, firebreak);
  cut_.add({bounds, tick, tick}, firebreak);
}

Firebreaks::Nearby::Nearby(const Firebreaks& all, Square tile, double distance, Tick tick)
    : all_(all),
      tile_(tile),
      distance_(distance),
      extent_{surroundings(tile, distance), tick, tick},
      any_(any_edge_of(all.standing_)) {}

bool Firebreaks::Nearby::any_is_new() const { return any_ && any_edge_of(all_.cut_); }

bool Firebreaks::Nearby::any_edge_of(const Index& index) const {
  return index.any_of(extent_, [&](const auto& firebreak) {
    const double distance = firebreak->half_width + distance_;
    return firebreak->line.any_edge(
        [&](const Polyline::Run& run) { return may_come_within(run.hull, distance, tile_); },
        [&](const Segment& edge) { return may_come_within(edge, distance, tile_); });
  });
}

bool Firebreaks::Nearby::search_for_block(const Segment& line) const {
  const Bounds line_bounds = Capsule{line}.bounds();
  const auto may_have_block = [&](const Extent& extent) {
    return extent.overlaps(extent_) &&
           (extent.bounds.overlaps(line_bounds) || may_be_in_line(circle_around(extent.bounds), 0, line));
  };
  return all_.standing_.any_where(may_have_block, [&](const auto& firebreak) {
    const double half_width = firebreak->half_width;
    const auto may_block = [&](const Polyline::Run& run) {
      return run.hull.may_come_within(half_width, line.to) || run.hull.may_meet(line) ||
             (may_be_in_line(run.hull, run.shortest_edge, line) &&
              may_come_within(run.hull, half_width + distance_, tile_));
    };
    return firebreak->line.any_edge(may_block, [&](const Segment& edge) {
      return (edge.distance_to(line.to) <= half_width || edge.crosses(line)) &&
             may_come_within(edge, half_width + distance_, tile_);
    });
  });
}

}  // namespace tickgrid::models::fire
