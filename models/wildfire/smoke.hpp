// Smoke in a well-mixed layer of air.
//
// The wind crosses many cells in a tick, and spreads smoke far wider than a cell. So, as in coupled fire and weather
// models, the air has a coarser grid of its own: a node at every 4th to 64th cell. Its mass is in whole micrograms and
// all of it travels as puffs in each tick, so none is lost to rounding. Cells show it interpolated.
//
// That grid drifts with the wind. So carrying smoke does not blur it, and only diffusion takes it from one node to
// another (journal/bug-smoke-depends-on-direction.md).
#pragma once

#include <algorithm>
#include <vector>

#include "tickgrid/description.hpp"
#include "wildfire/drift.hpp"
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

/// The air over one tile at a time. It has copies of the nodes around its own, from which to paint its edges.
class Smoke {
 public:
  struct Sent {
    Point to;
    Puff puff;
  };

  /// In a longer tick, smoke would spread over more than a tile.
  static double longest_tick_ms(const Options& options);

  /// `blamed` is refused if the tick is longer than that.
  Smoke(const Options& options, const Georeference& grid, const Settings& blamed);

  /// How many cells a puff may fly.
  double reach(double wind_m_s) const { return wind_m_s * nodes_per_m_s_ * spacing_ + 4 * spacing_ + kTileSide; }

  /// Must be called before the weather takes a live wind for that time.
  void expect_wind(Milliseconds from_ms, const Weather& weather);

  void begin(Point origin, Milliseconds start_ms, const Weather& weather);
  void receive(const Puff& puff) { mass_ug_.at(kRim + puff.row).at(kRim + puff.column) += puff.mass_ug; }
  void emit(int row, int column, std::uint64_t mass_ug) {
    Source& source = sources_[row / spacing_][column / spacing_];
    source.mass_ug += mass_ug;
    source.moment = source.moment + Vector{double(column), double(row)} * double(mass_ug);
    account_.emitted_ug += mass_ug;
  }
  /// Takes away what fades or settles, and sends the rest on its way.
  void blow();

  const std::vector<Sent>& puffs() const { return puffs_; }
  const SmokeAccount& account() const { return account_; }

  /// After blow(): writes one row of what had arrived. Inline, so that it is compiled for each instruction set.
  void paint(int row, std::array<std::uint16_t, kTileSide>& pm25_ug_m3) const {
    const auto [first, weights] = down_.blends[row];
    const auto* lines = &along_rows_[kRim + first];
    for (int c = 0; c < kTileSide; ++c) {
      const float blended = lines[0][c] * weights[0] + lines[1][c] * weights[1] + lines[2][c] * weights[2];
      // NOLINTNEXTLINE(bugprone-incorrect-roundings): it is never negative, and lround would not be vectorised
      pm25_ug_m3[c] = std::uint16_t(std::int32_t(blended + 0.5F));
    }
    const std::int64_t inside = origin_.y + row < height_ ? width_ - origin_.x : 0;
    if (inside < kTileSide) std::fill(pm25_ug_m3.begin() + inside, pm25_ug_m3.end(), 0);
  }

 private:
  static constexpr int kLeastSpacing = 4;
  /// How many nodes a tile may need on each side of its own.
  static constexpr int kRim = 2;
  static constexpr int kMostNodes = kTileSide / kLeastSpacing + 2 * kRim;
  template <class T>
  using Nodes = std::array<std::array<T, kMostNodes>, kMostNodes>;

  /// What three nodes in a line have of one place.
  struct Blend {
    int first = 0;
    std::array<float, 3> weights = {};
  };

  /// The grid along x or y in one tick. Nodes are counted from a tile's first own one.
  struct Axis {
    std::array<Blend, kTileSide> blends;  ///< that paint each cell
    double shift = 0;                     ///< how far the wind goes, in nodes
    std::int64_t whole_shift = 0;         ///< by how much that changes each node's number
    double next_offset = 0;               ///< of node 0 from cell 0 when the tick ends, in nodes
    int first_wanted = 0;                 ///< of the nodes that a tile then paints from
    int last_wanted = 0;
  };

  /// What the cells of a square as wide as a node have given off in this tick.
  struct Source {
    std::uint64_t mass_ug = 0;
    Vector moment;
  };

  static Blend smooth_blend(double at);
  Blend blend_for_painting(int cell, double offset) const;
  Axis axis_between(double start_m, double end_m) const;
  int own_nodes() const { return kTileSide / spacing_; }
  void interpolate_rows();
  std::uint64_t thinned(std::uint64_t mass_ug);
  void diffuse(int column, int row, std::uint64_t mass_ug);
  void lay_streak(const Source& source);
  void add(std::int64_t column, std::int64_t row, std::uint64_t mass_ug);
  void send(std::int64_t column, std::int64_t row, std::uint64_t mass_ug);

  int spacing_ = kLeastSpacing;  ///< in cells
  double nodes_per_m_s_;
  double node_m_;
  /// Not if a tile has few nodes, and they are fine beside a plume. Smoke is then painted along straight lines and
  /// diffuses to four nodes, which takes as little as a third of the puffs.
  bool is_smooth_;
  /// What diffusion takes in a tick to each of the four nearest nodes, and to each of the next four.
  double side_share_;
  double corner_share_;
  double settling_;  ///< the share that settles in a tick
  double volume_m3_;
  std::uint64_t least_ug_;  ///< that a node must hold to be shown
  std::uint64_t faint_ug_;
  std::uint64_t fading_ug_;  ///< what a node with less than faint_ug_ loses in a tick
  std::int64_t width_;
  std::int64_t height_;
  Milliseconds tick_ms_;

  Drift drift_;
  Milliseconds start_ms_ = kNeverMs;  ///< of the tick that the axes are for
  Axis across_;
  Axis down_;

  Point origin_;
  Nodes<std::uint64_t> mass_ug_ = {};
  Nodes<std::uint64_t> next_ug_ = {};
  Nodes<Source> sources_ = {};
  std::array<std::array<float, kTileSide>, kMostNodes> along_rows_ = {};
  std::vector<Sent> puffs_;
  SmokeAccount account_;
};

}  // namespace tickgrid::models::fire
