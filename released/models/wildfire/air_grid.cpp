#include "wildfire/air_grid.hpp"

namespace tickgrid::models::fire {
namespace {

/// Plumes have no detail finer than this, so nodes are spaced more widely, up to the usual, until they reach it.
constexpr double kFinestNode_m = 50;
constexpr int kUsualSpacing = 16;
/// A wider district takes fewer messages, but they fly further, and one thread steps all of it.
constexpr int kMostTilesInDistrict = 8;
constexpr int kMostNodesInDistrict = 32;

Bounds common_to(Bounds a, Bounds b) {
  return {std::max(a.west, b.west), std::max(a.north, b.north), std::min(a.east, b.east), std::min(a.south, b.south)};
}

}  // namespace

Patch Patch::within(Bounds bounds) const {
  if (!nodes.overlaps(bounds)) return {{0, 0, -1, -1}};
  const Bounds part = common_to(nodes, bounds);
  return {part, &at(part.west, part.north), stride};
}

std::uint64_t Patch::sum_ug() const {
  std::uint64_t sum = 0;
  for (std::int64_t y = nodes.north; y <= nodes.south; ++y) {
    for (std::int64_t x = nodes.west; x <= nodes.east; ++x) sum += at(x, y);
  }
  return sum;
}

bool Patch::is_clear() const {
  for (std::int64_t y = nodes.north; y <= nodes.south; ++y) {
    for (std::int64_t x = nodes.west; x <= nodes.east; ++x) {
      if (at(x, y) != 0) return false;
    }
  }
  return true;
}

AirGrid::AirGrid(const Options& options, const Georeference& grid, double variance_m2, double most_variance)
    : cell_m_(options.cell_m),
      wind_to_20ft_(options.wind_to_20ft),
      tick_ms_(options.tick_ms),
      spacing_bits_(std::countr_zero(unsigned{Haze::kLeastSpacing})),
      least_level_shown_(std::uint32_t(options.smoke.threshold_ug_m3 * Levels::kInOneUgM3)),
      across_{grid.width},
      down_{grid.height} {
  while (node_m() < kFinestNode_m && spacing() < kUsualSpacing) ++spacing_bits_;
  while (variance_m2 > most_variance * node_m() * node_m() && spacing() < kTileSide) ++spacing_bits_;
  district_bits_ = std::countr_zero(unsigned(std::min(kMostTilesInDistrict * nodes_in_tile(), kMostNodesInDistrict)));
  is_smooth_ = spacing() < kUsualSpacing || node_m() > 2 * kFinestNode_m;
  levels_in_ug_ = Levels::kInOneUgM3 / (node_m() * node_m() * options.smoke.mixing_height_m);
}

double AirGrid::reach(double wind_m_s) const {
  const double carried = wind_m_s * tick_ms_ / 1000 / cell_m_;
  const double district = nodes_in_district() * spacing();
  const double between_keepers = std::ceil((carried + 3 * spacing()) / district) * district;
  return std::max(between_keepers, carried + 4 * spacing() + kTileSide + district / 2);
}

void AirGrid::expect_wind(Milliseconds from_ms, const Weather& weather) {
  drift_.metres_by(from_ms, weather);
  start_ms_ = kNeverMs;
}

void AirGrid::lay_axes(Milliseconds start_ms, const Weather& weather) {
  const Vector start_m = drift_.metres_by(start_ms, weather) * wind_to_20ft_;
  const Vector end_m = drift_.metres_by(start_ms + tick_ms_, weather) * wind_to_20ft_;
  across_ = axis_between(across_.cells, start_m.x, end_m.x);
  down_ = axis_between(down_.cells, start_m.y, end_m.y);
  start_ms_ = start_ms;
}

AirGrid::Axis AirGrid::axis_between(std::int64_t cells, double start_m, double end_m) const {
  const double start = start_m / node_m();
  const double end = end_m / node_m();
  return {.cells = cells,
          .now = window_at(start - std::floor(start)),
          .next = window_at(end - std::floor(end)),
          .shift = end - start,
          .whole_shift = std::int64_t(std::floor(end) - std::floor(start)),
          .next_offset = end - std::floor(end)};
}

AirGrid::Axis::Window AirGrid::window_at(double offset) const {
  constexpr double kGrains = 1 << 16;  // With these, each cell's place among the nodes is exact in a float.
  Haze::Axis haze{float(std::floor((kRim - offset) * kGrains) / kGrains), std::uint8_t(spacing()),
                  std::uint8_t(is_smooth_)};
  const int unused = haze.blend(0).first;
  haze.first_cell_at -= float(unused);
  // One fewer would sometimes do, but then every tile of smoke would change its size in the same tick.
  haze.nodes = std::uint8_t(nodes_in_tile() + (is_smooth_ ? 3 : 2));
  return {unused - kRim, haze};
}

Bounds AirGrid::district_at(Point cell) const {
  const std::int64_t west = cell.x >> spacing_bits_ >> district_bits_ << district_bits_;
  const std::int64_t north = cell.y >> spacing_bits_ >> district_bits_ << district_bits_;
  return Bounds::of({west, north, nodes_in_district()});
}

std::uint32_t AirGrid::keeper_of(std::int64_t district, const Axis& axis) const {
  const std::int64_t middle = (2 * district + 1) << (district_bits_ + spacing_bits_ - 1);
  return std::uint32_t(std::min(middle, axis.cells - 1) / kTileSide * kTileSide);
}

void AirGrid::tell_painters(const Patch& patch, std::uint32_t least_level, std::vector<Sent>& sent) {
  const Bounds& nodes = patch.nodes;
  levels_.resize(patch.size());
  std::uint32_t* next = levels_.data();
  std::uint32_t any = 0;
  for (std::int64_t y = nodes.north; y <= nodes.south; ++y) {
    for (std::int64_t x = nodes.west; x <= nodes.east; ++x) {
      const std::uint32_t level = level_of(patch.at(x, y));
      any |= * next++ = level >= least_level ? level : 0;
    }
  }
  if (any == 0) return;

  const int to_tile = std::countr_zero(unsigned(nodes_in_tile()));
  const auto tiles = [&](std::int64_t first, std::int64_t last, const Axis& axis) {
    return std::pair(std::max<std::int64_t>(0, ((first - axis.next.first - axis.next.haze.nodes) >> to_tile) + 1),
                     std::min((last - axis.next.first) >> to_tile, (axis.cells - 1) / kTileSide));
  };
  const auto [west, east] = tiles(nodes.west, nodes.east, across_);
  const auto [north, south] = tiles(nodes.north, nodes.south, down_);
  for (std::int64_t y = north; y <= south; ++y) {
    for (std::int64_t x = west; x <= east; ++x)
      tell_painter({std::uint32_t(x * kTileSide), std::uint32_t(y * kTileSide)}, nodes, sent);
  }
}

void AirGrid::tell_painter(Point origin, Bounds nodes, std::vector<Sent>& sent) const {
  const std::int64_t columns = across_.next.haze.nodes;
  const std::int64_t west = std::int64_t{origin.x >> spacing_bits_} + across_.next.first;
  const std::int64_t north = std::int64_t{origin.y >> spacing_bits_} + down_.next.first;
  const Bounds part = common_to(nodes, {west, north, west + columns - 1, north + down_.next.haze.nodes - 1});
  const auto place = [&](std::int64_t x, std::int64_t y) { return std::uint32_t((y - north) * columns + x - west); };
  const std::uint32_t first = place(part.west, part.north) / Levels::kCount;
  const std::uint32_t end = place(part.east, part.south) / Levels::kCount + 1;

  std::array<std::uint32_t, std::size_t{Haze::kMostNodes} * Haze::kMostNodes> window;
  const auto group = [&](std::size_t n) { return window.data() + n * Levels::kCount; };
  std::fill(group(first), group(end), 0);
  for (std::int64_t y = part.north; y <= part.south; ++y) {
    const std::uint32_t* row = &levels_[(y - nodes.north) * (nodes.east - nodes.west + 1)];
    for (std::int64_t x = part.west; x <= part.east; ++x) window[place(x, y)] = row[x - nodes.west];
  }
  for (std::uint32_t n = first; n < end; ++n) {
    const Levels levels = Levels::of(group(n));
    if (levels != Levels{})
      sent.push_back({{origin.x + n % kTileSide, origin.y + n / kTileSide}, std::bit_cast<Message>(levels)});
  }
}

}  // namespace tickgrid::models::fire
