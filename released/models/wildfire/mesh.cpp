#include "wildfire/mesh.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

int side_of(const Georeference& grid) { return int(std::lround(std::sqrt(double(grid.lon_lat.size())))); }

/// Lagrange's weights for the cubic through the nearest points of a line of the mesh, and for its slope.
struct Cubic {
  Cubic(double share, int side) : count(std::min(side, 4)) {
    const double at = share * (side - 1);
    first = int(std::clamp(at - 1, 0.0, double(side - count)));
    for (int n = 0; n < count; ++n) {
      for (int other = 0; other < count; ++other) {
        if (other == n) continue;
        slopes[n] = (slopes[n] * (at - first - other) + weights[n] * (side - 1)) / (n - other);
        weights[n] *= (at - first - other) / (n - other);
      }
    }
  }

  int count;
  int first = 0;
  std::array<double, 4> weights{1, 1, 1, 1};
  std::array<double, 4> slopes{};
};

/// In degrees, and in degrees for the grid's whole width and height.
struct Sample {
  Vector degrees;
  Vector eastwards;
  Vector southwards;
};

/// At these shares of the grid's width and height.
Sample sample(const Georeference& grid, Vector shares) {
  const int side = side_of(grid);
  const Cubic across(shares.x, side);
  const Cubic down(shares.y, side);
  const auto point = [&](int c, int r) { return grid.lon_lat.at((down.first + r) * side + across.first + c); };
  const Vector base{point(0, 0)[0], point(0, 0)[1]};
  Sample sum{base, {}, {}};
  for (int r = 0; r < down.count; ++r) {
    for (int c = 0; c < across.count; ++c) {
      Vector apart = Vector{point(c, r)[0], point(c, r)[1]} - base;
      if (std::abs(apart.x) > 180) apart.x = std::remainder(apart.x, 360);
      sum.degrees = sum.degrees + apart * (across.weights[c] * down.weights[r]);
      sum.eastwards = sum.eastwards + apart * (across.slopes[c] * down.weights[r]);
      sum.southwards = sum.southwards + apart * (across.weights[c] * down.slopes[r]);
    }
  }
  return sum;
}

}  // namespace

/// By Newton's method.
Vector cell_at(Vector degrees, const Georeference& grid) {
  constexpr int kMostSteps = 8;
  Vector shares{0.5, 0.5};
  for (int steps = 0; steps < kMostSteps; ++steps) {
    const auto [here, eastwards, southwards] = sample(grid, shares);
    const Vector miss{std::remainder(here.x - degrees.x, 360), here.y - degrees.y};
    const Vector step = Vector{cross(miss, southwards), cross(eastwards, miss)} * (1 / cross(eastwards, southwards));
    shares = shares - step;
    if (!(length(shares) < 10)) return {HUGE_VAL, HUGE_VAL};
    if (length(step) < 1e-7) break;
  }
  return {shares.x * double(grid.width), shares.y * double(grid.height)};
}

Georeference divided_into_cells(const Georeference& plots, double cell_m) {
  const Vector exact{double(plots.width) * plots.cell_m / cell_m, double(plots.height) * plots.cell_m / cell_m};
  Georeference cells = plots;
  cells.width = std::int64_t(std::ceil(exact.x - 1e-6));
  cells.height = std::int64_t(std::ceil(exact.y - 1e-6));
  cells.cell_m = cell_m;
  if (length(Vector{double(cells.width), double(cells.height)} - exact) < 1e-5) return cells;
  const int side = side_of(plots);
  const Vector gap =
      Vector{double(cells.width) / exact.x, double(cells.height) / exact.y} * (1.0 / std::max(side - 1, 1));
  for (int r = 0; r < side; ++r) {
    for (int c = 0; c < side; ++c) {
      const Vector degrees = sample(plots, {c * gap.x, r * gap.y}).degrees;
      auto& [longitude, latitude] = cells.lon_lat.at(r * side + c);
      longitude += std::remainder(degrees.x - longitude, 360);
      latitude = degrees.y;
    }
  }
  return cells;
}

}  // namespace tickgrid::models::fire
