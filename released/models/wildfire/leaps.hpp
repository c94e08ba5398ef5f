// The cells beyond its neighbours to which a burning cell offers paths.
#pragma once

#include <algorithm>
#include <utility>

#include "wildfire/ellipse.hpp"

namespace tickgrid::models::fire {

/// In cells along each axis.
inline constexpr int kLongestLeap = 12;

/// Of the runs from a cell to another a few cells ahead, the one that keeps closest to this direction.
inline Vector nearest_leap(Vector direction) {
  const Vector step = direction * (1 / std::max(std::abs(direction.x), std::abs(direction.y)));
  const double aside = std::min(std::abs(step.x), std::abs(step.y));
  int best = 0;
  double least_miss = HUGE_VAL;
  for (int steps = kLongestLeap / 3; steps <= kLongestLeap; ++steps) {
    const double past = aside * steps - double(int(aside * steps));
    const double miss = std::min(past, 1 - past);
    best = miss < least_miss ? steps : best;
    least_miss = std::min(miss, least_miss);
  }
  return {double(nearest_to(step.x * best)), double(nearest_to(step.y * best))};
}

/// A narrow fire passes between two neighbours of a cell, and reaches a cell beyond them before either. This visits the
/// runs to such cells. It halves each pair of runs until each advances the other's front at least half as
/// fast as that does itself, after Mirebeau (2014). See journal/bug-turned-wind-burns-too-little.md.
void for_each_shortcut(const Ellipse shape, auto&& visit) {
  struct Run {
    Vector cells;
    Vector normal;
  };
  const auto run_of = [&](Vector cells) { return Run{cells, shape.normal_at(cells)}; };
  const auto keeps_up = [](const Run& a, const Run& b) { return 2 * dot(b.normal, a.cells) >= dot(a.normal, a.cells); };
  const auto halve = [&](const auto& again, const Run& a, const Run& b) -> void {
    if (keeps_up(a, b) && keeps_up(b, a)) return;
    const Run between = run_of(a.cells + b.cells);
    if (std::max(std::abs(between.cells.x), std::abs(between.cells.y)) > kLongestLeap) return;
    visit(between.cells);
    again(again, a, between);
    again(again, between, b);
  };
  Run last = run_of({1, -1});
  for (const Vector step : {Vector{1, 0}, {1, 1}, {0, 1}, {-1, 1}, {-1, 0}, {-1, -1}, {0, -1}, {1, -1}}) {
    const Run next = run_of(step);
    halve(halve, std::exchange(last, next), next);
  }
}

}  // namespace tickgrid::models::fire
