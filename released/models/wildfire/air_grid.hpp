// Where the nodes of air lie, and which tiles hear of each.
//
// The wind crosses many cells in a tick, and spreads smoke far wider than a cell. So, as in coupled fire and weather
// models, the air has a coarser grid of its own: a node at every 4th to 64th cell. That grid drifts with the wind, so
// carrying smoke does not blur it (journal/bug-smoke-depends-on-direction.md). Nodes are numbered anew in each tick,
// from the landscape's corner.
//
// The tiles are divided into square districts. The one in the middle of each, its keeper, holds the district's nodes
// and copies of those that touch it. Any other tile hears only of smoke that it may have to show.
#pragma once

#include <vector>

#include "tickgrid/description.hpp"
#include "wildfire/drift.hpp"
#include "wildfire/haze.hpp"
#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

/// The masses of a rectangle of nodes.
struct Patch {
  Bounds nodes;
  const std::uint64_t* first_ug = nullptr;
  std::int64_t stride = 0;

  const std::uint64_t& at(std::int64_t x, std::int64_t y) const {
    return first_ug[(y - nodes.north) * stride + x - nodes.west];
  }
  /// It may be left with no nodes.
  Patch within(Bounds bounds) const;
  std::int64_t size() const { return (nodes.east - nodes.west + 1) * (nodes.south - nodes.north + 1); }
  std::uint64_t sum_ug() const;
  bool is_clear() const;
};

struct Sent {
  Point to;
  Message message;
};

class AirGrid {
 public:
  /// A keeper's array has this many nodes on each side of its district's. The outer ones are always empty.
  static constexpr int kRim = 2;

  /// The grid along x or y in one tick.
  struct Axis {
    /// The nodes that a tile paints from. `first` counts from the first node that lies in the tile.
    struct Window {
      int first = 0;
      Haze::Axis haze;
    };

    std::int64_t cells = 0;  ///< of the landscape
    Window now = {};
    Window next = {};
    double shift = 0;              ///< how far the wind goes, in nodes
    std::int64_t whole_shift = 0;  ///< by how much that changes each node's number
    double next_offset = 0;        ///< of node 0 from cell 0 when the tick ends, in nodes
  };

  /// `variance_m2` is how far smoke spreads in a tick, and `most_variance` how far it may, in nodes.
  AirGrid(const Options& options, const Georeference& grid, double variance_m2, double most_variance);

  int spacing() const { return 1 << spacing_bits_; }
  int spacing_bits() const { return spacing_bits_; }
  double node_m() const { return spacing() * cell_m_; }
  int nodes_in_tile() const { return kTileSide >> spacing_bits_; }
  int nodes_in_district() const { return 1 << district_bits_; }
  /// Not if a tile has few nodes, and they are fine beside a plume. Smoke is then painted along straight lines and
  /// diffuses to four nodes.
  bool is_smooth() const { return is_smooth_; }
  /// How many cells a message about smoke may fly.
  double reach(double wind_m_s) const;

  /// Must be called before the weather takes a live wind for that time.
  void expect_wind(Milliseconds from_ms, const Weather& weather);
  /// What follows is about the tick that starts then.
  void turn_to(Milliseconds start_ms, const Weather& weather) {
    if (start_ms != start_ms_) lay_axes(start_ms, weather);
  }
  const Axis& across() const { return across_; }
  const Axis& down() const { return down_; }

  Bounds nodes_in_landscape() const {
    return {0, 0, (across_.cells - 1) >> spacing_bits_, (down_.cells - 1) >> spacing_bits_};
  }
  Bounds district_at(Point cell) const;
  std::uint32_t level_of(std::uint64_t mass_ug) const {
    return std::uint32_t(std::min<double>(double(std::int64_t(mass_ug)) * levels_in_ug_, Levels::kMost));
  }
  std::uint32_t least_level_shown() const { return least_level_shown_; }

  /// Calls visit(keeper, part) for each keeper that holds some of the patch, which must lie in the landscape.
  void for_each_keeper(const Patch& patch, auto&& visit) const {
    const Bounds all = nodes_in_landscape();
    const auto first = [&](std::int64_t node) { return std::max<std::int64_t>(node - 1, 0) >> district_bits_; };
    for (std::int64_t y = first(patch.nodes.north); y << district_bits_ <= std::min(patch.nodes.south + 1, all.south);
         ++y) {
      for (std::int64_t x = first(patch.nodes.west); x << district_bits_ <= std::min(patch.nodes.east + 1, all.east);
           ++x) {
        const Point keeper{keeper_of(x, across_), keeper_of(y, down_)};
        const Bounds own = district_at(keeper);
        visit(keeper, patch.within({own.west - 1, own.north - 1, own.east + 1, own.south + 1}));
      }
    }
  }
  /// Tells each tile that will paint from the patch's nodes in the next tick of those that have at least this level.
  void tell_painters(const Patch& patch, std::uint32_t least_level, std::vector<Sent>& sent);

 private:
  void lay_axes(Milliseconds start_ms, const Weather& weather);
  Axis axis_between(std::int64_t cells, double start_m, double end_m) const;
  Axis::Window window_at(double offset) const;
  /// The first cell of the district's keeper.
  std::uint32_t keeper_of(std::int64_t district, const Axis& axis) const;
  void tell_painter(Point origin, Bounds nodes, std::vector<Sent>& sent) const;

  double cell_m_;
  double wind_to_20ft_;
  Milliseconds tick_ms_;
  int spacing_bits_;
  int district_bits_;
  bool is_smooth_;
  double levels_in_ug_;
  std::uint32_t least_level_shown_;

  Drift drift_;
  Milliseconds start_ms_ = kNeverMs;  ///< of the tick that the axes are for
  Axis across_;
  Axis down_;
  std::vector<std::uint32_t> levels_;  ///< of the patch that is being told of
};

}  // namespace tickgrid::models::fire
