#include "wildfire/geometry/polygons.hpp"

#include <algorithm>

#include "wildfire/geometry/slivers.hpp"

namespace tickgrid::models::fire {
namespace {

/// Draws a sliver's corners off the borders of cells, along which a rim takes none, and its first to a cell's centre.
void settle_in_cells(std::vector<Vector>& sliver) {
  constexpr double kOffCentre = kHalfWidthOfRim - kSlack;
  Vector middle;
  for (const Vector corner : sliver) middle = middle + (corner - sliver[0]) * (1 / double(sliver.size()));
  middle = middle + sliver[0];
  Vector centre;
  for (Vector& corner : sliver) {
    const Vector within = corner + (middle - corner) * 1e-6;
    centre = {std::floor(within.x) + 0.5, std::floor(within.y) + 0.5};
    corner = {std::clamp(corner.x, centre.x - kOffCentre, centre.x + kOffCentre),
              std::clamp(corner.y, centre.y - kOffCentre, centre.y + kOffCentre)};
  }
  sliver.front() = sliver.back() = centre;
}

}  // namespace

Rings closed(Rings rings) {
  for (std::vector<Vector>& ring : rings) ring.push_back(ring.front());
  return rings;
}

Rings completed(Rings rings) {
  rings = closed(std::move(rings));
  if (is_sliver(rings[0])) settle_in_cells(rings[0]);
  for (const std::size_t ring : slivers_outside_first(rings)) settle_in_cells(rings[ring]);
  return rings;
}

bool is_thin(const std::vector<Vector>& ring) {
  const auto is_on_border = [](Vector at) {
    return std::min(std::abs(at.x - double(nearest_to(at.x))), std::abs(at.y - double(nearest_to(at.y)))) < 0.01 &&
           std::abs(2 * (at.x + at.y) - double(nearest_to(2 * (at.x + at.y)))) < 0.04;
  };
  return breadth_of(ring) <= 2 && !std::ranges::all_of(ring, is_on_border);
}

Shape polygon_of(const Rings& rings, double radius) {
  std::vector<bool> thin;
  for (const std::vector<Vector>& ring : rings) thin.insert(thin.end(), ring.size(), is_thin(ring));
  return {Polyline(rings), true, std::max(radius, kHalfWidthOfRim), std::move(thin)};
}

}  // namespace tickgrid::models::fire
