#include "wildfire/smoke/smoke.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kMostVariance = Resolution::kMostVariance;
/// The most that sharing with only the four nearest nodes can spread it.
constexpr double kVarianceOfFour = 0.4;
constexpr int kMostStreakPuffs = 64;
/// Fresh smoke is gathered along this many nodes of its streak at a time.
constexpr double kLongestGathering = 32;
/// Of a parcel, so that rounding never makes smoke.
constexpr double kMostLaid = 1 - 1e-12;
/// Smoke that is too thin to show may yet build up, so it is kept. Only what is far thinner fades, so that a plume has
/// an end. It fades at a rate, because what one tick brings to a node shrinks with the tick. Both are in thresholds.
constexpr double kFaint = 0.1;
constexpr double kFadingInSecond = 0.01 / 60;

std::uint64_t part_of(std::uint64_t mass_ug, double share) {
  return std::int64_t(double(std::int64_t(mass_ug)) * share);
}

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
    : grid_(options, grid, Resolution::of(options)),
      former_(options, grid),
      variance_(variance_m2(options) / (grid_.node_m() * grid_.node_m())),
      half_lives_(options.tick_s() / options.smoke.half_life_s) {
  if (options.tick_ms > longest_tick_ms(options)) {
    blamed.refuse("smoke would spread over more than a tile in one tick; " + lower_tick_to(longest_tick_ms(options)) +
                  ", or lower smoke.diffusivity_m2_s, or raise cell_m");
  }
  const double node_m2 = grid_.node_m() * grid_.node_m();
  const double variance = variance_ / grid_.steps();
  corner_share_ = std::max(0.0, variance - kVarianceOfFour) / (kMostVariance - kVarianceOfFour) / 9;
  // With this share a plume is round even in its fourth moments.
  if (grid_.is_smooth()) corner_share_ = std::max(corner_share_, variance / 12);
  side_share_ = variance / 2 - 2 * corner_share_;
  settling_ = 1 - maths::pow(0.5, half_lives_);
  const double least_ug = std::floor(options.smoke.threshold_ug_m3 * (node_m2 * options.smoke.mixing_height_m));
  faint_ug_ = std::uint64_t(least_ug * kFaint);
  fading_ug_ = std::uint64_t(std::ceil(least_ug * kFadingInSecond * options.tick_s()));
}

double Smoke::reach(double wind_m_s) const {
  return grid_.reach(wind_m_s, (Spreading::radius_for(variance_) + 1) * grid_.spacing() + former_.farthest_aside());
}

void Smoke::begin(Point origin, Milliseconds start_ms, const Weather& weather, std::span<const std::uint64_t> kept_ug) {
  grid_.turn_to(start_ms, weather);
  origin_ = origin;
  start_ms_ = start_ms;
  weather_ = &weather;
  is_skipped_ = weather.variation().skips_smoke_at(start_ms);
  sent_.clear();
  account_ = {};
  unreleased_ug_ = 0;
  next_ug_.clear();
  former_.begin();
  fresh_.clear();
  if (has_sources_) sources_ = {};
  is_near_fire_ = has_sources_ = has_levels_ = shows_former_ = false;
  // Where the former grid differs, so does the size of a keeper's array.
  if (!kept_ug.empty() && std::ssize(kept_ug) != grid_.kept_side() * grid_.kept_side()) [[unlikely]] {
    former_.grid().turn_to(start_ms, weather);
    former_.take(origin, std::exchange(kept_ug, {}));
  }
  mass_ug_.assign(kept_ug.begin(), kept_ug.end());
}

void Smoke::add_masses(int row, int column, Masses masses) {
  const std::int64_t side = grid_.kept_side();
  mass_ug_.resize(side * side);
  mass_ug_.at(row * side + column) += masses.first_ug;
  mass_ug_.at(row * side + column + 1) += masses.second_ug();
  is_near_fire_ |= masses.is_fresh != 0;
}

[[gnu::noinline]] void Smoke::receive_former(int row, int column, Message message) {
  AirGrid& grid = former_.grid();
  grid.turn_to(start_ms_, *weather_);
  shows_former_ = true;
  if (message.kind() == Kind::former_levels) return add_levels(row, column, std::bit_cast<Levels>(message));
  if (message.kind() == Kind::former_masses) {
    const auto masses = std::bit_cast<Masses>(message);
    if (!former_.differs()) return add_masses(row, column, masses);
    former_.take(origin_, row, column, masses.first_ug);
    return former_.take(origin_, row, column + 1, masses.second_ug());
  }
  const auto puff = std::bit_cast<Puff>(message);
  const auto x = unsigned(puff.column - grid.across().now.first);
  const auto y = unsigned(puff.row - grid.down().now.first);
  const unsigned columns = grid.across().now.haze.nodes;
  if (x < columns && y < grid.down().now.haze.nodes) shown()[y * columns + x] += grid.level_of(puff.mass_ug);
  former_.take(puff);
}

void Smoke::blow() {
  if (is_skipped_) return;
  if (!former_.parcels().empty()) [[unlikely]] {
    for (const Parcel& parcel : former_.parcels()) unreleased_ug_ += parcel.mass_ug;
    lay(former_.parcels(), 1, grid_.start());
  }
  release_fresh();
  account_.settled_ug += unreleased_ug_;
  if (mass_ug_.empty()) return;
  thin();
  for (int step = 0; step < grid_.steps(); ++step) diffuse();
  release_own();
}

Haze Smoke::haze() {
  if (!has_levels_ || is_skipped_) return {};
  const std::span ug_m3 = std::span(ug_m3_).first(nodes_shown());
  const AirGrid& grid = shown_grid();
  const auto least = std::int32_t(grid.least_level_shown());
  std::int32_t any = 0;
  for (std::size_t n = 0; n < ug_m3.size(); ++n) {
    const auto level = std::int32_t(std::min(levels_[n], Levels::kMost));
    const std::int32_t shown = level & -std::int32_t{level >= least};
    ug_m3[n] = float(shown) * float(1 / Levels::kInOneUgM3);
    any |= shown;
  }
  if (any == 0) return {};
  Haze haze{grid.across().now.haze, grid.down().now.haze, ug_m3};
  haze.across.cells = std::uint8_t(std::min<std::int64_t>(grid.across().cells - origin_.x, kTileSide));
  haze.down.cells = std::uint8_t(std::min<std::int64_t>(grid.down().cells - origin_.y, kTileSide));
  return haze;
}

/// The copies in the rim fare as they do with their own keepers.
void Smoke::thin() {
  const std::int64_t side = grid_.kept_side();
  SmokeAccount lost;
  for (std::int64_t row = 1; row < side - 1; ++row) {
    for (std::int64_t column = 1; column < side - 1; ++column) {
      std::uint64_t& mass_ug = mass_ug_[row * side + column];
      if (mass_ug == 0) continue;
      const std::uint64_t faded_ug = mass_ug < faint_ug_ ? std::min(mass_ug, fading_ug_) : 0;
      const std::uint64_t settled_ug = part_of(mass_ug - faded_ug, settling_);
      mass_ug -= faded_ug + settled_ug;
      if (std::min(row, column) < grid_.rim() || std::max(row, column) >= side - grid_.rim()) continue;
      lost.dropped_ug += faded_ug;
      lost.settled_ug += settled_ug;
    }
  }
  account_.dropped_ug += lost.dropped_ug;
  account_.settled_ug += lost.settled_ug;
}

/// One step. Each leaves one more ring of the rim's copies wrong, as they lack the nodes beyond.
void Smoke::diffuse() {
  const std::int64_t side = grid_.kept_side();
  parts_.resize(mass_ug_.size());
  for (std::int64_t row = 1; row < side - 1; ++row) {
    for (std::int64_t n = row * side + 1; n < (row + 1) * side - 1; ++n) {
      const Parts parts =
          mass_ug_[n] == 0 ? Parts{} : Parts{part_of(mass_ug_[n], side_share_), part_of(mass_ug_[n], corner_share_)};
      parts_[n] = parts;
      mass_ug_[n] -= 4 * (parts.side_ug + parts.corner_ug);
    }
  }
  for (std::int64_t n = side + 1; n < side * (side - 1) - 1; ++n) {
    const Parts* parts = &parts_[n];
    mass_ug_[n] += parts[-1].side_ug + parts[1].side_ug + parts[-side].side_ug + parts[side].side_ug +
                   parts[-side - 1].corner_ug + parts[-side + 1].corner_ug + parts[side - 1].corner_ug +
                   parts[side + 1].corner_ug;
  }
}

void Smoke::release_own() {
  Bounds own = grid_.district_at(origin_);
  const Patch all{widened(own, grid_.rim()), mass_ug_.data(), grid_.kept_side()};
  // What diffuses off the landscape has no other keeper.
  const Bounds landscape = grid_.nodes_in_landscape();
  const auto beyond = [&](bool is_edge) { return is_edge ? grid_.steps() : 0; };
  own = {own.west - beyond(own.west == 0), own.north - beyond(own.north == 0),
         own.east + beyond(own.east >= landscape.east), own.south + beyond(own.south >= landscape.south)};
  release(all.within(own), Age::old);
}

/// What was given off during a slice lies in a streak downwind, with a puff for each node of its length.
void Smoke::lay_sources(AirGrid::Moment from, AirGrid::Moment to) {
  parcels_.clear();
  for (int row = 0; row < grid_.nodes_in_tile(); ++row) {
    for (Source& source : std::span(sources_[row]).first(grid_.nodes_in_tile())) {
      if (source.mass_ug == 0) continue;
      const auto mass_ug = std::uint64_t(nearest_to(source.mass_ug));
      if (mass_ug > 0) parcels_.push_back({source.moment * (1 / source.mass_ug), mass_ug});
      account_.emitted_ug += mass_ug;
      unreleased_ug_ += mass_ug;
      source = {};
    }
  }
  if (parcels_.empty()) return;
  is_near_fire_ = true;
  const int puffs = int(std::min<double>(length(to.offset - from.offset) + 1, kMostStreakPuffs));
  for (int puff = 0; puff < puffs; ++puff) lay(parcels_, 1.0 / puffs, from.towards(to, (puff + 0.5) / puffs));
}

/// Lays a share of each parcel as it will be when the tick ends. They are at their cells at that moment.
void Smoke::lay(std::span<const Parcel> parcels, double share, AirGrid::Moment when) {
  const Vector offset = when.offset;
  const double age = (grid_.end().at_s - when.at_s) / (grid_.end().at_s - grid_.start().at_s);
  const double per_cell = 1.0 / grid_.spacing();
  const auto node_of = [&](const Parcel& parcel) { return parcel.at * per_cell - offset; };
  const auto around = [](Vector at) {
    return Bounds{nearest_to(at.x), nearest_to(at.y), nearest_to(at.x), nearest_to(at.y)};
  };
  const Spreading spreading(variance_ * age);
  Bounds needed = around(node_of(parcels.front()));
  for (const Parcel& parcel : parcels) needed = needed.hull(around(node_of(parcel)));
  needed = widened(needed, spreading.radius());
  if (!fresh_.has_room_for(needed)) {
    release_fresh();
    const Vector rest = offset - grid_.end().offset;
    const auto onwards = [](double nodes) {
      return nearest_to(std::clamp(nodes, -kLongestGathering, kLongestGathering));
    };
    const Bounds tile = around(offset * -1).hull(around(Vector{1, 1} * grid_.nodes_in_tile() - offset));
    const Bounds room = needed.hull(widened(tile, spreading.radius() + 1));
    fresh_.begin(room.hull(moved(room, onwards(rest.x), onwards(rest.y))));
  }
  const double laid = share * std::min(maths::exp(-std::numbers::ln2 * half_lives_ * age), kMostLaid);
  for (const Parcel& parcel : parcels) fresh_.add(node_of(parcel), double(parcel.mass_ug) * laid, spreading);
}

void Smoke::release_fresh() {
  if (fresh_.is_empty()) return;
  Patch patch = fresh_.take();
  unreleased_ug_ -= patch.sum_ug();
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
  const Patch kept{moved(part.nodes, grid_.rim() - district.west, grid_.rim() - district.north), part.first_ug,
                   part.stride};
  const auto [west, north, east, south] = kept.nodes;
  const std::int64_t side = grid_.kept_side();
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
