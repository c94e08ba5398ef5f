#include "http/map_tile.hpp"

#include <cmath>
#include <numbers>

namespace tickgrid::http {
namespace {

using Pair = std::array<double, 2>;
using std::numbers::pi;

constexpr int kMeshSide = 9;
constexpr int kNewtonSteps = 5;

/// Bilinear, in a square mesh that spans 0..1 on each axis, and continued beyond its edges.
Pair interpolate(std::span<const Pair> mesh, i64 side, Pair at) {
  const auto gaps = double(side - 1);
  const auto column = int(std::clamp(at[0] * gaps, 0.0, gaps - 1));
  const auto row = int(std::clamp(at[1] * gaps, 0.0, gaps - 1));
  const Pair* corner = &mesh[row * side + column];
  const auto along = [&](int axis) {
    const double u = at[0] * gaps - column;
    return blend(blend(corner[0][axis], corner[1][axis], u), blend(corner[side][axis], corner[side + 1][axis], u),
                 at[1] * gaps - row);
  };
  return {along(0), along(1)};
}

/// The inverse of interpolate(), by Newton's method.
Pair locate(std::span<const Pair> mesh, Pair wanted) {
  constexpr double kNudge = 1e-4;
  const i64 side = std::lround(std::sqrt(mesh.size()));
  Pair at{0.5, 0.5};
  for (int step = 0; step < kNewtonSteps; ++step) {
    const Pair here = interpolate(mesh, side, at);
    const auto slope = [&](Pair there) { return Pair{(there[0] - here[0]) / kNudge, (there[1] - here[1]) / kNudge}; };
    const Pair across = slope(interpolate(mesh, side, {at[0] + kNudge, at[1]}));
    const Pair down = slope(interpolate(mesh, side, {at[0], at[1] + kNudge}));
    const Pair miss{wanted[0] - here[0], wanted[1] - here[1]};
    const double determinant = across[0] * down[1] - across[1] * down[0];
    if (!std::isnormal(determinant)) break;
    at[0] += (miss[0] * down[1] - miss[1] * down[0]) / determinant;
    at[1] += (across[0] * miss[1] - across[1] * miss[0]) / determinant;
  }
  return at;
}

/// From longitude and latitude to the world's square, 0..1 from its north-west corner.
Pair mercator(Pair lon_lat) {
  return {lon_lat[0] / 360 + 0.5, 0.5 - std::asinh(std::tan(lon_lat[1] * pi / 180)) / (2 * pi)};
}

/// The same meridian, within half a turn of `near`.
double nearest_turn(double lon, double near) { return lon + 360 * std::round((near - lon) / 360); }

std::array<double, 4> bounds_of(std::span<const Pair> points) {
  const auto [west, east] = std::ranges::minmax(points, {}, [](Pair point) { return point[0]; });
  const auto [north, south] = std::ranges::minmax(points, {}, [](Pair point) { return point[1]; });
  return {west[0], north[1], east[0], south[1]};
}

}  // namespace

MapTile::MapTile(const Georeference& place, i64 zoom, i64 x, i64 y) {
  if (place.lon_lat.size() < 4) return;
  // Longitudes run on past 180, on the side of the world's seam that is nearer to the tile.
  const double tile_lon = std::ldexp(double(x) + 0.5, -int(zoom)) * 360 - 180;
  const double middle_lon = nearest_turn(place.lon_lat[place.lon_lat.size() / 2][0], tile_lon);
  std::vector<Pair> pixels;
  for (const auto& [lon, lat] : place.lon_lat) {
    const Pair world = mercator({nearest_turn(lon, middle_lon), lat});
    pixels.push_back({(std::ldexp(world[0], int(zoom)) - double(x)) * kMapTilePixels,
                      (std::ldexp(world[1], int(zoom)) - double(y)) * kMapTilePixels});
  }
  covered_ = bounds_of(pixels);
  for (double& edge : covered_) edge = std::clamp<double>(edge, 0, kMapTilePixels);
  const auto [left, top, right, bottom] = covered_;
  if (left >= right || top >= bottom) return;

  for (int row = 0; row < kMeshSide; ++row) {
    for (int column = 0; column < kMeshSide; ++column) {
      const Pair at = locate(pixels, {std::lerp(left, right, column / (kMeshSide - 1.0)),
                                      std::lerp(top, bottom, row / (kMeshSide - 1.0))});
      mesh_.push_back({at[0] * double(place.width), at[1] * double(place.height)});
    }
  }
  const auto [west, north, east, south] = bounds_of(mesh_);
  // No smaller than a pixel, or some patches would fall between two.
  const auto step = i64(std::ceil(
      std::clamp(std::max((east - west) / (right - left), (south - north) / (bottom - top)), 1.0, double(kMapSide))));
  const auto first = [&](double edge, i64 end) { return i64(std::clamp(edge, 0.0, double(end))) / step * step; };
  const auto beyond = [&](double edge, i64 end) { return edge < 0 ? 0 : std::min(first(edge, end) + step, end); };
  grid::Box box{first(west, place.width), first(north, place.height)};
  box.width = beyond(east, place.width) - box.x;
  box.height = beyond(south, place.height) - box.y;
  if (box.width > 0 && box.height > 0) window_ = grid::Window{box, step, grid::Reduce::max};
}

std::optional<u64> MapTile::patch_at(int column, int row) const {
  const auto [left, top, right, bottom] = covered_;
  const Pair at{(column + 0.5 - left) / (right - left), (row + 0.5 - top) / (bottom - top)};
  if (!window_ || std::min(at[0], at[1]) < 0 || std::max(at[0], at[1]) > 1) return std::nullopt;
  const Pair cell = interpolate(mesh_, kMeshSide, at);
  const grid::Box& box = window_->box;
  const i64 x = i64(std::floor(cell[0])) - box.x;
  const i64 y = i64(std::floor(cell[1])) - box.y;
  if (x < 0 || y < 0 || x >= box.width || y >= box.height) return std::nullopt;
  return y / window_->step * window_->columns() + x / window_->step;
}

}  // namespace tickgrid::http
