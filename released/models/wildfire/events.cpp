#include "wildfire/events.hpp"

#include <algorithm>
#include <sstream>

#include "wildfire/nesting.hpp"
#include "wildfire/positions.hpp"
#include "wildfire/ring_text.hpp"
#include "wildfire/slivers.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::int64_t kAside = Firebreaks::kFarthestAside;
/// An edge of this half width takes only cells that it passes through, and none that it merely borders.
constexpr double kHalfWidthOfRim = 0.49;
constexpr double kWidest_m = 20'000;
constexpr double kUsualFirebreak_m = 10;
constexpr std::size_t kMostCondensedLetters = 4 << 20;
/// Tracing takes a few seconds for so many cells.
constexpr double kLongestOutline = 50e6;
/// So many take a few seconds.
constexpr double kMostSliverChecks = 500e6;
/// No perimeter is of this very moment, but what has burnt since it was seen is erased.
constexpr double kOldestObservation_s = 15 * 60;
constexpr const char* kMissesLandscape =
    "has no polygon on the landscape, and would put out the whole fire; send that fire's perimeter";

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

Rings closed(Rings rings) {
  for (std::vector<Vector>& ring : rings) ring.push_back(ring.front());
  return rings;
}

/// Closes the rings, and settles each part that might take no cell.
Rings completed(Rings rings) {
  rings = closed(std::move(rings));
  if (is_sliver(rings[0])) settle_in_cells(rings[0]);
  for (const std::size_t ring : slivers_outside_first(rings)) settle_in_cells(rings[ring]);
  return rings;
}

/// Whether the cells of a road might hide it. One that is drawn around whole cells, as a run's own is, means just
/// those.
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

/// A condensed observation has a stencil for each polygon, then its thin rings, and dots. A short one has many, so that
/// the memory that is set aside for its text has room for its shape.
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

void Events::require_rings_of_cells(const Settings& perimeter, double radius) const {
  require_cells(perimeter, perimeter.list(), radius);
  if (const auto ring = overlapping_ring(closed(read_rings(perimeter, 1)))) {
    perimeter.list()[*ring].refuse_if_new(
        "overlaps another ring, so it may be a hole or more fire; join them, or give them as polygons of GeoJSON");
  }
}

void Events::require_present(const Settings& perimeter, std::span<const double> seen_s, Tick tick) const {
  const auto date_at = [&](double time_s) {
    Moment moment = calendar_.start().value_or(Moment{});
    moment.time += std::chrono::seconds(std::int64_t(time_s));
    return moment.text();
  };
  const double tick_s = tick_ms_ / 1000.0;
  const double now_s = double(tick) * tick_s;
  for (const double time_s : seen_s) {
    if (std::abs(time_s - now_s) <= std::max(kOldestObservation_s, tick_s)) continue;
    perimeter.refuse_if_new("has the time " + date_at(time_s) + ", but the run is at " + date_at(now_s) + "; " +
                            (time_s < now_s ? "start a run from it, or send it to a branch of that time"
                                            : "send it when the run has got there") +
                            ", or remove its time if it shows the fire of now");
  }
}

void Events::require_cells(const Settings& ignition) const {
  const double radius = number_or(ignition, "radius_m", 0, 0, kWidest_m) / grid_.cell_m;
  if (const auto line = ignition.find("line")) {
    require_cells(*line, {*line}, radius);
  } else if (const auto rings = ignition.find("perimeter")) {
    require_rings_of_cells(*rings, radius);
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
  if (const auto rings = table.find("perimeter"))
    return polygon_of(completed(read_rings(*rings, cells_per_unit)), radius);
  const auto along = [&](std::string_view key, std::int64_t cells) {
    const double at = table[key].number(0, double(cells) / cells_per_unit) * cells_per_unit;
    // A whole number names a cell.
    return std::min(at == std::floor(at) ? at + 0.5 : at, double(cells) - kSlack);
  };
  return {Vector{along("x", grid_.width), along("y", grid_.height)}, radius};
}

Milliseconds Events::time_of(const Settings& ignition) const {
  constexpr double kLatest_s = (kNeverMs - 1000) / 1000.0;
  double at_s = number_or(ignition, "time_s", 0, 0, kLatest_s);
  if (const auto time = ignition.find("time")) at_s = std::min(calendar_.seconds_until(*time), kLatest_s);
  return Milliseconds(at_s * 1000);
}

void Events::add_rim_ages(const Settings& rim) {
  has_earlier_fire_ = true;
  const Milliseconds lit_ms = time_of(rim);
  std::istringstream numbers(rim["ages"].text());
  for (double east_m = 0, south_m = 0, age_s = 0; numbers >> east_m >> south_m >> age_s;) {
    const Vector at{east_m / grid_.cell_m, south_m / grid_.cell_m};
    if (std::min(at.x, at.y) >= 0 && at.x < double(grid_.width) && at.y < double(grid_.height))
      rim_ages_->add(lit_ms, {{std::uint32_t(at.x), std::uint32_t(at.y)}, age_s * 1000});
  }
}

Ignition Events::schedule_ignition(const Settings& table, double cells_per_unit, std::uint32_t fire_age_s) {
  const Milliseconds at_ms = time_of(table);
  Ignition ignition{
      .shape = read_shape(table, cells_per_unit), .at_ms = at_ms, .number = ignitions_added_, .fire_age_s = fire_age_s};
  add_ignition(ignition);
  scheduled_ = ignitions_added_;
  return ignition;
}

Ignition Events::read_live_ignition(const Settings& input, Tick tick) const {
  return {read_shape(input, 1), Milliseconds(tick) * tick_ms_};
}

IgnitionSite Events::ignite(const Settings& input, Tick tick) {
  require_cells(input);
  return add_ignition(read_live_ignition(input, tick));
}

/// Their rings are closed.
std::vector<Rings> Events::read_observed(const Settings& perimeter) const {
  if (perimeter.is_list()) require_rings_of_cells(perimeter, 0);
  std::vector<Rings> polygons =
      perimeter.is_list() ? std::vector(1, read_rings(perimeter, 1)) : read_polygons(perimeter, grid_);
  double checks = 0;
  for (const Rings& rings : polygons) checks += sliver_checks(closed(rings));
  if (checks > kMostSliverChecks)
    perimeter.refuse_if_new("has too many specks for so jagged an outline; remove the rings smaller than a cell");
  for (Rings& rings : polygons) rings = completed(std::move(rings));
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
    const std::string one = Stencil::trace(rings, kHalfWidthOfRim, around_tiles_of(grid_), kMostCondensedLetters);
    if (one.empty()) continue;
    is_on_landscape = is_on_landscape || polygon_of(rings, 0).bounds().overlaps(cells_of(grid_));
    text += one;
    for (const std::vector<Vector>& ring : rings) {
      if (is_thin(ring)) append_ring(ring, text);
    }
    text.append(dots_after(one), '.');
    if (text.size() > kMostCondensedLetters) perimeter.refuse(too_long);
  }
  if (!is_on_landscape) perimeter.refuse(kMissesLandscape);
  return ObservedParts::inputs_for(text, times_seen_s(perimeter, calendar_), most_bytes);
}

std::vector<Shape> Events::take_condensed(const Settings& input, Tick tick) {
  std::vector<Shape> shapes;
  std::istringstream text(parts_.take_text(input, tick));
  std::size_t letters = 0;
  for (std::string one; std::getline(text, one, '.');) {
    if (one.empty()) continue;
    const std::string cells = one.substr(0, one.find(kBeforeRing));
    std::optional<Stencil> stencil = Stencil::read(cells, around_tiles_of(grid_));
    const std::optional<Rings> thin_rings = rings_in(std::string_view(one).substr(cells.size()));
    letters += one.size() + dots_after(cells);
    if (!stencil || !thin_rings || letters > text.view().size())
      input["cells"].refuse("is damaged, or of another landscape; copy the log's line as it is");
    shapes.emplace_back(*std::move(stencil), *thin_rings);
  }
  return shapes;
}

IgnitionSite Events::observe(const Settings& input, Tick tick) {
  const bool is_condensed = input.find("cells").has_value();
  const Settings perimeter = input[is_condensed ? "cells" : "perimeter"];
  std::vector<Shape> shapes;
  std::vector<double> seen_s = times_seen_s(perimeter, calendar_);
  if (is_condensed) {
    if (const auto times = input.find("seen_s")) {
      for (const Settings& time : times->list()) seen_s.push_back(time.number(-1e12, 1e12));
    }
    shapes = take_condensed(input, tick);
  } else {
    for (const Rings& rings : read_observed(perimeter)) shapes.push_back(polygon_of(rings, 0));
  }
  if (std::ranges::none_of(shapes, [&](const Shape& shape) { return shape.bounds().overlaps(cells_of(grid_)); }))
    perimeter.refuse(kMissesLandscape);
  require_present(perimeter, seen_s, tick);
  observations_.replace({.first = tick, .last = tick}, {tick, ignitions_added_});
  for (Shape& shape : shapes)
    add_ignition({.shape = std::move(shape), .at_ms = Milliseconds(tick) * tick_ms_, .is_observed = true});
  return {tick, cells_of(grid_)};
}

Mask Events::cells_lit(Point origin, Milliseconds at_ms) const {
  Mask inside{};
  for (const Ignition* ignition : ignitions({origin.x, origin.y, kTileSide}, at_ms / tick_ms_)) {
    if (ignition->at_ms != at_ms) continue;
    const Mask cells = ignition->shape.cover(origin).all;
    for (int r = 0; r < kTileSide; ++r) inside[r] |= cells[r];
  }
  return inside;
}

Shape::Cover Events::cover(const Ignition& ignition, Point origin) const {
  Shape::Cover cover = ignition.shape.cover(origin);
  const Square tile{origin.x, origin.y, kTileSide};
  const Firebreaks::Nearby firebreaks(firebreaks_, tile, 4 * kAside, ignition.at_ms / tick_ms_);
  if (!firebreaks.any()) return cover;
  const Square around = widened(tile, kAside);
  for (const Vector point :
       ignition.is_observed ? ignition.shape.points_of_thin_rings(around) : ignition.shape.points_if_thin(around)) {
    const std::optional<Point> cell = firebreaks.cell_in_place_of(point);
    if (!cell || std::max(cell->x - origin.x, cell->y - origin.y) >= kTileSide) continue;
    const std::uint64_t added = std::uint64_t{1} << (cell->x - origin.x) & ~cover.all[cell->y - origin.y];
    cover.all[cell->y - origin.y] |= added;
    cover.rim[cell->y - origin.y] |= added;
  }
  return cover;
}

IgnitionSite Events::add_ignition(Ignition ignition) {
  ignition.number = ignitions_added_++;
  const Tick tick = ignition.at_ms / tick_ms_;
  const Bounds bounds = ignition.shape.bounds();
  const Bounds wider{bounds.west - kAside, bounds.north - kAside, bounds.east + kAside, bounds.south + kAside};
  ignitions_.add({wider, tick, tick}, std::move(ignition));
  return {tick, bounds};
}

/// An observation overrules the live inputs that came before it in its tick.
bool Events::may_light(const Ignition& ignition, Square square, Tick tick) const {
  if (observes(tick) && ignition.number >= scheduled_ &&
      ignition.number < observations_.latest_by(tick)->first_ignition)
    return false;
  if (ignition.shape.may_touch(square)) return true;
  return ignition.shape.may_touch(widened(square, kAside)) &&
         Firebreaks::Nearby(firebreaks_, square, 4 * kAside, tick).any();
}

bool Events::ignites(Square square, Tick tick) const {
  return ignitions_.any_of({surroundings(square, 0), tick, tick},
                           [&](const Ignition& ignition) { return may_light(ignition, square, tick); });
}

std::vector<const Ignition*> Events::ignitions(Square square, Tick tick) const {
  std::vector<const Ignition*> found;
  ignitions_.for_each({surroundings(square, 0), tick, tick}, [&](const Ignition& ignition) {
    if (may_light(ignition, square, tick)) found.push_back(&ignition);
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
  firebreaks_.add(Polyline::grouped_by_place(read_points(input["line"], 1)), half_width, tick);
}

void Events::add_barrier(const Settings& table, double cells_per_unit) {
  firebreaks_.add(Polyline::grouped_by_place(read_points(table["line"], cells_per_unit)), half_width_of(table), 0);
}

}  // namespace tickgrid::models::fire
