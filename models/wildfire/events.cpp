#include "wildfire/events.hpp"

#include <algorithm>
#include <sstream>

#include "wildfire/positions.hpp"

namespace tickgrid::models::fire {
namespace {

/// A line of this half width leaves no gap between cells, not even at their corners.
constexpr double kThinnestHalfWidth = 0.75;
/// An edge of this half width takes only cells that it passes through, and none that it merely borders.
constexpr double kHalfWidthOfRim = 0.49;
constexpr double kWidest_m = 20'000;
constexpr double kUsualFirebreak_m = 10;
constexpr std::size_t kMostCondensedLetters = 4 << 20;
/// Tracing takes a few seconds for so many cells.
constexpr double kLongestOutline = 50e6;
constexpr const char* kMissesLandscape =
    "has no polygon on the landscape, and would put out the whole fire; send that fire's perimeter";

/// Whether the ring might fit between the cells that a rim takes. Twice the area over the length is 0.5 for a whole
/// cell, and at most 0.22 for what fits there.
bool is_sliver(const std::vector<Vector>& ring) {
  double twice_area = 0;
  double around = 0;
  for (std::size_t n = 1; n < ring.size(); ++n) {
    twice_area += cross(ring[n - 1] - ring[0], ring[n] - ring[0]);
    around += length(ring[n] - ring[n - 1]);
  }
  return std::abs(twice_area) <= 0.4 * around;
}

bool encloses(const std::vector<Vector>& ring, Vector point) {
  bool is_inside = false;
  for (std::size_t n = 1; n < ring.size(); ++n) {
    const Vector from = ring[n - 1] - point;
    const Vector to = ring[n] - point;
    if ((from.y > 0) != (to.y > 0) && (cross(from, to) > 0) == (to.y > 0)) is_inside = !is_inside;
  }
  return is_inside;
}

/// Whether a part of the perimeter might take no cell. A hole in its first ring, however small, is no such part.
bool may_miss_every_cell(const Rings& rings) {
  const auto is_sliver_beside = [&](const std::vector<Vector>& ring) {
    // A hole may touch the outer ring, but then with only one of its corners.
    return is_sliver(ring) && !encloses(rings[0], ring[0]) && !encloses(rings[0], ring[1]);
  };
  return is_sliver(rings[0]) || std::any_of(rings.begin() + 1, rings.end(), is_sliver_beside);
}

Rings closed(Rings rings) {
  for (std::vector<Vector>& ring : rings) ring.push_back(ring.front());
  return rings;
}

double half_width_of_rim(const Rings& rings) {
  return may_miss_every_cell(rings) ? kThinnestHalfWidth : kHalfWidthOfRim;
}

Shape polygon_of(const Rings& rings, double radius) {
  return {Polyline(rings), true, std::max(radius, half_width_of_rim(rings))};
}

/// A condensed observation has a stencil for each polygon, with dots after it. A short one has many, so that the memory
/// that is set aside for its text has room for its shape.
std::size_t dots_after(const std::string& stencil) { return 88 - std::min<std::size_t>(stencil.size() / 3, 87); }

Bounds cells_of(const Georeference& grid) { return {0, 0, grid.width - 1, grid.height - 1}; }

/// The cells of the landscape's tiles, and those that touch them.
Bounds around_tiles_of(const Georeference& grid) {
  const auto end = [](std::int64_t cells) { return (cells + kTileSide - 1) / kTileSide * kTileSide; };
  return {-1, -1, end(grid.width), end(grid.height)};
}

/// Those along its rings, and one for each row that they span.
double cells_to_trace(const Rings& rings) {
  double cells = 0;
  double north = HUGE_VAL;
  double south = -HUGE_VAL;
  for (const std::vector<Vector>& ring : rings) {
    for (std::size_t n = 1; n < ring.size(); ++n) cells += length(ring[n] - ring[n - 1]);
    north = std::min(north, ring[0].y);
    south = std::max(south, ring[0].y);
  }
  return cells + south - north;
}

std::vector<Settings> pair_in(const Settings& point) {
  std::vector<Settings> pair = point.list();
  if (pair.size() != 2) point.refuse("must be [x, y]");
  return pair;
}

Vector anywhere(const Settings& x, const Settings& y) {
  constexpr double kFarthest = 1e9;
  return {x.number(-kFarthest, kFarthest), y.number(-kFarthest, kFarthest)};
}

}  // namespace

Events::Events(Georeference grid, Milliseconds tick_ms, Calendar calendar)
    : grid_(std::move(grid)), tick_ms_(tick_ms), calendar_(calendar) {}

void Events::require_cells(const Settings& shape, const std::vector<Settings>& chains, double radius) const {
  std::vector<Vector> points;
  for (const Settings& chain : chains) {
    for (const Settings& point : chain.list()) {
      const std::vector<Settings> pair = pair_in(point);
      points.push_back(anywhere(pair[0], pair[1]));
    }
  }
  if (const auto doubt = doubt_about_positions(points, radius, grid_)) shape.refuse_if_new(*doubt);
}

void Events::require_cells(const Settings& ignition) const {
  const double radius = number_or(ignition, "radius_m", 0, 0, kWidest_m) / grid_.cell_m;
  if (const auto line = ignition.find("line")) {
    require_cells(*line, {*line}, radius);
  } else if (const auto rings = ignition.find("perimeter")) {
    require_cells(*rings, rings->list(), radius);
  } else if (const auto doubt = doubt_about_positions(std::array{anywhere(ignition["x"], ignition["y"])}, 0, grid_)) {
    ignition.refuse_if_new(*doubt);
  }
}

/// A line may run off the edge of the landscape, though not absurdly far.
Vector Events::read_position(const Settings& x, const Settings& y, double cells_per_unit) const {
  const double side = double(std::max(grid_.width, grid_.height)) / cells_per_unit;
  return Vector{x.number(-side, 2 * side), y.number(-side, 2 * side)} * cells_per_unit;
}

std::vector<Vector> Events::read_points(const Settings& points, double cells_per_unit) const {
  std::vector<Vector> corners;
  for (const Settings& point : points.list()) {
    const std::vector<Settings> pair = pair_in(point);
    corners.push_back(read_position(pair[0], pair[1], cells_per_unit));
  }
  if (corners.size() < 2) points.refuse("must have at least two points");
  return corners;
}

Rings Events::read_rings(const Settings& rings, double cells_per_unit) const {
  Rings chains;
  for (const Settings& ring : rings.list()) chains.push_back(read_points(ring, cells_per_unit));
  if (chains.empty()) rings.refuse("must have at least one ring of points");
  return chains;
}

Shape Events::read_shape(const Settings& table, double cells_per_unit) const {
  const double radius = number_or(table, "radius_m", 0, 0, kWidest_m) / grid_.cell_m;
  if (const auto line = table.find("line")) {
    return {Polyline({read_points(*line, cells_per_unit)}), false, std::max(radius, kThinnestHalfWidth)};
  }
  if (const auto rings = table.find("perimeter")) return polygon_of(closed(read_rings(*rings, cells_per_unit)), radius);
  const auto cell = [&](std::string_view key, std::int64_t cells) {
    const double at = table[key].number(0, double(cells) / cells_per_unit) * cells_per_unit;
    return std::uint32_t(std::min(at, double(cells - 1)));
  };
  const Vector centre = centre_of({cell("x", grid_.width), cell("y", grid_.height)});
  return {Polyline({std::vector{centre, centre}}), false, radius};
}

Ignition Events::schedule_ignition(const Settings& table, double cells_per_unit) {
  constexpr double kLatest_s = (kNeverMs - 1000) / 1000.0;
  double at_s = number_or(table, "time_s", 0, 0, kLatest_s);
  if (const auto time = table.find("time")) at_s = std::min(calendar_.seconds_until(*time), kLatest_s);
  const auto at_ms = Milliseconds(at_s * 1000);
  Ignition ignition{read_shape(table, cells_per_unit), at_ms, ignitions_added_};
  add_ignition(ignition.shape, at_ms / tick_ms_, at_ms);
  return ignition;
}

IgnitionSite Events::ignite(const Settings& input, Tick tick) {
  require_cells(input);
  return add_ignition(read_shape(input, 1), tick, Milliseconds(tick) * tick_ms_);
}

/// Their rings are closed.
std::vector<Rings> Events::read_observed(const Settings& perimeter) const {
  if (perimeter.is_list()) require_cells(perimeter, perimeter.list(), 0);
  std::vector<Rings> polygons =
      perimeter.is_list() ? std::vector(1, read_rings(perimeter, 1)) : read_polygons(perimeter, grid_);
  for (Rings& rings : polygons) rings = closed(std::move(rings));
  return polygons;
}

std::vector<std::string> Events::condense_observation(const Settings& input, std::size_t most_bytes) const {
  const char* const too_long = "has too long an outline for cells so small; smooth it, as ogr2ogr -simplify does";
  const Settings perimeter = input["perimeter"];
  const std::vector<Rings> polygons = read_observed(perimeter);
  double cells = 0;
  for (const Rings& rings : polygons) cells += cells_to_trace(rings);
  if (cells > kLongestOutline) perimeter.refuse(too_long);
  std::string text;
  bool is_on_landscape = false;
  for (const Rings& rings : polygons) {
    const std::string one =
        Stencil::trace(rings, half_width_of_rim(rings), around_tiles_of(grid_), kMostCondensedLetters);
    if (one.empty()) continue;
    is_on_landscape = is_on_landscape || polygon_of(rings, 0).bounds().overlaps(cells_of(grid_));
    text += one + std::string(dots_after(one), '.');
    if (text.size() > kMostCondensedLetters) perimeter.refuse(too_long);
  }
  if (!is_on_landscape) perimeter.refuse(kMissesLandscape);
  return ObservedParts::inputs_for(text, most_bytes);
}

std::vector<Shape> Events::take_condensed(const Settings& input, Tick tick) {
  std::vector<Shape> shapes;
  std::istringstream text(parts_.take_text(input, tick));
  std::size_t letters = 0;
  for (std::string one; std::getline(text, one, '.');) {
    if (one.empty()) continue;
    std::optional<Stencil> stencil = Stencil::read(one, around_tiles_of(grid_));
    letters += one.size() + dots_after(one);
    if (!stencil || letters > text.view().size())
      input["cells"].refuse("is damaged, or of another landscape; copy the log's line as it is");
    shapes.emplace_back(*std::move(stencil));
  }
  return shapes;
}

IgnitionSite Events::observe(const Settings& input, Tick tick) {
  const bool is_condensed = input.find("cells").has_value();
  const Settings perimeter = input[is_condensed ? "cells" : "perimeter"];
  std::vector<Shape> shapes;
  if (is_condensed) {
    shapes = take_condensed(input, tick);
  } else {
    for (const Rings& rings : read_observed(perimeter)) shapes.push_back(polygon_of(rings, 0));
  }
  if (std::ranges::none_of(shapes, [&](const Shape& shape) { return shape.bounds().overlaps(cells_of(grid_)); }))
    perimeter.refuse(kMissesLandscape);
  for (Shape& shape : shapes) add_ignition(std::move(shape), tick, Milliseconds(tick) * tick_ms_);
  observations_.replace({.first = tick, .last = tick}, tick);
  return {tick, cells_of(grid_)};
}

Mask Events::enclosed(Point origin, Tick tick) const {
  Mask inside{};
  for (const Ignition* ignition : ignitions({origin.x, origin.y, kTileSide}, tick)) {
    if (ignition->at_ms != tick * tick_ms_) continue;
    const Shape::Cover cover = ignition->shape.cover(origin);
    for (int r = 0; r < kTileSide; ++r) inside[r] |= cover.all[r] & ~cover.rim[r];
  }
  return inside;
}

IgnitionSite Events::add_ignition(Shape shape, Tick tick, Milliseconds at_ms) {
  const Bounds bounds = shape.bounds();
  ignitions_.add({bounds, tick, tick}, {std::move(shape), at_ms, ignitions_added_++});
  return {tick, bounds};
}

bool Events::ignites(Square square, Tick tick) const {
  return ignitions_.any_of({surroundings(square, 0), tick, tick},
                           [&](const Ignition& ignition) { return ignition.shape.may_touch(square); });
}

std::vector<const Ignition*> Events::ignitions(Square square, Tick tick) const {
  std::vector<const Ignition*> found;
  ignitions_.for_each({surroundings(square, 0), tick, tick}, [&](const Ignition& ignition) {
    if (ignition.shape.may_touch(square)) found.push_back(&ignition);
  });
  std::ranges::sort(found, {}, &Ignition::number);
  return found;
}

double Events::half_width_of(const Settings& firebreak) const {
  return number_or(firebreak, "width_m", kUsualFirebreak_m, 0, kWidest_m) / grid_.cell_m / 2;
}

void Events::cut_firebreak(const Settings& input, Tick tick) {
  const double half_width = half_width_of(input);
  require_cells(input["line"], {input["line"]}, half_width);
  firebreaks_.add(Polyline::grouped_by_place(read_points(input["line"], 1)), std::max(half_width, kThinnestHalfWidth),
                  tick);
}

void Events::add_barrier(const Settings& table, double cells_per_unit) {
  firebreaks_.add(Polyline::grouped_by_place(read_points(table["line"], cells_per_unit)),
                  std::max(half_width_of(table), kThinnestHalfWidth), 0);
}

}  // namespace tickgrid::models::fire
