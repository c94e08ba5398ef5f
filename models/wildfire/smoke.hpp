// Smoke in a well-mixed layer of air.
//
// The wind crosses many cells in a tick, and spreads smoke far wider than a cell. So, as in coupled fire and weather
// models, the air has a coarser grid of its own: a node at every 4th to 64th cell. Its mass is in whole micrograms and
// all of it travels as puffs in each tick, so none is lost to rounding. Cells show it interpolated.
#pragma once

#include <algorithm>
#include <vector>

#include "tickgrid/description.hpp"
#include "wildfire/state.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// In each tick, airborne = the last tick's airborne + emitted - settled - dropped.
struct SmokeAccount {
  std::uint64_t emitted_ug = 0;
  std::uint64_t airborne_ug = 0;
  std::uint64_t settled_ug = 0;
  std::uint64_t dropped_ug = 0;  ///< faded, or blown off the landscape

  friend bool operator==(const SmokeAccount&, const SmokeAccount&) = default;
};

/// The air over one tile at a time. The nodes on its east and south edges are copies of the next tiles' own.
class Smoke {
 public:
  struct Sent {
    Point to;
    Puff puff;
  };

  /// `blamed` is refused if smoke would spread too far in one tick.
  Smoke(const Options& options, const Georeference& grid, const Settings& blamed);

  /// How many cells a puff may fly.
  double reach(double wind_m_s) const { return wind_m_s * nodes_per_m_s_ * spacing_ + 4 * spacing_ + kTileSide; }

  void begin(Point origin);
  void receive(const Puff& puff) { mass_ug_.at(puff.row).at(puff.column) += puff.mass_ug; }
  void emit(int row, int column, std::uint64_t mass_ug) {
    fresh_ug_[(row + spacing_ / 2) / spacing_][(column + spacing_ / 2) / spacing_] += mass_ug;
    account_.emitted_ug += mass_ug;
  }
  /// Takes away what fades or settles, and sends the rest on its way.
  void blow(Vector wind_m_s);

  const std::vector<Sent>& puffs() const { return puffs_; }
  const SmokeAccount& account() const { return account_; }

  /// After blow(): writes one row of what had arrived. Inline, so that it is compiled for each instruction set.
  void paint(int row, std::array<std::uint16_t, kTileSide>& pm25_ug_m3) const {
    const auto& above = along_rows_[row / spacing_];
    const auto& below = along_rows_[row / spacing_ + 1];
    const float share = float(row % spacing_) / float(spacing_);
    for (int c = 0; c < kTileSide; ++c) {
      // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative, and lround would not be vectorised
      pm25_ug_m3[c] = std::uint16_t(std::int32_t(above[c] + (below[c] - above[c]) * share + 0.5F));
    }
    const std::int64_t inside = origin_.y + row < height_ ? width_ - origin_.x : 0;
    if (inside < kTileSide) std::fill(pm25_ug_m3.begin() + inside, pm25_ug_m3.end(), 0);
  }

 private:
  static constexpr int kLeastSpacing = 4;
  static constexpr int kMostNodes = kTileSide / kLeastSpacing + 1;
  using Nodes = std::array<std::array<std::uint64_t, kMostNodes>, kMostNodes>;

  int nodes() const { return kTileSide / spacing_ + 1; }
  void interpolate_rows();
  void carry(const Nodes& mass_ug, Vector shift);
  void send(std::int64_t x, std::int64_t y, std::uint64_t mass_ug);

  int spacing_ = kLeastSpacing;  ///< in cells
  double nodes_per_m_s_;
  double variance_;  ///< that diffusion adds in a tick, in nodes squared
  double settling_;  ///< the share that settles in a tick
  double volume_m3_;
  std::uint64_t least_ug_;  ///< that a node must hold to be shown
  std::uint64_t faint_ug_;
  std::uint64_t fading_ug_;  ///< what a node with less than faint_ug_ loses in a tick
  std::int64_t width_;
  std::int64_t height_;

  Point origin_;
  Nodes mass_ug_ = {};
  Nodes fresh_ug_ = {};
  std::array<std::array<float, kTileSide>, kMostNodes> along_rows_ = {};
  std::vector<Sent> puffs_;
  SmokeAccount account_;
};

}  // namespace tickgrid::models::fire
