#include "wildfire/events.hpp"

#include <algorithm>

#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {
namespace {

/// A line of this half width leaves no gap between cells, not even at their corners.
constexpr double kThinnestHalfWidth = 0.75;
constexpr double kWidest_m = 20'000;
constexpr double kUsualFirebreak_m = 10;

}  // namespace

Events::Events(Georeference grid, Milliseconds tick_ms, std::optional<std::int64_t> start_time)
    : grid_(std::move(grid)), tick_ms_(tick_ms), start_time_(start_time) {}

/// A line may run off the edge of the landscape, though not absurdly far.
Vector Events::read_position(const Settings& x, const Settings& y, double cells_per_unit) const {
  const double side = double(std::max(grid_.width, grid_.height)) / cells_per_unit;
  return Vector{x.number(-side, 2 * side), y.number(-side, 2 * side)} * cells_per_unit;
}

std::vector<Segment> Events::read_line(const Settings& points, double cells_per_unit) const {
  std::vector<Vector> corners;
  for (const Settings& point : points.list()) {
    const std::vector<Settings> pair = point.list();
    if (pair.size() != 2) point.refuse("must be [x, y]");
    corners.push_back(read_position(pair[0], pair[1], cells_per_unit));
  }
  if (corners.size() < 2) points.refuse("must have at least two points");
  std::vector<Segment> line;
  for (std::size_t n = 1; n < corners.size(); ++n) line.push_back({corners[n - 1], corners[n]});
  return line;
}

Shape Events::read_shape(const Settings& table, double cells_per_unit) const {
  const double radius = number_or(table, "radius_m", 0, 0, kWidest_m) / grid_.cell_m;
  if (const auto line = table.find("line")) {
    return {read_line(*line, cells_per_unit), false, std::max(radius, kThinnestHalfWidth)};
  }
  if (const auto rings = table.find("perimeter")) {
    std::vector<Segment> edges;
    for (const Settings& ring : rings->list()) {
      const std::vector<Segment> line = read_line(ring, cells_per_unit);
      edges.insert(edges.end(), line.begin(), line.end());
      edges.push_back({line.back().to, line.front().from});
    }
    if (edges.empty()) rings->refuse("must have at least one ring of points");
    return {std::move(edges), true, std::max(radius, kThinnestHalfWidth)};
  }
  const auto cell = [&](std::string_view key, std::int64_t cells) {
    const double at = table[key].number(0, double(cells) / cells_per_unit) * cells_per_unit;
    return std::uint32_t(std::min(at, double(cells - 1)));
  };
  const Vector centre = centre_of({cell("x", grid_.width), cell("y", grid_.height)});
  return {{{centre, centre}}, false, radius};
}

void Events::schedule_ignition(const Settings& table, double cells_per_unit) {
  constexpr double kLatest_s = (kNeverMs - 1000) / 1000.0;
  double at_s = number_or(table, "time_s", 0, 0, kLatest_s);
  if (const auto time = table.find("time")) {
    const auto parsed = parse_time(time->text());
    if (!parsed) time->refuse("must be a date and time such as 2024-08-01T14:00");
    if (!start_time_) time->refuse("the run has no date; set wildfire.start, or give the weather a time column");
    if (*parsed < *start_time_) time->refuse("is before the run starts; move it, or set an earlier wildfire.start");
    at_s = std::min(double(*parsed - *start_time_), kLatest_s);
  }
  const auto at_ms = Milliseconds(at_s * 1000);
  ignitions_.emplace(at_ms / tick_ms_, Ignition{read_shape(table, cells_per_unit), at_ms});
}

void Events::ignite(const Settings& input, Tick tick) {
  ignitions_.emplace(tick, Ignition{read_shape(input, 1), Milliseconds(tick) * tick_ms_});
}

void Events::cut_firebreak(const Settings& input, Tick tick) {
  const double half_width = number_or(input, "width_m", kUsualFirebreak_m, 0, kWidest_m) / grid_.cell_m / 2;
  for (const Segment& piece : read_line(input["line"], 1)) {
    firebreaks_.push_back({piece, std::max(half_width, kThinnestHalfWidth), tick});
  }
}

}  // namespace tickgrid::models::fire
