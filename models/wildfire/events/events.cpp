#include "wildfire/events/events.hpp"

#include <algorithm>
#include <sstream>

#include "wildfire/events/positions.hpp"
#include "wildfire/geometry/nesting.hpp"
#include "wildfire/geometry/polygons.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::int64_t kAside = Firebreaks::kFarthestAside;
constexpr double kWidest_m = 20'000;
constexpr double kUsualFirebreak_m = 10;
constexpr double kLatest_s = (kNeverMs - 1000) / 1000.0;
/// No perimeter is of this very moment, but what has burnt since it was seen is erased.
constexpr double kOldestObservation_s = 15 * 60;

std::vector<Settings> pair_in(const Settings& point) {
  std::vector<Settings> pair = point.list();
  if (pair.size() != 2) point.refuse("must be [x, y]");
  return pair;
}

Vector anywhere(const Settings& x, const Settings& y) {
  constexpr double kFarthest = 1e9;
  return {x.number(-kFarthest, kFarthest), y.number(-kFarthest, kFarthest)};
}

/// A whole number names a cell.
Shape point_of(Vector at, double radius, const Georeference& grid) {
  const auto along = [](double one, std::int64_t cells) {
    return std::clamp(one == std::floor(one) ? one + 0.5 : one, 0.0, double(cells) - kSlack);
  };
  return {Vector{along(at.x, grid.width), along(at.y, grid.height)}, radius};
}

std::optional<double> width_m_of(const Settings& firebreak) {
  const auto width_m = firebreak.find("width_m");
  return width_m ? std::optional(width_m->number(0, kWidest_m)) : std::nullopt;
}

}  // namespace

Events::Events(Georeference grid, Milliseconds tick_ms, const Calendar& calendar, int edition)
    : grid_(std::move(grid)), tick_ms_(tick_ms), calendar_(calendar), edition_(edition) {}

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
    if (!calendar_.start()) return std::to_string(std::int64_t(time_s)) + " s";
    Moment moment = *calendar_.start();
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
                            R"(, or add "ignore_times": true if it shows the fire of now)");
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
    return table[key].number(0, double(cells) / cells_per_unit) * cells_per_unit;
  };
  return point_of({along("x", grid_.width), along("y", grid_.height)}, radius, grid_);
}

/// Its lines are one shape, and so are its points if they are many, so that a live input's memory has room for them.
std::vector<Shape> Events::shapes_of(const Feature& feature, double radius_m) const {
  constexpr std::size_t kFewPoints = 2;
  const double radius = radius_m / grid_.cell_m;
  std::vector<Shape> shapes;
  Rings lines;
  Rings points;
  for (const auto& [kind, chains] : feature.figures) {
    const Vector at = chains[0][0];
    if (kind == Figure::Kind::polygon) {
      shapes.push_back(polygon_of(completed(chains), radius));
    } else if (kind == Figure::Kind::line) {
      lines.push_back(chains[0]);
    } else if (feature.figures.size() <= kFewPoints) {
      shapes.push_back(point_of(at, radius, grid_));
    } else {
      points.emplace_back(2, Vector{std::floor(at.x) + 0.5, std::floor(at.y) + 0.5});
    }
  }
  if (!lines.empty()) shapes.emplace_back(Polyline(lines), false, std::max(radius, kThinnestHalfWidth));
  if (!points.empty()) shapes.emplace_back(Polyline(points), false, radius);
  return shapes;
}

std::vector<Feature> Events::read_file(const std::string& key, Use use, const Settings& imported, double cells_per_plot,
                                       const Setup& setup) const {
  return read_features(
      {imported, use, Choices(setup.settings, key), setup.settings[key], cells_per_plot, setup.warn, edition_}, grid_,
      calendar_);
}

std::vector<Feature> Events::read_geojson(const Settings& input, const Settings& geojson, Use use) const {
  return read_features({.geojson = geojson, .use = use, .choices = Choices(input), .edition = edition_}, grid_,
                       calendar_.after_start());
}

void Events::check_places(const Settings& imported, const Setup& setup) const {
  read_file("places", Use::area, imported, 1, setup);
}

Milliseconds Events::time_of(const Settings& ignition) const {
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

std::vector<Ignition> Events::schedule_file(const Settings& imported, double cells_per_plot, const Setup& setup) {
  const auto fire_age_s = [](const Settings& table) {
    return std::uint32_t(number_or(table, "fire_age_s", 0, 0, UINT32_MAX));
  };
  std::vector<Ignition> scheduled;
  if (imported.is_list()) {
    for (const Settings& table : imported.list())
      scheduled.push_back(schedule_ignition(table, cells_per_plot, fire_age_s(table)));
    return scheduled;
  }
  const double usual_s = number_or(setup.settings, "ignitions_time_s", 0, 0, kNeverMs / 1000.0);
  for (const Feature& feature : read_file("ignitions", Use::ignition, imported, cells_per_plot, setup)) {
    const auto at_ms = Milliseconds(std::clamp(feature.time_s.value_or(usual_s), 0.0, kLatest_s) * 1000);
    for (Shape& shape : shapes_of(feature, feature.size_m.value_or(0))) {
      add_ignition(scheduled.emplace_back(Ignition{.shape = std::move(shape),
                                                   .at_ms = at_ms,
                                                   .number = ignitions_added_,
                                                   .fire_age_s = fire_age_s(feature.object["imported"])}));
    }
  }
  if (scheduled.empty()) setup.settings["ignitions"].refuse_if_new("lights nothing on the landscape; leave it out");
  scheduled_ = ignitions_added_;
  return scheduled;
}

std::vector<Ignition> Events::read_live_ignitions(const Settings& input, Tick tick) const {
  const Milliseconds at_ms = Milliseconds(tick) * tick_ms_;
  const auto geojson = input.find("geojson");
  if (!geojson) {
    require_cells(input);
    return {{read_shape(input, 1), at_ms}};
  }
  const double radius_m = number_or(input, "radius_m", 0, 0, kWidest_m);
  std::vector<Ignition> ignitions;
  for (const Feature& feature : read_geojson(input, *geojson, Use::ignition)) {
    if (feature.time_s) require_present(*geojson, std::array{*feature.time_s}, tick);
    for (Shape& shape : shapes_of(feature, feature.size_m.value_or(radius_m)))
      ignitions.push_back({std::move(shape), at_ms});
  }
  if (ignitions.empty()) geojson->refuse("has no fire on the landscape; write [longitude, latitude]");
  return ignitions;
}

IgnitionSite Events::ignite(const Settings& input, Tick tick) {
  std::optional<Bounds> bounds;
  for (Ignition& ignition : read_live_ignitions(input, tick)) {
    const Bounds own = add_ignition(std::move(ignition)).bounds;
    bounds = bounds.value_or(own).hull(own);
  }
  return {tick, bounds.value()};
}

Mask Events::cells_lit(Point origin, Milliseconds at_ms) const {
  Mask inside{};
  for (const Ignition* ignition : ignitions({origin.x, origin.y, kTileSide}, at_ms / tick_ms_)) {
    if (ignition->at_ms != at_ms) continue;
    const Mask cells = confined(ignition->shape.cover(origin), *ignition, origin).all;
    for (int r = 0; r < kTileSide; ++r) inside[r] |= cells[r];
  }
  return inside;
}

Shape::Cover Events::cover(const Ignition& ignition, Point origin) const {
  Shape::Cover cover = ignition.shape.cover(origin);
  const Square tile{origin.x, origin.y, kTileSide};
  const Firebreaks::Nearby firebreaks(firebreaks_, tile, 4 * kAside, ignition.at_ms / tick_ms_);
  if (!firebreaks.any()) return confined(cover, ignition, origin);
  const Square around = widened(tile, kAside);
  for (const Vector point :
       ignition.is_observed ? ignition.shape.points_of_thin_rings(around) : ignition.shape.points_if_thin(around)) {
    const std::optional<Point> cell = firebreaks.cell_in_place_of(point);
    if (!cell || std::max(cell->x - origin.x, cell->y - origin.y) >= kTileSide) continue;
    const std::uint64_t added = std::uint64_t{1} << (cell->x - origin.x) & ~cover.all[cell->y - origin.y];
    cover.all[cell->y - origin.y] |= added;
    cover.rim[cell->y - origin.y] |= added;
  }
  return confined(cover, ignition, origin);
}

IgnitionSite Events::add_ignition(Ignition ignition) {
  ignition.number = ignitions_added_++;
  const Tick tick = ignition.at_ms / tick_ms_;
  const Bounds bounds = ignition.shape.bounds();
  const Bounds wider{bounds.west - kAside, bounds.north - kAside, bounds.east + kAside, bounds.south + kAside};
  ignitions_.add({wider, tick, tick}, std::move(ignition));
  return {tick, bounds};
}

/// An observation of all the land overrules the live inputs that came before it in its tick.
bool Events::may_light(const Ignition& ignition, Square square, Tick tick) const {
  if (observes(tick) && ignition.number >= scheduled_ &&
      ignition.number < observations_.latest_by(tick)->first_ignition.value_or(0))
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

double Events::half_width_of(std::optional<double> width_m) const {
  return width_m.value_or(kUsualFirebreak_m) / grid_.cell_m / 2;
}

/// Each stands from the first tick that begins at or after its time.
void Events::add_firebreaks(const std::vector<Feature>& features, Tick earliest) {
  for (const Feature& feature : features) {
    const Tick tick = std::max(earliest, Tick(std::ceil(feature.time_s.value_or(0) * 1000 / tick_ms_)));
    Rings lines;
    for (const auto& [kind, chains] : feature.figures) {
      if (kind != Figure::Kind::point)
        std::ranges::copy(kind == Figure::Kind::polygon ? closed(chains) : chains, std::back_inserter(lines));
    }
    if (lines.empty()) continue;
    firebreaks_.add(lines.size() == 1 ? Polyline::grouped_by_place(lines[0]) : Polyline(lines),
                    half_width_of(feature.size_m), tick);
  }
}

void Events::cut_firebreak(const Settings& input, Tick tick) {
  const std::optional<double> width_m = width_m_of(input);
  if (const auto geojson = input.find("geojson")) {
    std::vector<Feature> features = read_geojson(input, *geojson, Use::barrier);
    if (features.empty()) geojson->refuse("has no line on the landscape; write [longitude, latitude]");
    for (Feature& feature : features) feature.size_m = feature.size_m ? feature.size_m : width_m;
    return add_firebreaks(features, tick);
  }
  require_cells(input["line"], {input["line"]}, half_width_of(width_m));
  firebreaks_.add(Polyline::grouped_by_place(read_points(input["line"], 1)), half_width_of(width_m), tick);
}

void Events::add_barriers(const Settings& imported, double cells_per_plot, const Setup& setup) {
  if (!imported.is_list())
    return add_firebreaks(read_file("barriers", Use::barrier, imported, cells_per_plot, setup), 0);
  for (const Settings& table : imported.list()) {
    firebreaks_.add(Polyline::grouped_by_place(read_points(table["line"], cells_per_plot)),
                    half_width_of(width_m_of(table)), 0);
  }
}

}  // namespace tickgrid::models::fire
