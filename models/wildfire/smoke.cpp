#include "wildfire/smoke.hpp"

#include <utility>

namespace tickgrid::models::fire {
namespace {

/// Three equal shares, which is the most that one tick can spread a node's smoke.
constexpr double kMostVariance = 2.0 / 3;
/// The most that sharing with only the four nearest nodes can spread it.
constexpr double kVarianceOfFour = 0.4;
constexpr int kMostStreakPuffs = 64;
/// Plumes have no detail finer than this, so nodes are spaced more widely, up to the usual, until they reach it.
constexpr double kFinestNode_m = 50;
constexpr int kUsualSpacing = 16;
/// Smoke that is too thin to show may yet build up, so it is kept. Only what is far thinner fades, so that a plume has
/// an end. It fades at a rate, because what one tick brings to a node shrinks with the tick. Both are in thresholds.
constexpr double kFaint = 0.1;
constexpr double kFadingInSecond = 0.01 / 60;

std::uint64_t part_of(std::uint64_t mass_ug, double share) { return std::uint64_t(double(mass_ug) * share); }

}  // namespace

double Smoke::longest_tick_ms(const Options& options) {
  if (options.smoke.g_per_kg == 0 || options.smoke.diffusivity_m2_s == 0) return HUGE_VAL;
  const double tile_m = kTileSide * options.cell_m;
  return 1000 * kMostVariance * tile_m * tile_m / (2 * options.smoke.diffusivity_m2_s);
}

Smoke::Smoke(const Options& options, const Georeference& grid, const Settings& blamed)
    : width_(grid.width), height_(grid.height), tick_ms_(options.tick_ms) {
  const double variance_m2 = options.smoke.g_per_kg > 0 ? 2 * options.smoke.diffusivity_m2_s * options.tick_s() : 0;
  const auto node_m = [&] { return spacing_ * options.cell_m; };
  while (node_m() < kFinestNode_m && spacing_ < kUsualSpacing) spacing_ *= 2;
  while (variance_m2 > kMostVariance * node_m() * node_m() && spacing_ < kTileSide) spacing_ *= 2;
  if (options.tick_ms > longest_tick_ms(options)) {
    blamed.refuse("smoke would spread over more than a tile in one tick; " + lower_tick_to(longest_tick_ms(options)) +
                  ", or lower smoke.diffusivity_m2_s, or raise cell_m");
  }
  nodes_per_m_s_ = options.tick_s() / node_m();
  node_m_ = node_m();
  is_smooth_ = spacing_ < kUsualSpacing || node_m() > 2 * kFinestNode_m;
  const double variance = variance_m2 / (node_m() * node_m());
  corner_share_ = std::max(0.0, variance - kVarianceOfFour) / (kMostVariance - kVarianceOfFour) / 9;
  // With this share a plume is round even in its fourth moments.
  if (is_smooth_) corner_share_ = std::max(corner_share_, variance / 12);
  side_share_ = variance / 2 - 2 * corner_share_;
  settling_ = 1 - maths::pow(0.5, options.tick_s() / options.smoke.half_life_s);
  volume_m3_ = node_m() * node_m() * options.smoke.mixing_height_m;
  least_ug_ = std::uint64_t(options.smoke.threshold_ug_m3 * volume_m3_);
  faint_ug_ = std::uint64_t(double(least_ug_) * kFaint);
  fading_ug_ = std::uint64_t(std::ceil(double(least_ug_) * kFadingInSecond * options.tick_s()));
}

/// A quadratic B-spline, which is as wide wherever the place lies between the nodes.
Smoke::Blend Smoke::smooth_blend(double at) {
  const double nearest = std::floor(at + 0.5);
  const double past = at - nearest;
  return {int(nearest) - 1,
          {float((0.5 - past) * (0.5 - past) / 2), float(0.75 - past * past), float((0.5 + past) * (0.5 + past) / 2)}};
}

Smoke::Blend Smoke::blend_for_painting(int cell, double offset) const {
  const double at = double(cell) / spacing_ - offset;
  if (is_smooth_) return smooth_blend(at);
  const double before = std::floor(at);
  return {int(before), {float(1 - (at - before)), float(at - before), 0}};
}

Smoke::Axis Smoke::axis_between(double start_m, double end_m) const {
  const double start = start_m / node_m_;
  const double end = end_m / node_m_;
  Axis axis{.shift = end - start,
            .whole_shift = std::int64_t(std::floor(end) - std::floor(start)),
            .next_offset = end - std::floor(end)};
  for (int cell = 0; cell < kTileSide; ++cell) axis.blends[cell] = blend_for_painting(cell, start - std::floor(start));
  const Blend last = blend_for_painting(kTileSide - 1, axis.next_offset);
  axis.first_wanted = blend_for_painting(0, axis.next_offset).first;
  axis.last_wanted = last.first + (last.weights[2] > 0 ? 2 : 1);
  return axis;
}

void Smoke::expect_wind(Milliseconds from_ms, const Weather& weather) {
  drift_.metres_by(from_ms, weather);
  start_ms_ = kNeverMs;
}

void Smoke::begin(Point origin, Milliseconds start_ms, const Weather& weather) {
  if (std::exchange(start_ms_, start_ms) != start_ms) {
    const Vector start_m = drift_.metres_by(start_ms, weather);
    const Vector end_m = drift_.metres_by(start_ms + tick_ms_, weather);
    across_ = axis_between(start_m.x, end_m.x);
    down_ = axis_between(start_m.y, end_m.y);
  }
  origin_ = origin;
  for (int row = 0; row < own_nodes() + 2 * kRim; ++row) mass_ug_[row] = next_ug_[row] = {};
  for (int row = 0; row < own_nodes(); ++row) std::fill_n(sources_[row].begin(), own_nodes(), Source{});
  puffs_.clear();
  account_ = {};
}

void Smoke::blow() {
  interpolate_rows();
  for (int row = 0; row < own_nodes(); ++row) {
    for (int column = 0; column < own_nodes(); ++column) {
      if (const std::uint64_t mass_ug = mass_ug_[kRim + row][kRim + column]) diffuse(column, row, thinned(mass_ug));
      if (sources_[row][column].mass_ug != 0) lay_streak(sources_[row][column]);
    }
  }
  for (int row = -kRim; row < own_nodes() + kRim; ++row) {
    for (int column = -kRim; column < own_nodes() + kRim; ++column) {
      if (const std::uint64_t mass_ug = next_ug_[kRim + row][kRim + column]) send(column, row, mass_ug);
    }
  }
}

void Smoke::interpolate_rows() {
  for (int row = kRim + down_.blends.front().first; row <= kRim + down_.blends.back().first + 2; ++row) {
    std::array<float, kMostNodes> ug_m3;
    bool any = false;
    for (int column = 0; column < own_nodes() + 2 * kRim; ++column) {
      const std::uint64_t mass_ug = mass_ug_[row][column];
      ug_m3[column] = mass_ug < least_ug_ ? 0.0F : float(std::min<double>(double(mass_ug) / volume_m3_, UINT16_MAX));
      any |= mass_ug >= least_ug_;
    }
    along_rows_[row] = {};
    for (int c = 0; any && c < kTileSide; ++c) {
      const auto& [first, weights] = across_.blends[c];
      const float* nodes = &ug_m3[kRim + first];
      along_rows_[row][c] = nodes[0] * weights[0] + nodes[1] * weights[1] + nodes[2] * weights[2];
    }
  }
}

std::uint64_t Smoke::thinned(std::uint64_t mass_ug) {
  const std::uint64_t faded_ug = mass_ug < faint_ug_ ? std::min(mass_ug, fading_ug_) : 0;
  const std::uint64_t settled_ug = part_of(mass_ug - faded_ug, settling_);
  account_.dropped_ug += faded_ug;
  account_.settled_ug += settled_ug;
  return mass_ug - faded_ug - settled_ug;
}

void Smoke::diffuse(int column, int row, std::uint64_t mass_ug) {
  const std::uint64_t side_ug = part_of(mass_ug, side_share_);
  const std::uint64_t corner_ug = part_of(mass_ug, corner_share_);
  const std::array parts_ug{mass_ug - 4 * (side_ug + corner_ug), side_ug, corner_ug};
  for (int dy = -1; dy <= 1; ++dy) {
    for (int dx = -1; dx <= 1; ++dx) next_ug_[kRim + row + dy][kRim + column + dx] += parts_ug[dx * dx + dy * dy];
  }
}

/// What was given off during the tick lies in a streak downwind.
void Smoke::lay_streak(const Source& source) {
  const Vector shift{across_.shift, down_.shift};
  const Vector newest =
      source.moment * (1 / (double(source.mass_ug) * spacing_)) -
      Vector{across_.next_offset + double(across_.whole_shift), down_.next_offset + double(down_.whole_shift)};
  const int parts = int(std::min<double>(length(shift) + 1, kMostStreakPuffs));
  std::uint64_t rest_ug = source.mass_ug;
  for (int left = parts; left > 0; --left) {
    const Vector at = newest + shift * ((left - 0.5) / parts);
    const Blend across = smooth_blend(at.x);
    const Blend down = smooth_blend(at.y);
    const std::uint64_t puff_ug = rest_ug / left;
    // The middle comes last, and the last of all takes what rounding has left.
    for (const int node : {0, 1, 2, 3, 5, 6, 7, 8, 4}) {
      const std::uint64_t part_ug =
          left == 1 && node == 4 ? rest_ug : part_of(puff_ug, across.weights[node % 3] * down.weights[node / 3]);
      add(across.first + node % 3, down.first + node / 3, part_ug);
      rest_ug -= part_ug;
    }
  }
}

/// Smoke for the nodes around the tile is gathered, so that each gets one puff.
void Smoke::add(std::int64_t column, std::int64_t row, std::uint64_t mass_ug) {
  if (std::min(column, row) >= -kRim && std::max(column, row) < own_nodes() + kRim) {
    next_ug_[kRim + row][kRim + column] += mass_ug;
  } else if (mass_ug != 0) {
    send(column, row, mass_ug);
  }
}

/// To the tile that the node has drifted to by the next tick, and to each other that will paint from it.
void Smoke::send(std::int64_t column, std::int64_t row, std::uint64_t mass_ug) {
  const int to_tile = std::countr_zero(unsigned{kTileSide}) - std::countr_zero(unsigned(spacing_));
  const std::int64_t x = (std::int64_t{origin_.x / kTileSide} << to_tile) + column + across_.whole_shift;
  const std::int64_t y = (std::int64_t{origin_.y / kTileSide} << to_tile) + row + down_.whole_shift;
  if (x < 0 || y < 0 || x * spacing_ >= width_ || y * spacing_ >= height_) {
    account_.dropped_ug += mass_ug;
    return;
  }
  account_.airborne_ug += mass_ug;
  const auto tiles = [&](std::int64_t node, const Axis& axis) {
    return std::pair(std::max<std::int64_t>(0, ((node - axis.last_wanted - 1) >> to_tile) + 1),
                     (node - axis.first_wanted) >> to_tile);
  };
  const auto [west, east] = tiles(x, across_);
  const auto [north, south] = tiles(y, down_);
  for (std::int64_t tile_y = north; tile_y <= south; ++tile_y) {
    for (std::int64_t tile_x = west; tile_x <= east; ++tile_x) {
      // Any cell of the tile will do, and mail is sorted fastest when few messages share a row.
      const Point to{std::uint32_t(tile_x * kTileSide), std::uint32_t(tile_y * kTileSide + puffs_.size() % kTileSide)};
      puffs_.push_back({to, {mass_ug, std::int16_t(x - (tile_x << to_tile)), std::int16_t(y - (tile_y << to_tile))}});
    }
  }
}

}  // namespace tickgrid::models::fire
