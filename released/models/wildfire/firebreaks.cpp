#include "wildfire/firebreaks.hpp"

#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {

void Firebreaks::add(Polyline line, double half_width, Tick tick) {
  const auto firebreak = std::make_shared<const Firebreak>(
      Firebreak{std::move(line), std::max(half_width, kThinnestHalfWidth), half_width});
  const Bounds bounds = firebreak->line.bounds(firebreak->half_width);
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

std::optional<Point> Firebreaks::Nearby::cell_in_place_of(Vector point) const {
  const Vector own{std::floor(point.x) + 0.5, std::floor(point.y) + 0.5};
  if (!block({own, own})) return std::nullopt;
  std::optional<Point> nearest;
  double least = HUGE_VAL;
  for (int south = -kFarthestAside; south <= kFarthestAside; ++south) {
    for (int east = -kFarthestAside; east <= kFarthestAside; ++east) {
      const Vector centre = own + Vector{double(east), double(south)};
      if (std::min(centre.x, centre.y) < 0 || length(centre - point) >= least) continue;
      if (block({centre, centre}) || search_for_block({point, centre}, &Firebreak::given_half_width)) continue;
      least = length(centre - point);
      nearest = Point{std::uint32_t(centre.x), std::uint32_t(centre.y)};
    }
  }
  return nearest;
}

bool Firebreaks::Nearby::search_for_block(const Segment& line, double Firebreak::*width) const {
  return all_.standing_.any_of({Capsule{line}.bounds(), extent_.first, extent_.last}, [&](const auto& firebreak) {
    const double half_width = (*firebreak).*width;
    return firebreak->line.any_edge(
        [&](const Polyline::Run& run) { return run.hull.may_pass_within(half_width, line); },
        [&](const Segment& edge) { return edge.comes_within(half_width, line); });
  });
}

}  // namespace tickgrid::models::fire
