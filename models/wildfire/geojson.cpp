#include "wildfire/geojson.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

/// The inverse of interpolating the grid's mesh of longitudes and latitudes, by Newton's method.
Vector cell_at(Vector degrees, const Georeference& grid) {
  constexpr int kSteps = 8;
  const std::int64_t side = std::lround(std::sqrt(double(grid.lon_lat.size())));
  const auto gaps = double(side - 1);
  Vector at{gaps / 2, gaps / 2};
  for (int step = 0; step < kSteps; ++step) {
    const auto x = std::int64_t(std::clamp(at.x, 0.0, gaps - 1));
    const auto y = std::int64_t(std::clamp(at.y, 0.0, gaps - 1));
    const auto miss_at = [&](int dx, int dy) {
      const auto [longitude, latitude] = grid.lon_lat.at((y + dy) * side + x + dx);
      return Vector{std::remainder(longitude - degrees.x, 360), latitude - degrees.y};
    };
    const auto blend = [](Vector a, Vector b, double share) { return a + (b - a) * share; };
    const Vector share = at - Vector{double(x), double(y)};
    const Vector north = blend(miss_at(0, 0), miss_at(1, 0), share.x);
    const Vector south = blend(miss_at(0, 1), miss_at(1, 1), share.x);
    const Vector eastwards = blend(miss_at(1, 0) - miss_at(0, 0), miss_at(1, 1) - miss_at(0, 1), share.y);
    const Vector miss = blend(north, south, share.y);
    const double area = cross(eastwards, south - north);
    at = at - Vector{cross(miss, south - north), cross(eastwards, miss)} * (1 / area);
    if (!(length(at) < 10 * gaps)) return {HUGE_VAL, HUGE_VAL};
  }
  return {at.x / gaps * double(grid.width), at.y / gaps * double(grid.height)};
}

Vector read_position(const Settings& position, const Georeference& grid) {
  const std::vector<Settings> numbers = position.list();
  if (numbers.size() < 2) position.refuse("must be [longitude, latitude]");
  const Vector degrees{numbers[0].number(-HUGE_VAL, HUGE_VAL), numbers[1].number(-HUGE_VAL, HUGE_VAL)};
  const bool is_on_earth = std::abs(degrees.x) <= 360 && std::abs(degrees.y) <= 90;
  const Vector cell = is_on_earth ? cell_at(degrees, grid) : Vector{HUGE_VAL, HUGE_VAL};
  const auto side = double(std::max(grid.width, grid.height));
  if (std::min(cell.x, cell.y) < -side || std::max(cell.x, cell.y) > 2 * side)
    position.refuse("is far from the landscape; write [longitude, latitude], as ogr2ogr -t_srs EPSG:4326 does");
  return cell;
}

Rings read_rings(const Settings& polygon, const Georeference& grid) {
  Rings rings;
  for (const Settings& ring : polygon.list()) {
    std::vector<Vector>& corners = rings.emplace_back();
    for (const Settings& position : ring.list()) corners.push_back(read_position(position, grid));
    if (corners.size() < 3) ring.refuse("must have at least three points");
  }
  return rings;
}

void add_polygons(const Settings& object, const Georeference& grid, std::vector<Rings>& polygons) {
  const std::string type = object["type"].text();
  if (type == "FeatureCollection" || type == "GeometryCollection") {
    for (const Settings& part : object[type == "FeatureCollection" ? "features" : "geometries"].list())
      add_polygons(part, grid, polygons);
  } else if (type == "Feature") {
    add_polygons(object["geometry"], grid, polygons);
  } else if (type == "MultiPolygon") {
    for (const Settings& polygon : object["coordinates"].list()) polygons.push_back(read_rings(polygon, grid));
  } else if (type == "Polygon") {
    polygons.push_back(read_rings(object["coordinates"], grid));
  } else {
    object["type"].refuse("must be a Polygon or a MultiPolygon, as only those say what has not burnt");
  }
}

}  // namespace

std::vector<Rings> read_polygons(const Settings& geojson, const Georeference& grid) {
  geojson.ignore();
  if (grid.lon_lat.size() < 4) geojson.refuse("this landscape has no longitudes; send the perimeter in cells");
  std::vector<Rings> polygons;
  add_polygons(geojson, grid, polygons);
  std::erase_if(polygons, [](const Rings& rings) { return rings.empty(); });
  return polygons;
}

}  // namespace tickgrid::models::fire
