// How the fire advances through one tile in one tick.
//
// A cell catches when the first path reaches it, and then offers more: to each neighbour, from itself and from its
// trail, a point some way back along its own path; and from the trail to a cell a short leap straight ahead. Steps from
// cell to cell let the fire turn. Trails and leaps keep it straight in any direction, without which a long ellipse
// would lose most of its area (journal/fire-spread.md).
//
// A path that has seen the weather change may tack (tacking.hpp). Finding that way is slow, so it is put off until the
// path could be due, and most paths are beaten before then.
//
// Paths are taken in order of time, so the fire may cross many cells in a tick. The tile follows those in its halo too.
// One that comes from beyond that within a tick is a tick late, but keeps its time, and the fire catches up.
#pragma once

#include <queue>

#include "wildfire/behaviour.hpp"
#include "wildfire/events.hpp"
#include "wildfire/halo.hpp"
#include "wildfire/state.hpp"
#include "wildfire/tacking.hpp"

namespace tickgrid::models::fire {

/// What is new in one tick.
struct Catch {
  Mask cells = {};
  std::uint64_t embers = 0;
};

class Front {
 public:
  /// In cells: how far behind a burning cell its paths may start, and how far ahead of it they may end.
  static constexpr int kTrail = 32;
  static constexpr int kLongestLeap = 12;
  /// It reads the ground no further than this from its tile.
  static constexpr int kMargin = int(Halo::kWidth) + kTrail + kLongestLeap + Tacking::kWidestTack + 4;

  Front(const Options& options, Behaviour& behaviour, const Events& events, const Weather& weather, Tick tick,
        Point origin, Cells& cells, const Halo& halo);

  void receive(Point cell, Path path);
  /// For as much of the tile at `origin` as this tile and its halo hold. The ignition must be due in this tick.
  void schedule(const Ignition& ignition, Point origin) { ignitions_.emplace_back(&ignition, origin); }
  /// Follows every path that is due in this tick, through each period of weather in turn.
  void advance();

  /// After advance(): the paths to send, embers among them.
  const std::vector<Letter>& letters() const { return letters_; }
  const Catch& caught() const { return caught_; }

 private:
  struct Later {
    bool operator()(const Letter& a, const Letter& b) const;
  };

  struct Trail {
    Vector start;
    Milliseconds left_ms = 0;
  };

  bool is_mine(Point cell) const { return cell.x - origin_.x < kTileSide && cell.y - origin_.y < kTileSide; }
  bool has_burnt(Point cell) const {
    return is_mine(cell) && cells_.phase[cell.y - origin_.y][cell.x - origin_.x] != kUnburnt;
  }
  /// Whether this tile follows the cell's fire, and it has not burnt.
  bool awaits_fire(Point cell) const { return is_mine(cell) ? !has_burnt(cell) : halo_.is_unburnt(cell); }
  void enter_period(Milliseconds from_ms);
  void take_up(const Letter& letter);
  void light(const Ignition& ignition, Point origin);
  void follow_paths(Milliseconds until_ms);
  bool goes_out(Point cell, Milliseconds lands_ms);
  bool can_ever_burn(Point cell);
  void offer(Point cell, Vector from, Milliseconds left_ms, const Letter& parent);
  Path timed(Path path, Timing timing) const;
  std::uint32_t guess_bearing(const Segment& line, Milliseconds left_ms, const Path& like);
  void time_again(Letter letter);
  void settle(Letter letter);
  void route(const Letter& letter);
  void record(Point cell, Phase phase, Milliseconds at_ms, double intensity_kw_m);
  void catch_fire(const Letter& letter);
  std::optional<Trail> trail_of(const Letter& letter);
  void spread_from(const Letter& letter);
  void throw_embers(Point cell, Milliseconds at_ms, double flame_m);

  const Options& options_;
  Behaviour& behaviour_;
  const Weather& weather_;
  Period present_;
  /// The part of the tick that is in the present period.
  Milliseconds start_ms_ = 0;
  Milliseconds end_ms_ = 0;
  /// When the period before that part began, which is what the waiting paths have their progress for.
  Milliseconds progress_ms_ = 0;
  Milliseconds tick_ends_ms_;
  Point origin_;
  Cells& cells_;
  Halo halo_;

  Firebreaks::Nearby firebreaks_;
  bool conditions_changed_ = false;
  std::vector<std::pair<const Ignition*, Point>> ignitions_;
  std::priority_queue<Letter, std::vector<Letter>, Later> due_;
  std::vector<Letter> letters_;
  Catch caught_;
};

}  // namespace tickgrid::models::fire
