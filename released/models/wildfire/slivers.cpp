#include "wildfire/slivers.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

struct Corner {
  Vector at;
  std::size_t ring = 0;
  bool is_enclosed = false;
};

/// Two of each sliver after the first ring, from north to south. A hole may touch that ring, but with only one corner.
std::vector<Corner> corners_of_slivers(std::span<const std::vector<Vector>> rings) {
  std::vector<Corner> corners;
  for (std::size_t ring = 1; ring < rings.size(); ++ring) {
    if (!is_sliver(rings[ring])) continue;
    corners.push_back({rings[ring][0], ring});
    corners.push_back({rings[ring][1], ring});
  }
  std::ranges::sort(corners, {}, [](const Corner& corner) { return corner.at.y; });
  return corners;
}

std::span<Corner> level_with(std::span<Corner> corners, Vector from, Vector to) {
  const auto first_from = [&](double y) {
    return std::ranges::partition_point(corners, [&](const Corner& corner) { return corner.at.y < y; });
  };
  return {first_from(std::min(from.y, to.y)), first_from(std::max(from.y, to.y))};
}

}  // namespace

double breadth_of(const std::vector<Vector>& ring) {
  double twice_area = 0;
  double around = 0;
  for (std::size_t n = 1; n < ring.size(); ++n) {
    twice_area += cross(ring[n - 1] - ring[0], ring[n] - ring[0]);
    around += length(ring[n] - ring[n - 1]);
  }
  return around > 0 ? std::abs(twice_area) / around : 0;
}

/// The breadth is 0.5 for a whole cell, and at most 0.22 for what fits between the cells.
bool is_sliver(const std::vector<Vector>& ring) { return breadth_of(ring) <= 0.4; }

std::vector<std::size_t> slivers_outside_first(std::span<const std::vector<Vector>> rings) {
  const std::vector<Vector>& outline = rings[0];
  std::vector<Corner> corners = corners_of_slivers(rings);
  for (std::size_t n = 1; n < outline.size(); ++n) {
    for (Corner& corner : level_with(corners, outline[n - 1], outline[n])) {
      const Vector to = outline[n] - corner.at;
      corner.is_enclosed ^= (cross(outline[n - 1] - corner.at, to) > 0) == (to.y > 0);
    }
  }
  std::vector<int> corners_outside(rings.size());
  std::vector<std::size_t> outside;
  for (const Corner& corner : corners) {
    if (!corner.is_enclosed && ++corners_outside[corner.ring] == 2) outside.push_back(corner.ring);
  }
  return outside;
}

double sliver_checks(std::span<const std::vector<Vector>> rings) {
  std::vector<Corner> corners = corners_of_slivers(rings);
  double checks = 0;
  for (std::size_t n = 1; n < rings[0].size(); ++n)
    checks += double(level_with(corners, rings[0][n - 1], rings[0][n]).size());
  return checks;
}

}  // namespace tickgrid::models::fire
