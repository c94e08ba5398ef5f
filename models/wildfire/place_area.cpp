#include "wildfire/place_area.hpp"

#include <algorithm>
#include <set>

#include "wildfire/events/positions.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {
namespace {

/// A gazetteer's point lies among streets and roofs, which do not burn.
constexpr double kUsualRadius_m = 500;
constexpr double kWidest_m = 20'000;
/// A line of this half width has a cell in each row or column that it crosses.
constexpr double kThinnest = 0.5;
constexpr double kFarthest = 1e9;
constexpr std::size_t kMostPlaces = 10'000;

std::vector<Vector> read_chain(const Settings& points, std::size_t fewest, double cells_per_unit) {
  std::vector<Vector> chain;
  for (const Settings& point : points.list()) {
    const std::vector<Settings> pair = point.list();
    if (pair.size() != 2) point.refuse("must be [x, y]");
    chain.push_back(Vector{pair[0].number(-kFarthest, kFarthest), pair[1].number(-kFarthest, kFarthest)} *
                    cells_per_unit);
  }
  if (chain.size() < fewest) points.refuse("must have at least " + std::to_string(fewest) + " points");
  return chain;
}

/// The square of the distance from a point to the nearest of these cells.
double squared_distance(Vector from, Bounds cells) {
  const Vector way{std::clamp(from.x, double(cells.west), double(cells.east)) - from.x,
                   std::clamp(from.y, double(cells.north), double(cells.south)) - from.y};
  return dot(way, way);
}

}  // namespace

PlaceArea::PlaceArea(const Settings& table, Units units, const Georeference& grid) {
  const auto radius_m = table.find("radius_m");
  const auto radius = radius_m ? std::optional(radius_m->number(0, kWidest_m) / grid.cell_m) : std::nullopt;
  const auto parts = units.is_imported ? table.find("parts") : std::nullopt;
  for (const Settings& part : parts ? parts->list() : std::vector{table}) add_part(part, radius, units, grid);
  bounds_ = parts_.at(0).bounds();
  for (const Shape& part : parts_) bounds_ = bounds_.hull(part.bounds());
  bounds_ = {std::max<std::int64_t>(bounds_.west, 0), std::max<std::int64_t>(bounds_.north, 0),
             std::min(bounds_.east, grid.width - 1), std::min(bounds_.south, grid.height - 1)};
  if (!cell_ && bounds_.west <= bounds_.east && bounds_.north <= bounds_.south) look_for_middle({0, 0, kMapSide});
}

/// Lines and polygons are widened by a plot, so that a road or a town that cannot burn is reached by fire beside it.
void PlaceArea::add_part(const Settings& part, std::optional<double> radius, Units units, const Georeference& grid) {
  const double cells_per_unit = units.is_imported ? units.cells_per_plot : 1;
  const auto require_cells = [&](std::span<const Vector> points) {
    if (units.is_imported) return;
    if (const auto doubt = doubt_about_positions(points, 0, grid)) part.refuse(*doubt);
  };
  const double margin = radius.value_or(units.cells_per_plot);
  if (const auto line = part.find("line")) {
    const std::vector<Vector> points = read_chain(*line, 2, cells_per_unit);
    require_cells(points);
    parts_.emplace_back(Polyline({points}), false, std::max(margin, kThinnest));
  } else if (const auto perimeter = part.find("perimeter")) {
    std::vector<std::vector<Vector>> rings;
    for (const Settings& points : perimeter->list()) {
      std::vector<Vector>& ring = rings.emplace_back(read_chain(points, 3, cells_per_unit));
      ring.push_back(ring.front());
    }
    if (rings.empty()) perimeter->refuse("must have at least one ring of points");
    require_cells(rings.front());
    parts_.emplace_back(Polyline(rings), true,
                        std::max(margin, kThinnest - kSlack));  // Not cells that it only borders.
  } else {
    const auto along = [&](std::string_view key, std::int64_t cells) {
      const double at = part[key].number(0, double(cells) / cells_per_unit) * cells_per_unit;
      return std::uint32_t(std::min(at, double(cells - 1)));
    };
    require_cells(std::array{Vector{part["x"].number(-HUGE_VAL, HUGE_VAL), part["y"].number(-HUGE_VAL, HUGE_VAL)}});
    const Point cell{along("x", grid.width), along("y", grid.height)};
    cell_ = cell_.value_or(cell);
    parts_.emplace_back(centre_of(cell), radius.value_or(kUsualRadius_m / grid.cell_m));
  }
}

Mask PlaceArea::cover(Point origin) const {
  Mask cells{};
  for (const Shape& part : parts_) {
    if (!part.may_touch({origin.x, origin.y, kTileSide})) continue;
    const Mask more = part.cover(origin).all;
    for (int r = 0; r < kTileSide; ++r) cells[r] |= more[r];
  }
  return cells;
}

void PlaceArea::for_each_tile(const std::function<void(Point, const Mask&)>& take, Square square) const {
  if (!bounds_.overlaps(Bounds::of(square)) ||
      std::ranges::none_of(parts_, [&](const Shape& part) { return part.may_touch(square); }))
    return;
  if (const std::int64_t half = square.side / 2; half >= kTileSide) {
    for (int n = 0; n < 4; ++n) for_each_tile(take, {square.x + n % 2 * half, square.y + n / 2 * half, half});
    return;
  }
  const Point origin{std::uint32_t(square.x), std::uint32_t(square.y)};
  Mask cells = cover(origin);
  const std::uint64_t columns = UINT64_MAX >> std::max<std::int64_t>(square.x + kTileSide - 1 - bounds_.east, 0);
  for (int r = 0; r < kTileSide; ++r) cells[r] &= square.y + r <= bounds_.south ? columns : 0;
  if (cells != Mask{}) take(origin, cells);
}

void PlaceArea::look_for_middle(Square square) {
  const Vector middle = Vector{double(bounds_.west + bounds_.east), double(bounds_.north + bounds_.south)} * 0.5;
  const auto may_be_nearer = [&](Bounds cells) {
    return bounds_.overlaps(cells) &&
           (!cell_ || squared_distance(middle, cells) < squared_distance(middle, Bounds::of({cell_->x, cell_->y, 1})));
  };
  if (!may_be_nearer(Bounds::of(square)) ||
      std::ranges::none_of(parts_, [&](const Shape& part) { return part.may_touch(square); }))
    return;
  if (const std::int64_t half = square.side / 2; half >= kTileSide) {
    std::array<Square, 4> quarters;
    for (int n = 0; n < 4; ++n) quarters[n] = {square.x + n % 2 * half, square.y + n / 2 * half, half};
    std::ranges::stable_sort(quarters, {},
                             [&](Square quarter) { return squared_distance(middle, Bounds::of(quarter)); });
    for (const Square quarter : quarters) look_for_middle(quarter);
    return;
  }
  const Mask cells = cover({std::uint32_t(square.x), std::uint32_t(square.y)});
  for (int r = 0; r < kTileSide; ++r) {
    for_each_column(cells[r], [&](int c) {
      if (may_be_nearer(Bounds::of({square.x + c, square.y + r, 1})))
        cell_ = Point{std::uint32_t(square.x + c), std::uint32_t(square.y + r)};
    });
  }
}

std::vector<std::pair<NamedPlace, PlaceArea>> read_place_areas(const Settings& list, const Settings& given,
                                                               PlaceArea::Units units, const Georeference& grid,
                                                               const std::function<void(const std::string&)>& warn) {
  std::vector<std::pair<NamedPlace, PlaceArea>> places;
  std::set<std::string> names;
  for (const Settings& table : list.list()) {
    if (names.size() == kMostPlaces) given.refuse("may have " + std::to_string(kMostPlaces) + " places; keep fewer");
    PlaceArea area(table, units, grid);
    const std::optional<Point> cell = area.cell();
    const std::string quoted = '"' + table["name"].text() + '"';
    if (!cell) {
      if (!units.is_imported) table.refuse("has no cell on the landscape; move it, or raise its radius_m");
      if (warn) warn("the place " + quoted + " has no cell on the landscape, and is left out");
      continue;
    }
    NamedPlace place{table["name"].text(), *cell, area.bounds()};
    if (!names.insert(place.name).second) given.refuse("has two places named " + quoted + "; give each its own name");
    places.emplace_back(std::move(place), std::move(area));
  }
  return places;
}

}  // namespace tickgrid::models::fire
