#include "wildfire/smoke.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr int kTaps = 4;
/// Three equal shares, which is the most that one tick can spread a node's smoke.
constexpr double kMostVariance = 2.0 / 3;
constexpr int kMostStreakPuffs = 8;
/// Plumes have no detail finer than this, so nodes are spaced more widely, up to the usual, until they reach it.
constexpr double kFinestNode_m = 50;
constexpr int kUsualSpacing = 16;
/// Smoke that is too thin to show may yet build up, so it is kept. Only what is far thinner fades, so that a plume has
/// an end. It fades at a rate, because what one tick brings to a node shrinks with the tick. Both are in thresholds.
constexpr double kFaint = 0.1;
constexpr double kFadingInSecond = 0.01 / 60;

/// How a node's smoke is shared between four in a line, by moving it and then diffusing it.
class Split {
 public:
  Split(double shift, double variance) : first_(std::int64_t(std::floor(shift)) - 1) {
    const double far = shift - std::floor(shift);
    const double near = 1 - far;
    // Sharing between two nodes has already spread it somewhat.
    const double side = std::max(0.0, variance - near * far) / 2;
    const double stay = 1 - 2 * side;
    const std::array shares{near * side, near * stay + far * side, near * side + far * stay, far * side};
    std::ranges::transform(shares, weights_.begin(), [](double share) { return std::uint64_t(share * (1 << kBits)); });
    largest_ = far < 0.5 ? 1 : 2;
  }

  /// The offset of the first of the four.
  std::int64_t first() const { return first_; }

  /// The parts add up to exactly the whole.
  void share(std::uint64_t mass, auto&& add) const {
    if (mass == 0) return;
    std::uint64_t rest = mass;
    for (int tap = 0; tap < kTaps; ++tap) {
      const auto part = std::uint64_t(__uint128_t{mass} * weights_[tap] >> kBits);
      add(tap, part);
      rest -= part;
    }
    add(largest_, rest);
  }

 private:
  static constexpr int kBits = 24;

  std::int64_t first_;
  std::array<std::uint64_t, kTaps> weights_;
  int largest_;
};

}  // namespace

Smoke::Smoke(const Options& options, const Georeference& grid, const Settings& blamed)
    : width_(grid.width), height_(grid.height) {
  const double variance_m2 = options.smoke.g_per_kg > 0 ? 2 * options.smoke.diffusivity_m2_s * options.tick_s() : 0;
  const auto node_m = [&] { return spacing_ * options.cell_m; };
  while (node_m() < kFinestNode_m && spacing_ < kUsualSpacing) spacing_ *= 2;
  while (variance_m2 > kMostVariance * node_m() * node_m()) spacing_ *= 2;
  if (spacing_ > kTileSide) {
    blamed.refuse(
        "smoke would spread over more than a tile in one tick; lower tick_s or smoke.diffusivity_m2_s, or raise "
        "cell_m");
  }
  nodes_per_m_s_ = options.tick_s() / node_m();
  variance_ = variance_m2 / (node_m() * node_m());
  settling_ = 1 - maths::pow(0.5, options.tick_s() / options.smoke.half_life_s);
  volume_m3_ = node_m() * node_m() * options.smoke.mixing_height_m;
  least_ug_ = std::uint64_t(options.smoke.threshold_ug_m3 * volume_m3_);
  faint_ug_ = std::uint64_t(double(least_ug_) * kFaint);
  fading_ug_ = std::uint64_t(std::ceil(double(least_ug_) * kFadingInSecond * options.tick_s()));
}

void Smoke::begin(Point origin) {
  origin_ = origin;
  for (int row = 0; row < nodes(); ++row) mass_ug_[row] = fresh_ug_[row] = {};
  puffs_.clear();
  account_ = {};
}

void Smoke::blow(Vector wind_m_s) {
  interpolate_rows();
  for (int row = 0; row < nodes(); ++row) {
    for (int column = 0; column < nodes(); ++column) {
      std::uint64_t& mass_ug = mass_ug_[row][column];
      const bool is_copy = row == nodes() - 1 || column == nodes() - 1;
      if (is_copy) mass_ug = 0;
      const std::uint64_t faded_ug = mass_ug < faint_ug_ ? std::min(mass_ug, fading_ug_) : 0;
      account_.dropped_ug += faded_ug;
      mass_ug -= faded_ug;
      const auto settled_ug = std::uint64_t(double(mass_ug) * settling_);
      account_.settled_ug += settled_ug;
      mass_ug -= settled_ug;
    }
  }
  const Vector shift = wind_m_s * nodes_per_m_s_;
  carry(mass_ug_, shift);
  if (account_.emitted_ug == 0) return;

  // What was given off during the tick lies in a streak downwind.
  const int parts = std::min(int(length(shift)) + 1, kMostStreakPuffs);
  for (int left = parts; left > 0; --left) {
    Nodes part_ug;
    for (int row = 0; row < nodes(); ++row) {
      for (int column = 0; column < nodes(); ++column) {
        part_ug[row][column] = fresh_ug_[row][column] / left;
        fresh_ug_[row][column] -= part_ug[row][column];
      }
    }
    carry(part_ug, shift * ((left - 0.5) / parts));
  }
}

void Smoke::interpolate_rows() {
  const auto concentration = [&](std::uint64_t mass_ug) {
    return mass_ug < least_ug_ ? 0.0F : float(std::min<double>(double(mass_ug) / volume_m3_, UINT16_MAX));
  };
  for (int row = 0; row < nodes(); ++row) {
    float west = concentration(mass_ug_[row][0]);
    for (int column = 0; column + 1 < nodes(); ++column) {
      const float east = concentration(mass_ug_[row][column + 1]);
      const float rise = (east - west) / float(spacing_);
      for (int c = 0; c < spacing_; ++c) along_rows_[row][column * spacing_ + c] = west + rise * float(c);
      west = east;
    }
  }
}

void Smoke::carry(const Nodes& mass_ug, Vector shift) {
  constexpr int kMostSpread = kMostNodes + kTaps - 1;
  const Split across(shift.x, variance_);
  const Split down(shift.y, variance_);
  const int spread = nodes() + kTaps - 1;
  std::array<std::array<std::uint64_t, kMostSpread>, kMostSpread> moved;
  std::fill_n(moved.begin(), spread, std::array<std::uint64_t, kMostSpread>{});
  for (int row = 0; row < nodes(); ++row) {
    std::array<std::uint64_t, kMostSpread> line = {};
    for (int column = 0; column < nodes(); ++column) {
      across.share(mass_ug[row][column], [&](int tap, std::uint64_t part) { line[column + tap] += part; });
    }
    for (int column = 0; column < spread; ++column) {
      down.share(line[column], [&](int tap, std::uint64_t part) { moved[row + tap][column] += part; });
    }
  }
  const std::int64_t west = origin_.x / spacing_ + across.first();
  const std::int64_t north = origin_.y / spacing_ + down.first();
  for (int row = 0; row < spread; ++row) {
    for (int column = 0; column < spread; ++column) {
      if (moved[row][column] != 0) send((west + column) * spacing_, (north + row) * spacing_, moved[row][column]);
    }
  }
}

void Smoke::send(std::int64_t x, std::int64_t y, std::uint64_t mass_ug) {
  if (x < 0 || y < 0 || x >= width_ || y >= height_) {
    account_.dropped_ug += mass_ug;
    return;
  }
  account_.airborne_ug += mass_ug;
  // A node on a tile's west or north edge is also copied to the tile before.
  const int to_node = std::countr_zero(unsigned(spacing_));
  for (int back_y = 0; back_y <= int{y > 0 && y % kTileSide == 0}; ++back_y) {
    for (int back_x = 0; back_x <= int{x > 0 && x % kTileSide == 0}; ++back_x) {
      const Point to{std::uint32_t(x - back_x), std::uint32_t(y - back_y)};
      const auto column = std::uint16_t((to.x % kTileSide + back_x) >> to_node);
      const auto row = std::uint16_t((to.y % kTileSide + back_y) >> to_node);
      // Any cell of the tile will do, and mail is sorted fastest when few messages share a row.
      const auto any_row = std::uint32_t(puffs_.size() % kTileSide);
      puffs_.push_back({{to.x, to.y - to.y % kTileSide + any_row}, {mass_ug, column, row}});
    }
  }
}

}  // namespace tickgrid::models::fire
