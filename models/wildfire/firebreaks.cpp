#include "wildfire/firebreaks.hpp"

#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {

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
  return all_.standing_.any_of({Capsule{line}.bounds(), extent_.first, extent_.last}, [&](const auto& firebreak) {
    const double half_width = firebreak->half_width;
    return firebreak->line.any_edge(
        [&](const Polyline::Run& run) { return run.hull.may_pass_within(half_width, line); },
        [&](const Segment& edge) { return edge.comes_within(half_width, line); });
  });
}

}  // namespace tickgrid::models::fire
