#include "wildfire/smoke/air_grid.hpp"

namespace tickgrid::models::fire {
namespace {

/// A step that spreads smoke further, in nodes, takes a tenth off a young plume's peak. But once a tick has spread it
/// over several nodes, longer steps do no harm (journal/bugs/bug-smoke-depends-on-the-tick.md).
constexpr double kFineVariance = 0.25;
constexpr double kMostFineSteps = 4;
/// Unless a tick would then have too many.
constexpr Milliseconds kLongestSlice_ms = 10'000;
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

Resolution Resolution::of(const Options& options) {
  Resolution fit;
  const auto node_m = [&] { return fit.spacing() * options.cell_m; };
  const auto variance = [&] { return variance_m2(options) / (node_m() * node_m()); };
  const auto steps = [&] { return std::ceil(variance() / kMostVariance); };
  while ((node_m() < kFinestNode_m || steps() > kMostSteps) && fit.spacing() < kTileSide) ++fit.spacing_bits;
  const double fine_steps = std::min(std::ceil(variance() / kFineVariance), kMostFineSteps);
  fit.steps = int(std::clamp<double>(std::max(steps(), fine_steps), 1, kMostSteps));
  return fit;
}

AirGrid::AirGrid(const Options& options, const Georeference& grid, Resolution resolution)
    : cell_m_(options.cell_m),
      wind_to_20ft_(options.wind_to_20ft),
      tick_ms_(options.tick_ms),
      spacing_bits_(resolution.spacing_bits),
      district_bits_(
          std::countr_zero(unsigned(std::min(kMostTilesInDistrict * nodes_in_tile(), kMostNodesInDistrict)))),
      steps_(resolution.steps),
      slices_(options.smoke.g_per_kg > 0 ? std::min(int((tick_ms_ - 1) / kLongestSlice_ms) + 1, kMostSlices) : 0),
      is_smooth_(spacing() < Resolution::kUsualSpacing || node_m() > 2 * Resolution::kFinestNode_m),
      levels_in_ug_(Levels::kInOneUgM3 / (node_m() * node_m() * options.smoke.mixing_height_m)),
      least_level_shown_(std::uint32_t(options.smoke.threshold_ug_m3 * Levels::kInOneUgM3)),
      across_{grid.width},
      down_{grid.height} {}

double AirGrid::reach(double wind_m_s, double aside) const {
  const double carried = wind_m_s * tick_ms_ / 1000 / cell_m_;
  const double district = nodes_in_district() * spacing();
  const double between_keepers = std::ceil((carried + (1 + 2 * steps_) * spacing()) / district) * district;
  return std::max(between_keepers, carried + aside + (2 + steps_) * spacing() + kTileSide + district / 2);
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
  const Vector whole{std::floor(start_m.x / node_m()), std::floor(start_m.y / node_m())};
  moments_[0] = {start_ms / 1000.0, start_m * (1 / node_m()) - whole};
  for (int slice = 1; slice <= slices_; ++slice) {
    const Milliseconds at_ms = start_ms + tick_ms_ * slice / slices_;
    moments_[slice] = {at_ms / 1000.0, drift_.metres_by(at_ms, weather) * (wind_to_20ft_ / node_m()) - whole};
  }
  start_ms_ = start_ms;
}

AirGrid::Axis AirGrid::axis_between(std::int64_t cells, double start_m, double end_m) const {
  const double start = start_m / node_m();
  const double end = end_m / node_m();
  return {.cells = cells,
          .now = window_at(start - std::floor(start)),
          .next = window_at(end - std::floor(end)),
          .whole_shift = std::int64_t(std::floor(end) - std::floor(start))};
}

AirGrid::Axis::Window AirGrid::window_at(double offset) const {
  constexpr int kAhead = 2;            // Keeps each cell's place positive.
  constexpr double kGrains = 1 << 16;  // With these, each cell's place among the nodes is exact in a float.
  Haze::Axis haze{float(std::floor((kAhead - offset) * kGrains) / kGrains), std::uint8_t(spacing()),
                  std::uint8_t(is_smooth_)};
  const int unused = haze.blend(0).first;
  haze.first_cell_at -= float(unused);
  // One fewer would sometimes do, but then every tile of smoke would change its size in the same tick.
  haze.nodes = std::uint8_t(nodes_in_tile() + (is_smooth_ ? 3 : 2));
  return {unused - kAhead, haze};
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
