// Smoke in a well-mixed layer of air, on the nodes of air_grid.hpp. Its mass is in whole micrograms, so none is lost to
// rounding. Only diffusion takes it from one node to another.
//
// A node's next mass is what its keeper works out, plus what fires give off meanwhile. The keeper and the fires each
// tell the tiles that paint from the node, which add those parts up. So no tile shows smoke a tick late.
#pragma once

#include <utility>

#include "wildfire/air_grid.hpp"

namespace tickgrid::models::fire {

/// In each tick, airborne = the last tick's airborne + emitted - settled - dropped.
struct SmokeAccount {
  std::uint64_t emitted_ug = 0;
  std::uint64_t airborne_ug = 0;
  std::uint64_t settled_ug = 0;
  std::uint64_t dropped_ug = 0;  ///< faded, or blown off the landscape

  friend bool operator==(const SmokeAccount&, const SmokeAccount&) = default;
};

/// What one tile at a time does about smoke: as a keeper, as a fire and as a painter.
class Smoke {
 public:
  /// In a longer tick, smoke would spread over more than a tile.
  static double longest_tick_ms(const Options& options);

  /// `blamed` is refused if the tick is longer than that.
  Smoke(const Options& options, const Georeference& grid, const Settings& blamed);

  double reach(double wind_m_s) const { return grid_.reach(wind_m_s); }
  /// Must be called before the weather takes a live wind for that time.
  void expect_wind(Milliseconds from_ms, const Weather& weather) { grid_.expect_wind(from_ms, weather); }

  /// `kept_ug` is what air_ug() gave in the tile's last step.
  void begin(Point origin, Milliseconds start_ms, const Weather& weather, std::span<const std::uint64_t> kept_ug);
  /// Each of these came to that cell of the tile.
  void receive(int row, int column, Masses masses);
  void receive(int row, int column, Levels levels) {
    levels.add_to(&shown().at(std::size_t(row * kTileSide + column) * Levels::kCount));
  }
  void receive(Puff puff);
  void emit(int row, int column, double mass_ug) {
    Source& source = sources_[row >> grid_.spacing_bits()][column >> grid_.spacing_bits()];
    source.mass_ug += mass_ug;
    source.moment = source.moment + Vector{double(column), double(row)} * mass_ug;
    has_sources_ = true;
  }
  /// Takes away what fades or settles, and sends the rest on its way. What follows may be called then.
  void blow();

  const std::vector<Sent>& sent() const { return sent_; }
  const SmokeAccount& account() const { return account_; }
  /// Empty unless the tile is a keeper with smoke.
  std::span<const std::uint64_t> air_ug() const { return next_ug_; }
  /// Of the smoke that had arrived when the tick began.
  Haze haze();

 private:
  static constexpr int kMostSources = kTileSide / Haze::kLeastSpacing;
  template <class T>
  using Window = std::array<T, std::size_t{Haze::kMostNodes} * Haze::kMostNodes>;

  /// What the cells of a square as wide as a node have given off in this tick.
  struct Source {
    double mass_ug = 0;
    Vector moment;
  };

  /// What diffusion takes from a node to each of the four nearest, and to each of the next four.
  struct Parts {
    std::uint64_t side_ug = 0;
    std::uint64_t corner_ug = 0;
  };

  enum class Age : std::uint8_t { old, fresh };

  std::int64_t kept_side() const { return grid_.nodes_in_district() + 2 * AirGrid::kRim; }
  std::size_t nodes_shown() const { return std::size_t{grid_.across().now.haze.nodes} * grid_.down().now.haze.nodes; }
  Window<std::uint32_t>& shown() {
    if (!std::exchange(has_levels_, true)) std::fill_n(levels_.begin(), nodes_shown(), 0);
    return levels_;
  }
  void thin_and_divide();
  void diffuse();
  void lay_streak(const Source& source);
  void add_fresh(std::int64_t column, std::int64_t row, std::uint64_t mass_ug);
  void release_fresh(Patch patch);
  void release(Patch patch, Age age);
  void hand_to(Point keeper, const Patch& part, Age age);

  AirGrid grid_;
  double side_share_;
  double corner_share_;
  double settling_;  ///< the share that settles in a tick
  std::uint64_t faint_ug_;
  std::uint64_t fading_ug_;  ///< what a node with less than faint_ug_ loses in a tick

  Point origin_;
  std::vector<Sent> sent_;
  SmokeAccount account_;

  /// A keeper's nodes, row by row with their rim, in this tick and in the next. Each is empty while it has no smoke.
  std::vector<std::uint64_t> mass_ug_;
  std::vector<std::uint64_t> next_ug_;
  std::vector<Parts> parts_;
  bool is_near_fire_ = false;

  bool has_sources_ = false;
  std::array<std::array<Source, kMostSources>, kMostSources> sources_ = {};
  /// The fresh smoke for the nodes around the tile, and those of them that have any.
  std::vector<std::uint64_t> fresh_ug_;
  Bounds fresh_nodes_;

  bool has_levels_ = false;
  Window<std::uint32_t> levels_ = {};
  Window<float> ug_m3_ = {};
};

}  // namespace tickgrid::models::fire
