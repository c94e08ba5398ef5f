#include "wildfire/nesting.hpp"

#include <algorithm>
#include <set>

namespace tickgrid::models::fire {
namespace {

constexpr double kMostCrossings = 200'000;

/// A ring crosses a row just west of a cell's centre.
struct Crossing {
  std::int64_t row = 0;
  std::int64_t column = 0;
  std::size_t ring = 0;

  std::pair<std::int64_t, std::int64_t> cell() const { return {row, column}; }
};

std::vector<Crossing> crossings_of(std::span<const std::vector<Vector>> rings) {
  double rows = 0;
  for (const std::vector<Vector>& ring : rings) {
    for (std::size_t n = 1; n < ring.size(); ++n) rows += std::abs(ring[n].y - ring[n - 1].y);
  }
  const double apart = std::floor(rows / kMostCrossings) + 1;
  const auto first_from = [&](double y) { return std::int64_t(std::ceil((y - 0.5) / apart)); };
  std::vector<Crossing> crossings;
  for (std::size_t ring = 0; ring < rings.size(); ++ring) {
    for (std::size_t n = 1; n < rings[ring].size(); ++n) {
      const auto [north, south] = std::ranges::minmax(rings[ring][n - 1], rings[ring][n], {}, &Vector::y);
      for (std::int64_t row = first_from(north.y); row < first_from(south.y); ++row) {
        const double x = north.x + (double(row) * apart + 0.5 - north.y) / (south.y - north.y) * (south.x - north.x);
        crossings.push_back({row, std::int64_t(std::ceil(x - 0.5)), ring});
      }
    }
  }
  std::ranges::sort(crossings, {}, &Crossing::cell);
  return crossings;
}

double twice_area_of(const std::vector<Vector>& ring) {
  double sum = 0;
  for (std::size_t n = 1; n < ring.size(); ++n) sum += cross(ring[n - 1] - ring[0], ring[n] - ring[0]);
  return std::abs(sum);
}

}  // namespace

/// Where rings nest, the next larger one around a ring is the same at each of its cells.
std::optional<std::size_t> overlapping_ring(std::span<const std::vector<Vector>> rings) {
  if (rings.size() < 2) return std::nullopt;
  using Sized = std::pair<double, std::size_t>;
  std::vector<Sized> sized;
  for (const std::vector<Vector>& ring : rings) sized.emplace_back(twice_area_of(ring), sized.size());
  std::vector<std::optional<Sized>> parents(rings.size());
  std::set<Sized> around{{HUGE_VAL, rings.size()}};
  const auto keeps_parent = [&](auto inner) {
    const Sized outer = *std::next(inner);
    std::optional<Sized>& parent = parents[inner->second];
    parent = parent.value_or(outer);
    return parent == outer && inner->first < outer.first;
  };
  const std::vector<Crossing> crossings = crossings_of(rings);
  for (auto first = crossings.begin(), end = first; first != crossings.end();) {
    for (; end != crossings.end() && end->cell() == first->cell(); ++end) {
      if (around.erase(sized[end->ring]) == 0) around.insert(sized[end->ring]);
    }
    for (; first != end; ++first) {
      const auto at = around.lower_bound(sized[first->ring]);
      if (at->second == first->ring && !keeps_parent(at)) return at->second;
      if (at != around.begin() && !keeps_parent(std::prev(at))) return std::prev(at)->second;
    }
  }
  return std::nullopt;
}

}  // namespace tickgrid::models::fire
