// How the fire advances through one tile in one tick.
//
// A cell catches when the first path reaches it, and then offers more: to each neighbour, from itself and from its
// trail, a point some way back along its own path; and from the trail to cells a leap away (leaps.hpp). Steps from
// cell to cell let the fire turn. Trails and leaps keep it straight in any direction, without which a long ellipse
// would lose most of its area (journal/fire-spread.md).
//
// A path that has seen the weather change may tack (tacking.hpp). Finding that way is slow, so it is put off until the
// path could be due, and most paths are beaten before then.
//
// Paths are taken in order of time, so the fire may cross many cells in a tick. The tile follows those in its halo too.
// No path is ever due before the moment at which it is timed. What becomes of one must not depend on where ticks end,
// or on which tile has it.
#pragma once

#include "wildfire/agenda.hpp"
#include "wildfire/behaviour.hpp"
#include "wildfire/events.hpp"
#include "wildfire/halo.hpp"
#include "wildfire/leaps.hpp"
#include "wildfire/observation.hpp"
#include "wildfire/speed_limit.hpp"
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
  /// In cells: how far behind a burning cell its paths may start.
  static constexpr int kTrail = 32;
  /// It reads the ground no further than this from its tile.
  static constexpr int kMargin = int(Halo::kWidth) + kTrail + kLongestLeap + Tacking::kWidestTack + 4;

  /// Memory that is used again from step to step.
  struct Lists {
    Agenda due;
    List<Letter> woken;  ///< paths on their way from one loop to the next
    /// After advance(): the paths that are new or have changed, embers among them. Other tiles must be told of these.
    List<Letter> letters;
    /// After advance(): those that the tile keeps. They include the letters to its own cells.
    List<Waiting> waiting;
  };

  /// The tile's cells that burn are marked in `halo` too.
  Front(const Options& options, Behaviour& behaviour, SpeedLimit& limit, const Events& events, Observation& observation,
        const Weather& weather, Tick tick, Point origin, Cells& cells, Halo& halo, Lists& lists);

  void receive(std::span<const Waiting> paths);
  /// For as much of the tile at `origin` as this tile and its halo hold. The ignition must be due in this tick.
  void schedule(const Ignition& ignition, Point origin) { ignitions_.emplace_back(&ignition, origin); }
  /// Follows every path that is due in this tick, through each period of weather in turn.
  void advance();

  const Catch& caught() const { return caught_; }
  /// How many times as long a step like this one would take just after a change of weather.
  double cost_of_new_weather() const;

 private:
  struct Trail {
    Vector start;
    Milliseconds left_ms = 0;
  };

  bool is_mine(Point cell) const { return cell.x - origin_.x < kTileSide && cell.y - origin_.y < kTileSide; }
  Point cell_of(const Waiting& waiting) const { return {origin_.x + waiting.column, origin_.y + waiting.row}; }
  /// For certain, which the halo's own working is not.
  bool has_burnt(Point cell) const { return reported_.has_burnt(cell); }
  /// From the nearest cell of the tile.
  std::int64_t steps_to(Point cell) const;
  /// Whether it is in the tile or its halo.
  bool is_near(Point cell) const {
    return ((cell.x - origin_.x + Halo::kWidth) | (cell.y - origin_.y + Halo::kWidth)) < Halo::kSide;
  }
  /// Whether fire that is at the cell at that time may reach the tile in this tick, whatever the weather does first.
  bool may_matter(Point cell, Milliseconds at_ms) const {
    return std::min(at_ms, end_ms_) + steps_to(cell) * least_step_ms_ < tick_ends_ms_;
  }
  /// Whether this tile follows the cell's fire, and it has not burnt.
  bool awaits_fire(Point cell) const { return halo_.is_unburnt(cell); }
  /// The tile's own paths are followed even to cells that have burnt in its halo, where the fire may not be the true
  /// one.
  bool is_too_late(const Letter& letter) const {
    return letter.is_copy ? !awaits_fire(letter.to) : has_burnt(letter.to);
  }
  void enter_period(Milliseconds from_ms);
  bool passes_new_firebreaks(Waiting& waiting) const;
  bool is_refuted(const Letter& letter, bool may_be_of_erased_cell = false);
  bool arrives_before(const Segment& line, const Path& like, Milliseconds by_ms);
  void sort_out(std::span<const Waiting> paths);
  [[gnu::always_inline]] inline void take_up(const Letter& letter);
  void light(const Ignition& ignition, Point origin);
  void take_up_earlier_fire(Milliseconds at_ms);
  void go_on_from(const RimAges::Aged& rim, auto&& is_lit);
  void follow_paths(Milliseconds until_ms);
  bool is_near_new_firebreak(Point cell) const;
  void land(const Letter& ember);
  bool can_ever_burn(Point cell);
  [[gnu::always_inline]] inline void offer(const Letter& parent, int east, int south, Offset from,
                                           Milliseconds left_ms);
  Milliseconds after_steps(std::int64_t steps) const;
  [[gnu::always_inline]] inline void release_all_with(const Letter& first);
  [[gnu::always_inline]] inline void release(const Letter& letter);
  [[gnu::always_inline]] inline Letter timed(Letter letter, Course course, std::uint32_t bearing, Timing timing) const;
  std::uint32_t guess_bearing(const Segment& line, Milliseconds left_ms, std::optional<std::uint32_t> like);
  void time_again(const Letter& letter);
  void settle(const Letter& letter);
  enum class Queue : std::uint8_t { any, steps };
  [[gnu::always_inline]] inline void route(Letter letter, Queue queue = Queue::any);
  void record(Point cell, Phase phase, Milliseconds at_ms, const Flames& flames);
  Flames flames_of(const Letter& letter);
  void catch_fire(const Letter& letter);
  std::optional<Trail> trail_of(const Letter& letter);
  void spread_from(const Letter& letter);
  void offer_leap(const Letter& parent, Vector leap, Offset from, Milliseconds left_ms);
  void throw_embers(Point cell, const Flames& flames);

  const Options& options_;
  Behaviour& behaviour_;
  SpeedLimit& limit_;
  const Events& events_;
  Observation& observation_;
  const Weather& weather_;
  Period present_;
  double dither_ = 0;  ///< by which progress is rounded in that period
  /// The part of the tick that is in the present period.
  Milliseconds start_ms_ = 0;
  Milliseconds end_ms_ = 0;
  /// When the period before that part began, which is what the waiting paths have their progress for.
  Milliseconds progress_ms_ = 0;
  Milliseconds now_ms_ = 0;
  Tick tick_;
  Milliseconds tick_ends_ms_;
  /// Of the top speed: in the present period, in the one before, and the least in the tick.
  Milliseconds step_ms_ = 0;
  Milliseconds step_before_ms_ = 0;
  Milliseconds least_step_ms_;
  Point origin_;
  Cells& cells_;
  Halo& reported_;
  Halo halo_;

  Firebreaks::Nearby firebreaks_;
  bool firebreak_is_new_;
  bool weather_changes_ = false;  ///< at the tick's start, or within it
  std::vector<std::pair<const Ignition*, Point>> ignitions_;
  Agenda& due_;
  List<Letter>& woken_;
  List<Letter>& letters_;
  List<Waiting>& waiting_;
  Catch caught_;
  std::uint32_t released_ = 0;
  std::uint32_t settled_ = 0;
};

}  // namespace tickgrid::models::fire
