// How the fire advances through one tile in one tick.
//
// This is a minimum travel time search, like Dijkstra's algorithm. A path is a straight line along which fire runs to
// a cell. A cell catches fire when the first path reaches it, and then starts three kinds of new path:
//
//   step   from the cell to each of its neighbours
//   trail  to each neighbour, from a point some way back along the path that reached the cell
//   leap   from that same point to a cell a few cells straight ahead
//
// Steps let the fire turn. Trails and leaps let it run straight in any direction, not only in the grid's eight. Without
// them a long ellipse would lose most of its area (journal/fire-spread.md).
//
// Paths are handled in order of arrival, so the fire may cross many cells in a tick. A path that enters another tile
// may be handled a tick late, but it keeps its arrival time, so the fire catches up.
#pragma once

#include <queue>

#include "wildfire/behaviour.hpp"
#include "wildfire/events.hpp"
#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

/// The cells that caught fire in one tick, and the number of embers that they threw.
struct NewFire {
  Mask cells = {};
  std::uint64_t embers = 0;
};

class Front {
 public:
  /// In cells: how far behind a burning cell its paths may start, and how far ahead of it they may end.
  static constexpr int kTrail = 32;
  static constexpr int kLongestLeap = 12;
  /// When the weather changes, the arrival time of each pending path is recomputed from the path's start. After this
  /// many changes it is recomputed from Path::progress instead, which is less exact but takes constant time.
  static constexpr int kMaxChangesFromStart = 64;
  /// Timing a trail costs time for every change of weather since the fire was at its start. So a cell whose path has
  /// seen more changes than this starts only steps, and the cells beyond it build up a new trail.
  static constexpr int kMaxChangesOnTrail = 4096;
  /// The front reads the ground no further than this many cells from its tile.
  static constexpr int kMargin = kTrail + kLongestLeap + 2;

  Front(const Options& options, Behaviour& behaviour, const Events& events, const Weather& weather, Tick tick,
        Point origin, Cells& cells);

  void receive(Point cell, Path path);
  void light(const Ignition& ignition);
  /// Follows every path that is due in this tick.
  void advance();

  /// After advance(): the paths to send, including embers.
  const std::vector<PathMessage>& outgoing() const { return outgoing_; }
  const NewFire& caught() const { return caught_; }

 private:
  struct Later {
    bool operator()(const PathMessage& a, const PathMessage& b) const;
  };

  struct Trail {
    Vector start;
    Milliseconds left_ms = 0;
  };

  bool is_in_tile(Point cell) const { return cell.x - origin_.x < kTileSide && cell.y - origin_.y < kTileSide; }
  bool has_burnt(Point cell) const {
    return is_in_tile(cell) && cells_.phase[cell.y - origin_.y][cell.x - origin_.x] != kUnburnt;
  }
  void start_path(Point cell, Vector from, Milliseconds left_ms);
  void retime(PathMessage message);
  void route(const PathMessage& message);
  void drop_slower_paths();
  void record(Point cell, Phase phase, Milliseconds at_ms, double intensity_kw_m);
  void catch_fire(const PathMessage& message);
  std::optional<Trail> trail_of(const PathMessage& message);
  void spread_from(const PathMessage& message);
  void throw_embers(Point cell, Milliseconds at_ms);

  const Options& options_;
  Behaviour& behaviour_;
  const Weather& weather_;
  Period present_;
  /// When the previous tick's period of weather began. The `progress` of an arriving path refers to that time.
  Milliseconds progress_ms_;
  Tick tick_;
  Point origin_;
  Cells& cells_;

  Firebreaks::Nearby firebreaks_;
  bool conditions_changed_;
  std::priority_queue<PathMessage, std::vector<PathMessage>, Later> due_;
  std::vector<PathMessage> outgoing_;
  NewFire caught_;
};

}  // namespace tickgrid::models::fire
