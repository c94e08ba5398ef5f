#include "wildfire/positions.hpp"

#include <algorithm>
#include <cmath>

namespace tickgrid::models::fire {
namespace {

/// A place that is this near was probably meant in degrees too, though it misses the landscape.
constexpr double kNear_deg = 1;

bool is_near(double longitude, double latitude, const Georeference& grid) {
  if (longitude < -180 || longitude > 360 || std::abs(latitude) > 90) return false;
  return std::ranges::any_of(grid.lon_lat, [&](const std::array<double, 2>& known) {
    return std::abs(latitude - known[1]) <= kNear_deg &&
           std::abs(std::remainder(longitude - known[0], 360)) <= kNear_deg;
  });
}

/// Whole cells and their centres are taken at their word, so that every cell can be named.
bool may_be_degrees(std::span<const Vector> points, const Georeference& grid) {
  const auto is_round = [](Vector at) { return 2 * at.x == std::floor(2 * at.x) && 2 * at.y == std::floor(2 * at.y); };
  return !std::ranges::all_of(points, is_round) &&
         (std::ranges::all_of(points, [&](Vector at) { return is_near(at.x, at.y, grid); }) ||
          std::ranges::all_of(points, [&](Vector at) { return is_near(at.y, at.x, grid); }));
}

bool may_be_metres(Vector point, const Georeference& grid) {
  const Vector cell = Vector{point.x - grid.west_m, grid.north_m - point.y} * (1 / grid.cell_m);
  return cell.x >= 0 && cell.x <= double(grid.width) && cell.y >= 0 && cell.y <= double(grid.height);
}

bool lies_outside(std::span<const Vector> points, double radius, const Georeference& grid) {
  const auto [west, east] = std::ranges::minmax(points, {}, &Vector::x);
  const auto [north, south] = std::ranges::minmax(points, {}, &Vector::y);
  return east.x < -radius || west.x > double(grid.width) + radius || south.y < -radius ||
         north.y > double(grid.height) + radius;
}

}  // namespace

std::optional<std::string> doubt_about_positions(std::span<const Vector> points, double radius,
                                                 const Georeference& grid) {
  const bool is_degrees = may_be_degrees(points, grid);
  if (!is_degrees && (points.empty() || !lies_outside(points, radius, grid))) return std::nullopt;
  const std::string cells = "; write cells from the north-west corner, with x from 0 to " + std::to_string(grid.width) +
                            " and y from 0 to " + std::to_string(grid.height);
  const std::string or_file = " converts them, and a scenario may name a GeoJSON file instead";
  if (is_degrees) {
    return "seems to be in longitude and latitude" + cells + ". Python's run.cell_at_lon_lat()" + or_file +
           ". If these are cells, round them to whole numbers";
  }
  if (std::ranges::any_of(points, [&](Vector point) { return may_be_metres(point, grid); }))
    return "lies outside the landscape, and seems to be in metres" + cells + ". Python's run.cell_at()" + or_file;
  // A single point has a range for each number, which says more.
  return points.size() == 1 ? std::nullopt : std::optional("lies outside the landscape" + cells);
}

}  // namespace tickgrid::models::fire
