#include "wildfire/smoke.hpp"

namespace tickgrid::models::fire {
namespace {

/// Three equal shares, which is the most that one tick can spread a node's smoke.
constexpr double kMostVariance = 2.0 / 3;
/// The most that sharing with only the four nearest nodes can spread it.
constexpr double kVarianceOfFour = 0.4;
constexpr int kMostStreakPuffs = 64;
/// Fresh smoke is gathered for this many nodes on each side of a tile's own.
constexpr std::int64_t kFreshRim = 6;
/// Smoke that is too thin to show may yet build up, so it is kept. Only what is far thinner fades, so that a plume has
/// an end. It fades at a rate, because what one tick brings to a node shrinks with the tick. Both are in thresholds.
constexpr double kFaint = 0.1;
constexpr double kFadingInSecond = 0.01 / 60;

std::uint64_t part_of(std::uint64_t mass_ug, double share) {
  return std::int64_t(double(std::int64_t(mass_ug)) * share);
}

double variance_m2(const Options& options) {
  return options.smoke.g_per_kg > 0 ? 2 * options.smoke.diffusivity_m2_s * options.tick_s() : 0;
}

Blend smooth_blend(double at) { return Blend::smooth(int(nearest_to(at)), float(at - double(nearest_to(at)))); }

Bounds moved(Bounds bounds, std::int64_t east, std::int64_t south) {
  return {bounds.west + east, bounds.north + south, bounds.east + east, bounds.south + south};
}

}  // namespace

double Smoke::longest_tick_ms(const Options& options) {
  if (options.smoke.g_per_kg == 0 || options.smoke.diffusivity_m2_s == 0) return HUGE_VAL;
  const double tile_m = kTileSide * options.cell_m;
  return 1000 * kMostVariance * tile_m * tile_m / (2 * options.smoke.diffusivity_m2_s);
}

Smoke::Smoke(const Options& options, const Georeference& grid, const Settings& blamed)
    : grid_(options, grid, variance_m2(options), kMostVariance) {
  if (options.tick_ms > longest_tick_ms(options)) {
    blamed.refuse("smoke would spread over more than a tile in one tick; " + lower_tick_to(longest_tick_ms(options)) +
                  ", or lower smoke.diffusivity_m2_s, or raise cell_m");
  }
  const double node_m2 = grid_.node_m() * grid_.node_m();
  const double variance = variance_m2(options) / node_m2;
  corner_share_ = std::max(0.0, variance - kVarianceOfFour) / (kMostVariance - kVarianceOfFour) / 9;
  // With this share a plume is round even in its fourth moments.
  if (grid_.is_smooth()) corner_share_ = std::max(corner_share_, variance / 12);
  side_share_ = variance / 2 - 2 * corner_share_;
  settling_ = 1 - maths::pow(0.5, options.tick_s() / options.smoke.half_life_s);
  const double least_ug = std::floor(options.smoke.threshold_ug_m3 * (node_m2 * options.smoke.mixing_height_m));
  faint_ug_ = std::uint64_t(least_ug * kFaint);
  fading_ug_ = std::uint64_t(std::ceil(least_ug * kFadingInSecond * options.tick_s()));
}

void Smoke::begin(Point origin, Milliseconds start_ms, const Weather& weather, std::span<const std::uint64_t> kept_ug) {
  grid_.turn_to(start_ms, weather);
  origin_ = origin;
  sent_.clear();
  account_ = {};
  mass_ug_.assign(kept_ug.begin(), kept_ug.end());
  next_ug_.clear();
  fresh_ug_.clear();
  for (int row = 0; has_sources_ && row < grid_.nodes_in_tile(); ++row)
    std::fill_n(sources_[row].begin(), grid_.nodes_in_tile(), Source{});
  is_near_fire_ = has_sources_ = has_levels_ = false;
}

void Smoke::receive(int row, int column, Masses masses) {
  mass_ug_.resize(kept_side() * kept_side());
  mass_ug_.at(row * kept_side() + column) += masses.first_ug;
  mass_ug_.at(row * kept_side() + column + 1) += masses.second_ug();
  is_near_fire_ |= masses.is_fresh != 0;
}

/// The tile hands its own nodes to their keeper. They miss one tick's diffusion and settling.
void Smoke::receive(Puff puff) {
  const auto column = unsigned(puff.column - grid_.across().now.first);
  const auto row = unsigned(puff.row - grid_.down().now.first);
  const unsigned columns = grid_.across().now.haze.nodes;
  if (column < columns && row < grid_.down().now.haze.nodes)
    shown()[row * columns + column] += grid_.level_of(puff.mass_ug);
  if (std::min(puff.column, puff.row) >= 0 && std::max(puff.column, puff.row) < grid_.nodes_in_tile())
    add_fresh(puff.column, puff.row, puff.mass_ug);
}

void Smoke::blow() {
  if (!mass_ug_.empty()) {
    thin_and_divide();
    diffuse();
  }
  for (int row = 0; has_sources_ && row < grid_.nodes_in_tile(); ++row) {
    for (int column = 0; column < grid_.nodes_in_tile(); ++column) {
      if (sources_[row][column].mass_ug >= 0.5) lay_streak(sources_[row][column]);
    }
  }
  if (fresh_ug_.empty()) return;
  const std::int64_t side = grid_.nodes_in_tile() + 2 * kFreshRim;
  release_fresh(Patch{Bounds::of({-kFreshRim, -kFreshRim, side}), fresh_ug_.data(), side}.within(fresh_nodes_));
}

Haze Smoke::haze() {
  if (!has_levels_) return {};
  const std::span ug_m3 = std::span(ug_m3_).first(nodes_shown());
  const auto least = std::int32_t(grid_.least_level_shown());
  std::int32_t any = 0;
  for (std::size_t n = 0; n < ug_m3.size(); ++n) {
    const auto level = std::int32_t(std::min(levels_[n], Levels::kMost));
    const std::int32_t shown = level & -std::int32_t{level >= least};
    ug_m3[n] = float(shown) * float(1 / Levels::kInOneUgM3);
    any |= shown;
  }
  if (any == 0) return {};
  Haze haze{grid_.across().now.haze, grid_.down().now.haze, ug_m3};
  haze.across.cells = std::uint8_t(std::min<std::int64_t>(grid_.across().cells - origin_.x, kTileSide));
  haze.down.cells = std::uint8_t(std::min<std::int64_t>(grid_.down().cells - origin_.y, kTileSide));
  return haze;
}

/// Leaves in each node what neither goes nor diffuses. The copies in the rim fare as they do with their own keepers.
void Smoke::thin_and_divide() {
  const std::int64_t side = kept_side();
  parts_.resize(mass_ug_.size());
  SmokeAccount lost;
  for (std::int64_t row = 1; row < side - 1; ++row) {
    for (std::int64_t column = 1; column < side - 1; ++column) {
      const std::uint64_t mass_ug = mass_ug_[row * side + column];
      if (mass_ug == 0) {
        parts_[row * side + column] = {};
        continue;
      }
      const std::uint64_t faded_ug = mass_ug < faint_ug_ ? std::min(mass_ug, fading_ug_) : 0;
      const std::uint64_t settled_ug = part_of(mass_ug - faded_ug, settling_);
      const std::uint64_t left_ug = mass_ug - faded_ug - settled_ug;
      const Parts parts{part_of(left_ug, side_share_), part_of(left_ug, corner_share_)};
      parts_[row * side + column] = parts;
      mass_ug_[row * side + column] = left_ug - 4 * (parts.side_ug + parts.corner_ug);
      if (std::min(row, column) < AirGrid::kRim || std::max(row, column) >= side - AirGrid::kRim) continue;
      lost.dropped_ug += faded_ug;
      lost.settled_ug += settled_ug;
    }
  }
  account_.dropped_ug += lost.dropped_ug;
  account_.settled_ug += lost.settled_ug;
}

void Smoke::diffuse() {
  const std::int64_t side = kept_side();
  for (std::int64_t n = side + 1; n < side * (side - 1) - 1; ++n) {
    const Parts* parts = &parts_[n];
    mass_ug_[n] += parts[-1].side_ug + parts[1].side_ug + parts[-side].side_ug + parts[side].side_ug +
                   parts[-side - 1].corner_ug + parts[-side + 1].corner_ug + parts[side - 1].corner_ug +
                   parts[side + 1].corner_ug;
  }
  Bounds own = grid_.district_at(origin_);
  const Patch all{Bounds::of({own.west - AirGrid::kRim, own.north - AirGrid::kRim, side}), mass_ug_.data(), side};
  // What diffuses off the landscape has no other keeper.
  const Bounds landscape = grid_.nodes_in_landscape();
  own = {own.west - int{own.west == 0}, own.north - int{own.north == 0}, own.east + int{own.east >= landscape.east},
         own.south + int{own.south >= landscape.south}};
  release(all.within(own), Age::old);
}

/// What was given off during the tick lies in a streak downwind.
void Smoke::lay_streak(const Source& source) {
  const AirGrid::Axis& x = grid_.across();
  const AirGrid::Axis& y = grid_.down();
  const Vector shift{x.shift, y.shift};
  const Vector newest = source.moment * (1 / (source.mass_ug * grid_.spacing())) -
                        Vector{x.next_offset + double(x.whole_shift), y.next_offset + double(y.whole_shift)};
  const int parts = int(std::min<double>(length(shift) + 1, kMostStreakPuffs));
  auto rest_ug = std::uint64_t(nearest_to(source.mass_ug));
  account_.emitted_ug += rest_ug;
  for (int left = parts; left > 0; --left) {
    const Vector at = newest + shift * ((left - 0.5) / parts);
    const Blend across = smooth_blend(at.x);
    const Blend down = smooth_blend(at.y);
    const std::uint64_t puff_ug = rest_ug / left;
    // The middle comes last, and the last of all takes what rounding has left.
    for (const int node : {0, 1, 2, 3, 5, 6, 7, 8, 4}) {
      const std::uint64_t part_ug =
          left == 1 && node == 4 ? rest_ug : part_of(puff_ug, across.weights[node % 3] * down.weights[node / 3]);
      add_fresh(across.first + node % 3, down.first + node / 3, part_ug);
      rest_ug -= part_ug;
    }
  }
}

/// Smoke for the nodes around the tile is gathered, so that it takes few messages.
void Smoke::add_fresh(std::int64_t column, std::int64_t row, std::uint64_t mass_ug) {
  const Bounds node{column, row, column, row};
  const std::int64_t side = grid_.nodes_in_tile() + 2 * kFreshRim;
  if (std::min(column, row) < -kFreshRim || std::max(column, row) >= side - kFreshRim)
    return release_fresh({node, &mass_ug});
  if (fresh_ug_.empty()) {
    fresh_ug_.resize(side * side);
    fresh_nodes_ = node;
  }
  fresh_nodes_ = fresh_nodes_.hull(node);
  fresh_ug_[(row + kFreshRim) * side + column + kFreshRim] += mass_ug;
}

/// Its nodes count from the first that lies in the tile.
void Smoke::release_fresh(Patch patch) {
  patch.nodes = moved(patch.nodes, origin_.x >> grid_.spacing_bits(), origin_.y >> grid_.spacing_bits());
  release(patch, Age::fresh);
}

/// Sends nodes to where they have drifted by the next tick. Smoke that is too thin to show is told of only where fresh
/// smoke is being added, as the sum may show.
void Smoke::release(Patch patch, Age age) {
  patch.nodes = moved(patch.nodes, grid_.across().whole_shift, grid_.down().whole_shift);
  const Patch inside = patch.within(grid_.nodes_in_landscape());
  const std::uint64_t inside_ug = inside.sum_ug();
  account_.airborne_ug += inside_ug;
  if (inside.size() < patch.size()) account_.dropped_ug += patch.sum_ug() - inside_ug;
  if (inside_ug == 0) return;
  grid_.for_each_keeper(inside, [&](Point keeper, const Patch& part) { hand_to(keeper, part, age); });
  grid_.tell_painters(inside, age == Age::fresh || is_near_fire_ ? 1 : grid_.least_level_shown(), sent_);
}

void Smoke::hand_to(Point keeper, const Patch& part, Age age) {
  if (keeper == origin_ && part.is_clear()) return;
  const Bounds district = grid_.district_at(keeper);
  const Patch kept{moved(part.nodes, AirGrid::kRim - district.west, AirGrid::kRim - district.north), part.first_ug,
                   part.stride};
  const auto [west, north, east, south] = kept.nodes;
  const std::int64_t side = kept_side();
  if (keeper == origin_) next_ug_.resize(side * side);
  for (std::int64_t y = north; y <= south; ++y) {
    if (keeper == origin_) {
      for (std::int64_t x = west; x <= east; ++x) next_ug_[y * side + x] += kept.at(x, y);
      continue;
    }
    for (std::int64_t x = west; x <= east; ++x) {
      if (kept.at(x, y) == 0) continue;
      const bool takes_two = x < east && kept.at(x + 1, y) <= Masses::kMostInSecond_ug;
      const Masses masses = Masses::of(kept.at(x, y), takes_two ? kept.at(x + 1, y) : 0, age == Age::fresh);
      sent_.push_back({{keeper.x + std::uint32_t(x), keeper.y + std::uint32_t(y)}, std::bit_cast<Message>(masses)});
      x += int{takes_two};
    }
  }
}

}  // namespace tickgrid::models::fire
