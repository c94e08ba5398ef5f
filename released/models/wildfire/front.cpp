#include "wildfire/front.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "tickgrid/random.hpp"
#include "wildfire/bearings.hpp"
#include "wildfire/embers.hpp"

namespace tickgrid::models::fire {
namespace {

Vector start_of(const Letter& letter) {
  const Offset from = letter.path.from();
  return centre_of(letter.to) + Vector{double(from.x), double(from.y)} * (1.0 / Path::kStepsInCell);
}

Segment line_of(const Letter& letter) { return {start_of(letter), centre_of(letter.to)}; }

Milliseconds rounded(double time_ms) { return time_ms < kNeverMs - 1 ? Milliseconds(nearest_to(time_ms)) : kNeverMs; }

double on_step(double cells) { return double(nearest_to(cells * Path::kStepsInCell)) / Path::kStepsInCell; }

/// How much of an open line fire runs in that time.
double share_run(Behaviour& behaviour, const Segment& line, Milliseconds left_ms, double for_ms) {
  constexpr int kHalvings = 11;
  double share = 0;
  for (int halving = 1; halving <= kHalvings; ++halving) {
    const double further = share + 1.0 / (1 << halving);
    const auto timing = behaviour.time_along({line.from, line.from + (line.to - line.from) * further}, left_ms);
    if (timing && timing->due_ms <= left_ms + for_ms) share = further;
  }
  return share;
}

}  // namespace

Front::Front(const Options& options, Behaviour& behaviour, SpeedLimit& limit, const Events& events,
             Observation& observation, const Weather& weather, Tick tick, Point origin, Cells& cells, Halo& halo,
             Lists& lists)
    : options_(options),
      behaviour_(behaviour),
      limit_(limit),
      events_(events),
      observation_(observation),
      weather_(weather),
      tick_(tick),
      tick_ends_ms_(options.start_of(tick + 1)),
      least_step_ms_(limit.least_step_ms(weather, tick)),
      origin_(origin),
      cells_(cells),
      reported_(halo),
      halo_(halo),
      firebreaks_(events.firebreaks(), {origin.x, origin.y, kTileSide}, 2 * kMargin, tick),
      firebreak_is_new_(firebreaks_.any_is_new()),
      due_(lists.due),
      woken_(lists.woken),
      letters_(lists.letters),
      waiting_(lists.waiting) {
  due_.begin(origin);
  letters_.clear();
  waiting_.clear();
  enter_period(options.start_of(tick));
  weather_changes_ = present_.start_ms == start_ms_ || end_ms_ < tick_ends_ms_;
}

std::int64_t Front::steps_to(Point cell) const {
  const std::int64_t x = std::int32_t(cell.x - origin_.x);
  const std::int64_t y = std::int32_t(cell.y - origin_.y);
  return std::max({std::int64_t{0}, -x, -y, x - (kTileSide - 1), y - (kTileSide - 1)});
}

void Front::enter_period(Milliseconds from_ms) {
  const Period before = weather_.at(std::max(from_ms, 1U) - 1);
  present_ = weather_.at(from_ms);
  now_ms_ = start_ms_ = from_ms;
  end_ms_ = std::min(weather_.next_line_ms(from_ms), tick_ends_ms_);
  progress_ms_ = before.start_ms;
  step_before_ms_ = limit_.step_ms(weather_, before);
  step_ms_ = limit_.step_ms(weather_, present_);
  dither_ = Random(0, {}, present_.start_ms).uniform();
  behaviour_.begin_period(present_);
}

void Front::receive(std::span<const Waiting> paths) {
  woken_.clear();
  if (const bool is_observed = events_.observes(tick_); is_observed || firebreak_is_new_) {
    for (Waiting waiting : paths) {
      if (!halo_.is_unburnt(waiting) || (firebreak_is_new_ && !passes_new_firebreaks(waiting))) continue;
      const Point cell = cell_of(waiting);
      const bool may_be_of_erased_cell =
          is_observed && (waiting.path.left_ms < halo_.last_erased_near(cell, kLongestLeap) ||
                          !observation_.comes_within(kLongestLeap, cell));
      if (!is_observed || !is_refuted({cell, waiting.path}, may_be_of_erased_cell)) sort_out({&waiting, 1});
    }
  } else {
    sort_out(paths);
  }
  for (const Letter& letter : woken_) take_up(letter);
}

/// Whether the latest observation shows that there is no such fire: it would by then have burnt a cell on its way that
/// lies beyond the perimeter. A later path may start from an older trail, so each is asked when it is timed.
/// Even a true path may pass a cell that is lit late, so it may lead the perimeter by a few. But no path that is
/// older than an erasure nearby may go beyond the cells that border it. None anywhere may start beyond those.
[[gnu::noinline]] bool Front::is_refuted(const Letter& letter, bool may_be_of_erased_cell) {
  const Path& path = letter.path;
  if (path.is_ember()) {
    const std::optional<Point> thrower = path.thrower(letter.to);
    return !thrower || !observation_.holds(*thrower);
  }
  constexpr std::uint32_t kLongestLead = 4;
  const bool is_in_doubt = may_be_of_erased_cell || path.left_ms < halo_.last_erased_around(letter.to);
  const Segment line = line_of(letter);
  const Vector run = line.to - line.from;
  const int steps = int(std::max(std::abs(run.x), std::abs(run.y))) + 1;
  for (int step = 0; step <= steps; ++step) {
    const Vector at = line.from + run * (double(step) / steps);
    const Point cell{std::uint32_t(floor_of(at.x)), std::uint32_t(floor_of(at.y))};
    if (observation_.holds(cell)) continue;
    const auto had_reached = [&](Vector to) { return arrives_before({line.from, to}, path, observation_.at_ms()); };
    if (step == 0 && !observation_.comes_within(1, cell)) return true;
    if (line.from == centre_of(cell) && steps <= kLongestLeap + 1) return true;
    if (is_in_doubt) {
      if (!observation_.comes_within(1, cell) || had_reached(centre_of(cell))) return true;
    } else if (!observation_.comes_within(kLongestLead, cell)) {
      return had_reached(at);
    }
  }
  return false;
}

/// For fire that sets out with that path.
bool Front::arrives_before(const Segment& line, const Path& like, Milliseconds by_ms) {
  if (line.from == line.to) return like.left_ms < by_ms;
  const std::optional<Timing> straight = behaviour_.time_along(line, like.left_ms);
  if (!straight || firebreaks_.block(line)) return false;
  if (rounded(straight->due_ms) < by_ms) return true;
  if (behaviour_.span_at(like.left_ms).end_ms >= by_ms) return false;
  const std::uint32_t bearing = guess_bearing(line, like.left_ms, like.bearing());
  const double soonest_ms = behaviour_.time_front(line, normal_of(bearing), like.left_ms).value().due_ms;
  return soonest_ms < by_ms &&
         rounded(Tacking(behaviour_, firebreaks_, line, like.left_ms).quickest(bearing, soonest_ms).timing.due_ms) <
             by_ms;
}

/// A path to which nothing happens in this tick stays as it is, in each tile that has it. A copy of any other lasts for
/// this tick at most, as the cell's own tile sends what has become of it. No branch here depends on a path.
void Front::sort_out(std::span<const Waiting> paths) {
  constexpr std::size_t kBatch = 256;
  Waiting* kept = waiting_.extend(paths.size());
  for (std::size_t first = 0; first < paths.size(); first += kBatch) {
    std::array<const Waiting*, kBatch> others;
    std::size_t count = 0;
    for (const Waiting& waiting : paths.subspan(first, std::min(kBatch, paths.size() - first))) {
      __builtin_prefetch(reinterpret_cast<const char*>(&waiting) + 2048);
      const int lives = int{halo_.is_unburnt(waiting)};
      const int stays = int{waiting.path.due_ms >= tick_ends_ms_} & int{!weather_changes_ || waiting.path.is_ember()};
      *kept = waiting;
      kept += lives & stays;
      others[count] = &waiting;
      count += lives & ~stays;
    }
    Letter* woken = woken_.extend(count);
    for (const Waiting* waiting : std::span(others).first(count)) {
      const Point cell = cell_of(*waiting);
      due_.prefetch(cell);
      woken->to = cell;
      woken->path = waiting->path;
      woken->is_copy = !is_mine(cell);
      woken += int{may_matter(cell, now_ms_)};
    }
    woken_.erase_from(woken);
  }
  waiting_.erase_from(kept);
}

/// One may also lie across a tack, which is then open again.
bool Front::passes_new_firebreaks(Waiting& waiting) const {
  Path& path = waiting.path;
  if (path.hold() != Hold::none || path.is_ember()) return true;
  if (path.course() == Course::tacking && is_near_new_firebreak(cell_of(waiting)))
    path.way = Path::way_of(Course::open, path.bearing(), path.progress());
  return !firebreaks_.block(line_of({cell_of(waiting), path}));
}

/// A path that has been waiting since before this period, or this tick.
void Front::take_up(const Letter& letter) {
  const Path& path = letter.path;
  const bool is_held = path.hold() != Hold::none;
  if (path.is_ember() && !is_held) return land(letter);
  Letter next = letter;
  if (present_.start_ms == now_ms_ && path.due_ms > now_ms_) {
    if (!is_held) return time_again(letter);
    next.path.due_ms = rounded(now_ms_ + std::ceil(double(path.due_ms - now_ms_) * step_ms_ / step_before_ms_));
  }
  route(next);
}

/// Every tile that has a path to the cell gives the same answer.
bool Front::is_near_new_firebreak(Point cell) const {
  return Firebreaks::Nearby(events_.firebreaks(), {cell.x, cell.y, 1}, kMargin, tick_).any_is_new();
}

/// An ember goes out on fuel that is too wet when it is due, or on none. All other fire waits for its fuel to dry.
void Front::land(const Letter& ember) {
  const bool is_due = is_near(ember.to) && ember.path.due_ms < end_ms_;
  if (!is_due || behaviour_.can_burn(centre_of(ember.to), ember.path.due_ms)) route(ember);
}

bool Front::can_ever_burn(Point cell) {
  const Vector centre = centre_of(cell);
  return find_fuel_model(behaviour_.ground(centre).fuel) != nullptr && !firebreaks_.block({centre, centre});
}

/// The fire of a perimeter is at its rim. What lies within has burnt already.
void Front::light(const Ignition& ignition, Point origin) {
  if (count(Halo::burnt_cells(reported_.rows())) == kTileSide * kTileSide) return;
  const Shape::Cover cover = events_.cover(ignition, origin);
  for (int r = 0; r < kTileSide; ++r) {
    for_each_column(cover.all[r], [&](int c) {
      const Point cell{origin.x + c, origin.y + r};
      if (!awaits_fire(cell) || !can_ever_burn(cell)) return;
      if ((cover.rim[r] >> c & 1) != 0) {
        route({cell, Path{.left_ms = ignition.at_ms, .due_ms = ignition.at_ms}, !is_mine(cell)});
      } else {
        record(cell, kBurnt, ignition.at_ms, {});
      }
    });
  }
}

/// Like an ignition, this is the same for each tile that works it out, so it need not wait for the top speed.
[[gnu::noinline]] void Front::take_up_earlier_fire(Milliseconds at_ms) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, Mask> lit;
  const auto is_lit = [&](Point cell) {
    const Point origin{cell.x / kTileSide * kTileSide, cell.y / kTileSide * kTileSide};
    const auto [tile, is_new] = lit.try_emplace({origin.x, origin.y});
    if (is_new) tile->second = events_.cells_lit(origin, at_ms);
    return (tile->second[cell.y - origin.y] >> (cell.x - origin.x) & 1) != 0;
  };
  now_ms_ = at_ms;
  const auto take_up_cell = [&](const RimAges::Aged& rim) {
    if (steps_to(rim.cell) <= Halo::kWidth + RimAges::kReach && is_lit(rim.cell)) go_on_from(rim, is_lit);
  };
  events_.rim_ages().for_each_around(origin_, at_ms, take_up_cell);
  for (const auto& scheduled : ignitions_) {
    const Ignition& ignition = *scheduled.first;
    const Point origin = scheduled.second;
    if (ignition.at_ms != at_ms || ignition.fire_age_s == 0) continue;
    const Mask rim = ignition.shape.cover(origin).rim;
    for (int r = 0; r < kTileSide; ++r) {
      for_each_column(rim[r], [&](int c) {
        take_up_cell({{origin.x + c, origin.y + r}, ignition.fire_age_s * 1000.0, true});
      });
    }
  }
}

/// The cell's fire has spread for as long as its age, in weather like the present. But whatever the weather was, it has
/// reached no cell beyond the perimeter. If only the whole fire's age is known, the front is taken to have made whole
/// steps for all that time, and the cell's age is what is left over. That is right on average over many runs.
void Front::go_on_from(const RimAges::Aged& rim, auto&& is_lit) {
  constexpr std::uint32_t kSide = 2 * RimAges::kReach + 1;
  constexpr double kLeastShareLeft = 1.0 / Path::kStepsInCell;
  std::vector<std::pair<Point, double>> takes_ms;
  double spread_ms = rim.age_ms;
  for (std::uint32_t n = 0; n < kSide * kSide; ++n) {
    const Point cell{rim.cell.x + n % kSide - RimAges::kReach, rim.cell.y + n / kSide - RimAges::kReach};
    const Segment line{centre_of(rim.cell), centre_of(cell)};
    if ((cell.x | cell.y) >= kMapSide || is_lit(cell) || firebreaks_.block(line)) continue;
    if (const std::optional<Timing> timing = behaviour_.time_along(line, now_ms_))
      spread_ms = std::min(spread_ms, takes_ms.emplace_back(cell, timing->due_ms - now_ms_).second);
  }
  if (rim.is_the_fires && spread_ms > 0 && spread_ms < rim.age_ms)
    spread_ms *= rim.age_ms / spread_ms - std::floor(rim.age_ms / spread_ms);
  for (const auto& [cell, whole_ms] : takes_ms) {
    if (!awaits_fire(cell) || whole_ms == HUGE_VAL) continue;
    const Segment line{centre_of(rim.cell), centre_of(cell)};
    const double left = std::max(1 - share_run(behaviour_, line, now_ms_, spread_ms), kLeastShareLeft);
    const Vector back = (line.from - line.to) * (left * Path::kStepsInCell);
    const Offset from{std::int32_t(nearest_to(back.x)), std::int32_t(nearest_to(back.y))};
    const Path path{Path::start_of(from), now_ms_, now_ms_,
                    Path::way_of(Course::steady, 0, std::uint32_t(Hold::plain))};
    route({cell, path, !is_mine(cell)});
  }
}

void Front::advance() {
  std::ranges::stable_sort(ignitions_, {}, [](const auto& scheduled) { return scheduled.first->at_ms; });
  for (Milliseconds lit_ms = kNeverMs;;) {
    for (const auto& [ignition, origin] : ignitions_) {
      if (ignition->at_ms < start_ms_ || ignition->at_ms >= end_ms_) continue;
      // Until an ignition is due, other fire may cross the ground that it will take.
      follow_paths(ignition->at_ms);
      if (std::exchange(lit_ms, ignition->at_ms) != ignition->at_ms) take_up_earlier_fire(lit_ms);
      light(*ignition, origin);
    }
    follow_paths(end_ms_);
    // A path that another will beat is kept, as the weather may yet change in its favour.
    letters_.erase_if([&](const Letter& letter) { return has_burnt(letter.to); });
    if (end_ms_ == tick_ends_ms_) break;
    enter_period(end_ms_);
    std::swap(woken_, letters_);
    letters_.clear();
    for (const Letter& letter : woken_) take_up(letter);
  }
  letters_.erase_if([](const Letter& letter) { return letter.is_copy; });
  for (const auto& [to, path, is_copy] : letters_) {
    if (is_mine(to)) waiting_.add({path, std::int16_t(to.x - origin_.x), std::int16_t(to.y - origin_.y)});
  }
}

/// Each waiting path is then timed again, and most new ones must be settled. The weights are in
/// journal/wildfire-cost.md.
double Front::cost_of_new_weather() const {
  constexpr double kOfTile = 12;
  constexpr double kOfSettling = 4;
  constexpr double kOfWaiting = 0.02;
  constexpr double kSettledShare = 0.4;
  const auto waiting = double(waiting_.size());
  const double now = kOfTile + released_ + kOfSettling * settled_ + kOfWaiting * waiting;
  return weather_changes_ ? 1 : (kOfTile + released_ * (1 + kOfSettling * kSettledShare) + waiting) / now;
}

void Front::follow_paths(Milliseconds until_ms) {
  while (const std::optional<Letter> next = due_.take_before(until_ms)) {
    const Letter& letter = *next;
    now_ms_ = letter.path.due_ms;
    if (is_too_late(letter)) continue;
    if (letter.path.hold() != Hold::none) {
      release_all_with(letter);
    } else if (letter.path.course() == Course::open) {
      settle(letter);
    } else if (awaits_fire(letter.to) && can_ever_burn(letter.to)) {
      catch_fire(letter);
    }
  }
}

Milliseconds Front::after_steps(std::int64_t steps) const {
  return Milliseconds(std::min<std::int64_t>(now_ms_ + steps * step_ms_, kNeverMs));
}

/// To the cell that lies so far from the parent's. `from` is relative to the parent's too.
void Front::offer(const Letter& parent, int east, int south, Offset from, Milliseconds left_ms) {
  const std::uint32_t start = Path::start_of({from.x - east * Path::kStepsInCell, from.y - south * Path::kStepsInCell});
  const int steps = std::max(std::abs(east), std::abs(south));
  const Hold hold = parent.path.course() == Course::steady ? Hold::plain : Hold::with_bearing;
  const Path path{start, left_ms, after_steps(steps),
                  Path::way_of(Course::steady, parent.path.bearing(), std::uint32_t(hold))};
  if (path.is_ember()) return;
  route({{parent.to.x + east, parent.to.y + south}, path, !is_mine(parent.to)}, steps == 1 ? Queue::steps : Queue::any);
}

/// A cell's steps to its neighbours are released together. All are timed before any is routed, so that the processor
/// can work on several at once.
void Front::release_all_with(const Letter& first) {
  woken_.clear();
  for (const Letter* letter = &first; letter != nullptr; letter = due_.take_step_at(now_ms_)) {
    if (!is_too_late(*letter)) release(*letter);
  }
  for (const Letter& letter : woken_) route(letter);
}

/// Times a path whose hold has ended.
void Front::release(const Letter& letter) {
  ++released_;
  const Segment line = line_of(letter);
  if (firebreaks_.block(line)) return;
  const Path& path = letter.path;
  if (path.left_ms < observation_.at_ms() && is_refuted(letter)) return;
  if (path.left_ms >= present_.start_ms) {
    if (const auto timing = behaviour_.time_along(line, path.left_ms))
      woken_.add(timed(letter, Course::steady, 0, *timing));
  } else if (find_fuel_model(behaviour_.ground(line.to).fuel) != nullptr) {
    const auto like = path.hold() == Hold::with_bearing ? std::optional(path.bearing()) : std::nullopt;
    const std::uint32_t bearing = guess_bearing(line, path.left_ms, like);
    if (const auto timing = behaviour_.time_front(line, normal_of(bearing), path.left_ms))
      woken_.add(timed(letter, Course::open, bearing, *timing));
  }
}

/// Progress is rounded up in some periods and down in others, so that the errors of many small steps do not add up.
Letter Front::timed(Letter letter, Course course, std::uint32_t bearing, Timing timing) const {
  const double progress = std::clamp(timing.progress * Path::kWholeWay + dither_, 0.0, Path::kWholeWay - 1);
  letter.path.due_ms = rounded(timing.due_ms);
  letter.path.way = Path::way_of(course, bearing, std::uint32_t(progress));
  return letter;
}

/// Any bearing that leads along the line will do, but a good one puts off the settling of the path for longer.
std::uint32_t Front::guess_bearing(const Segment& line, Milliseconds left_ms, std::optional<std::uint32_t> like) {
  const Vector run = line.to - line.from;
  const auto leads_on = [&](std::uint32_t bearing) { return dot(normal_of(bearing), run) > 0; };
  if (like && leads_on(*like)) return *like;
  const std::uint32_t straight = nearest_bearing(behaviour_.ellipse_at(line.to, left_ms).normal_at(run));
  return leads_on(straight) ? straight : nearest_bearing(run);
}

void Front::time_again(const Letter& letter) {
  const Segment line = line_of(letter);
  const Path& path = letter.path;
  const bool was_steady = path.course() == Course::steady;
  const std::uint32_t bearing = was_steady ? guess_bearing(line, path.left_ms, std::nullopt) : path.bearing();
  const Milliseconds from_ms = was_steady ? path.left_ms : progress_ms_;
  const Timing timing =
      behaviour_.time_front(line, normal_of(bearing), from_ms, path.progress() / Path::kWholeWay).value();
  route(timed(letter, Course::open, bearing, timing));
}

/// Finds the quickest way for a path, from its start, and sends it on with the time that this takes.
void Front::settle(const Letter& letter) {
  ++settled_;
  const Segment line = line_of(letter);
  const Path& path = letter.path;
  Tacking::Way way = Tacking(behaviour_, firebreaks_, line, path.left_ms).quickest(path.bearing(), path.due_ms);
  const std::uint32_t bearing = nearest_bearing(way.bearing_deg);
  if (!way.tacks && way.timing.due_ms >= end_ms_ - 1) {
    // A later wind may yet make a tack pay. But where the ground forbids that, the front says nothing once it is past.
    const Timing front = behaviour_.time_front(line, normal_of(bearing), path.left_ms).value();
    if (front.due_ms > present_.start_ms) way.timing.progress = front.progress;
  }
  route(timed(letter, way.tacks ? Course::tacking : Course::straight, bearing, way.timing));
}

void Front::route(Letter letter, Queue queue) {
  letter.path.due_ms = std::max(letter.path.due_ms, now_ms_);
  if (letter.is_copy && !(awaits_fire(letter.to) && may_matter(letter.to, letter.path.due_ms))) return;
  if (!is_near(letter.to)) return letters_.add(letter);
  const bool is_for_another_tile = !letter.is_copy && !is_mine(letter.to);
  if (!is_for_another_tile && due_.is_beaten(letter.to, letter.path.due_ms)) return;
  if (letter.path.due_ms >= end_ms_) return letters_.add(letter);
  // The cell's own tile has foreseen this path, unless the run was begun with a tick that is now refused.
  if (is_for_another_tile && letter.path.is_firm() && can_ever_burn(letter.to)) letters_.add(letter);
  queue == Queue::steps ? due_.add_step(letter) : due_.add(letter);
}

void Front::record(Point cell, Phase phase, Milliseconds at_ms, const Flames& flames) {
  halo_.burn(cell);
  if (!is_mine(cell)) return;
  reported_.burn(cell);
  const std::uint32_t r = cell.y - origin_.y;
  const std::uint32_t c = cell.x - origin_.x;
  cells_.phase[r][c] = phase;
  // Zero would mean that it has not burnt.
  cells_.arrival_s[r][c] = float(std::max(at_ms, Milliseconds{1}) / 1000.0);
  cells_.flame_m[r][c] = float(flames.length_m());
  cells_.intensity_kw_m[r][c] = std::uint16_t(std::min<double>(flames.intensity_kw_m + 0.5, UINT16_MAX));
  cells_.motion[r][c] = Motion(flames.front_m_s, flames.type).bits();
}

Flames Front::flames_of(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  Vector run = centre - start_of(letter);
  if (letter.path.is_ember()) return behaviour_.flames(centre, {}, letter.path.due_ms);
  // A path that is due just as the weather changes has run in the weather before.
  Milliseconds burns_ms = std::max(now_ms_, 1U) - 1;
  if (!behaviour_.can_burn(centre, burns_ms)) {
    // It has been held since before the fuel got wet.
    const Timing unheld = behaviour_.time_along(line_of(letter), letter.path.left_ms).value();
    burns_ms = std::min(burns_ms, rounded(unheld.due_ms) - 1);
  }
  if (letter.path.course() == Course::tacking) {
    run = behaviour_.ellipse_at(centre, burns_ms).facing(normal_of(letter.path.bearing())).velocity;
  }
  return behaviour_.flames(centre, run, burns_ms);
}

/// Embers are too slow to matter in this tick, so a halo throws none, and needs no flames.
void Front::catch_fire(const Letter& letter) {
  if (is_mine(letter.to)) {
    const Flames flames = flames_of(letter);
    record(letter.to, kFlaming, letter.path.due_ms, flames);
    caught_.cells[letter.to.y - origin_.y] |= std::uint64_t{1} << (letter.to.x - origin_.x);
    throw_embers(letter.to, flames);
  } else {
    halo_.burn(letter.to);
  }
  spread_from(letter.path.is_ember() ? Letter{letter.to, {.due_ms = letter.path.due_ms}} : letter);
}

std::optional<Front::Trail> Front::trail_of(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  const Vector start = start_of(letter);
  const Milliseconds left_ms = letter.path.left_ms;
  if (start == centre) return std::nullopt;
  const Vector back = start - centre;
  if (length(back) <= kTrail) return Trail{start, left_ms};
  if (letter.path.course() == Course::tacking) {
    Tacking tacking(behaviour_, firebreaks_, {start, centre}, left_ms);
    if (const std::optional<Ray> ray = tacking.approach(degrees_of(letter.path.bearing()), kTrail)) {
      const Vector nearer{on_step(ray->at.x), on_step(ray->at.y)};
      // Rounding must not take it across the corner of a road.
      if (behaviour_.time_along({ray->at, nearer}, present_.start_ms)) return Trail{nearer, rounded(ray->time_ms)};
    }
  }
  const Vector exact = centre + back * (kTrail / length(back));
  const Vector nearer{on_step(exact.x), on_step(exact.y)};
  const std::optional<Timing> timing = behaviour_.time_along({start, nearer}, left_ms);
  if (!timing || timing->due_ms >= kNeverMs) return std::nullopt;
  return Trail{nearer, rounded(timing->due_ms)};
}

void Front::spread_from(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  const std::optional<Trail> trail = trail_of(letter);
  const Vector back = trail ? (trail->start - centre) * Path::kStepsInCell : Vector{};
  const Offset from_trail{std::int32_t(back.x), std::int32_t(back.y)};
  const bool is_own = is_mine(letter.to);
  for_each_column((is_own ? reported_ : halo_).unburnt_around(letter.to), [&](int neighbour) {
    const int east = neighbour % 3 - 1;
    const int south = neighbour / 3 - 1;
    if (((letter.to.x + east) | (letter.to.y + south)) >= kMapSide) return;
    offer(letter, east, south, {}, letter.path.due_ms);
    if (trail) offer(letter, east, south, from_trail, trail->left_ms);
  });
  const auto leap_by = [&](Vector run) {
    offer_leap(letter, run, from_trail, trail ? trail->left_ms : letter.path.due_ms);
  };
  if (trail) leap_by(nearest_leap(centre - trail->start));
  for_each_shortcut(behaviour_.ellipse_at(centre, now_ms_), leap_by);
}

void Front::offer_leap(const Letter& parent, Vector leap, Offset from, Milliseconds left_ms) {
  const Vector ahead = centre_of(parent.to) + leap;
  if (ahead.x <= 0 || ahead.y <= 0) return;
  const Point cell{std::uint32_t(ahead.x), std::uint32_t(ahead.y)};
  if (is_mine(parent.to) ? !has_burnt(cell) : awaits_fire(cell)) offer(parent, int(leap.x), int(leap.y), from, left_ms);
}

void Front::throw_embers(Point cell, const Flames& flames) {
  Random random(weather_.variation().seed_at(now_ms_), cell, 0);
  const double expected = options_.embers.per_hectare * options_.cell_m * options_.cell_m / 10'000;
  const int embers = int(expected + random.uniform());
  const double flame_m = embers > 0 ? flames.length_m() : 0;
  if (flame_m == 0 || flame_m < options_.embers.least_flame_m) return;
  const Conditions weather = behaviour_.weather_now(centre_of(cell));
  if (length(weather.wind_m_s) == 0) return;
  const Shower shower(options_, flames.intensity_kw_m, flame_m, weather);
  const Milliseconds due_ms = rounded(now_ms_ + 1000 * shower.delay_s());
  for (int left = embers; left > 0; --left) {
    const std::optional<Vector> flight_m = shower.throw_one(random);
    if (!flight_m) continue;
    const Vector landing = centre_of(cell) + *flight_m * (1 / options_.cell_m);
    if (std::min(landing.x, landing.y) < 0) continue;
    ++caught_.embers;
    const Point to{std::uint32_t(landing.x), std::uint32_t(landing.y)};
    route({to, Path::ember(cell, to, due_ms)});
  }
}

}  // namespace tickgrid::models::fire
