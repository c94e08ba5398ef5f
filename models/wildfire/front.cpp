#include "wildfire/front.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

#include "tickgrid/random.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kKwMInOneBtuFtS = 3.461469;

Vector start_of(const Letter& letter) {
  return centre_of(letter.to) +
         Vector{double(letter.path.from_x), double(letter.path.from_y)} * (1 / Path::kStepsInCell);
}

Segment line_of(const Letter& letter) { return {start_of(letter), centre_of(letter.to)}; }

double degrees_of(std::uint32_t bearing) { return bearing * 360.0 / Path::kBearings; }

std::uint32_t nearest_bearing(double degrees) {
  return std::uint32_t(std::llround(degrees / 360 * Path::kBearings)) % Path::kBearings;
}

Milliseconds rounded(double time_ms) { return time_ms < kNeverMs - 1 ? Milliseconds(std::llround(time_ms)) : kNeverMs; }

double on_step(double cells) { return std::floor(cells * Path::kStepsInCell + 0.5) / Path::kStepsInCell; }

float flame_m_of(double intensity_kw_m) { return float(flame_length_ft(intensity_kw_m / kKwMInOneBtuFtS) * kFoot_m); }

/// Of the runs from a cell to another a few cells ahead, the one that keeps closest to this direction.
Vector nearest_leap(Vector direction) {
  const Vector step = direction * (1 / std::max(std::abs(direction.x), std::abs(direction.y)));
  Vector best;
  double least_miss = HUGE_VAL;
  for (int steps = Front::kLongestLeap / 3; steps <= Front::kLongestLeap; ++steps) {
    const Vector leap{std::floor(step.x * steps + 0.5), std::floor(step.y * steps + 0.5)};
    const double miss = std::abs(cross(leap, step));
    if (miss < least_miss) std::tie(best, least_miss) = std::pair(leap, miss);
  }
  return best;
}

/// The chance that an ember lights fine dead fuel: Schroeder (1969), for fuel at 30 C.
double chance_of_ignition(double moisture_pct) {
  const double moisture = moisture_pct / 100;
  const double heat_needed = 136.29 - 30 * moisture + 18.54 * (1 - maths::exp(-15.1 * moisture)) + 640 * moisture;
  return std::min(1.0, 0.000048 * maths::pow((400 - heat_needed) / 10, 4.3) / 50);
}

}  // namespace

bool Front::Later::operator()(const Letter& a, const Letter& b) const {
  const auto order = [](const Letter& l) {
    const Path& p = l.path;
    return std::tuple(p.due_ms, p.left_ms, l.to.y, l.to.x, p.from_y, p.from_x, p.course, p.bearing, p.progress);
  };
  return order(a) > order(b);
}

Front::Front(const Options& options, Behaviour& behaviour, const Events& events, const Weather& weather, Tick tick,
             Point origin, Cells& cells, const Halo& halo)
    : options_(options),
      behaviour_(behaviour),
      weather_(weather),
      tick_ends_ms_(options.start_of(tick + 1)),
      origin_(origin),
      cells_(cells),
      halo_(halo),
      firebreaks_(events.firebreaks(), {origin.x, origin.y, kTileSide}, 2 * kMargin, tick) {
  enter_period(options.start_of(tick));
  conditions_changed_ |= firebreaks_.any_is_new();
}

void Front::enter_period(Milliseconds from_ms) {
  present_ = weather_.at(from_ms);
  start_ms_ = from_ms;
  end_ms_ = std::min(weather_.next_line_ms(from_ms), tick_ends_ms_);
  progress_ms_ = weather_.at(std::max(from_ms, 1U) - 1).start_ms;
  conditions_changed_ = present_.start_ms == from_ms;
  behaviour_.begin_period(present_);
}

void Front::receive(Point cell, Path path) {
  if (awaits_fire(cell)) take_up({cell, path, !is_mine(cell)});
}

/// A path that has been waiting since before this period, or this tick.
void Front::take_up(const Letter& letter) {
  const bool is_ember = letter.path.from_x == 0 && letter.path.from_y == 0;
  if (is_ember && goes_out(letter.to, letter.path.due_ms)) return;
  conditions_changed_ && !is_ember ? time_again(letter) : route(letter);
}

/// Whether an ember lands here and now, on fuel that is too wet or on none. All other fire waits for its fuel to dry.
bool Front::goes_out(Point cell, Milliseconds lands_ms) {
  return awaits_fire(cell) && lands_ms < end_ms_ && behaviour_.intensity_kw_m(centre_of(cell), {}, lands_ms) == 0;
}

bool Front::can_ever_burn(Point cell) {
  const Vector centre = centre_of(cell);
  return find_fuel_model(behaviour_.ground(centre).fuel) != nullptr && !firebreaks_.block({centre, centre});
}

/// The fire of a perimeter is at its rim. What lies within has burnt already.
void Front::light(const Ignition& ignition, Point origin) {
  const Shape::Cover cover = ignition.shape.cover(origin);
  for (int r = 0; r < kTileSide; ++r) {
    for_each_column(cover.all[r], [&](int c) {
      const Point cell{origin.x + c, origin.y + r};
      if (!awaits_fire(cell) || !can_ever_burn(cell)) return;
      if ((cover.rim[r] >> c & 1) != 0) {
        route({cell, Path{.left_ms = ignition.at_ms, .due_ms = ignition.at_ms}, !is_mine(cell)});
      } else {
        record(cell, kBurnt, ignition.at_ms, 0);
      }
    });
  }
}

void Front::advance() {
  std::ranges::stable_sort(ignitions_, {}, [](const auto& scheduled) { return scheduled.first->at_ms; });
  for (;;) {
    for (const auto& [ignition, origin] : ignitions_) {
      if (ignition->at_ms < start_ms_ || ignition->at_ms >= end_ms_) continue;
      // Until an ignition is due, other fire may cross the ground that it will take.
      follow_paths(ignition->at_ms);
      light(*ignition, origin);
    }
    follow_paths(end_ms_);
    // A path that another will beat is kept, as the weather may yet change in its favour.
    std::erase_if(letters_, [&](const Letter& letter) { return has_burnt(letter.to); });
    if (end_ms_ == tick_ends_ms_) break;
    enter_period(end_ms_);
    for (const Letter& letter : std::exchange(letters_, {})) take_up(letter);
  }
  std::erase_if(letters_, [](const Letter& letter) { return letter.is_copy; });
}

void Front::follow_paths(Milliseconds until_ms) {
  while (!due_.empty() && due_.top().path.due_ms < until_ms) {
    const Letter letter = due_.top();
    due_.pop();
    const bool arrives = awaits_fire(letter.to) && can_ever_burn(letter.to);
    if (arrives && letter.path.course == Course::open) {
      settle(letter);
      continue;
    }
    // The cell's own tile may not have foreseen this path.
    if (!letter.is_copy && !is_mine(letter.to)) letters_.push_back(letter);
    if (arrives) catch_fire(letter);
  }
}

void Front::offer(Point cell, Vector from, Milliseconds left_ms, const Letter& parent) {
  const bool is_copy = !is_mine(parent.to);
  if (is_copy ? !awaits_fire(cell) : has_burnt(cell)) return;
  const Segment line{from, centre_of(cell)};
  if (line.from == line.to || firebreaks_.block(line)) return;
  const Vector steps = (line.from - line.to) * Path::kStepsInCell;
  Path path{.from_x = std::int32_t(steps.x), .from_y = std::int32_t(steps.y), .left_ms = left_ms};
  std::optional<Timing> timing;
  if (left_ms >= present_.start_ms) {
    timing = behaviour_.time_along(line, left_ms);
  } else if (find_fuel_model(behaviour_.ground(line.to).fuel) != nullptr) {
    path.course = Course::open;
    path.bearing = guess_bearing(line, left_ms, parent.path);
    timing = behaviour_.time_front(line, heading(degrees_of(path.bearing)), left_ms);
  }
  if (timing) route({cell, timed(path, *timing), is_copy});
}

/// Progress is rounded up in some periods and down in others, so that the errors of many small steps do not add up.
Path Front::timed(Path path, Timing timing) const {
  const double dither = Random(0, {}, present_.start_ms).uniform();
  path.due_ms = rounded(timing.due_ms);
  path.progress = std::uint32_t(std::clamp(timing.progress * Path::kWholeWay + dither, 0.0, Path::kWholeWay - 1));
  return path;
}

/// Any bearing that leads along the line will do, but a good one puts off the settling of the path for longer.
std::uint32_t Front::guess_bearing(const Segment& line, Milliseconds left_ms, const Path& like) {
  const Vector run = line.to - line.from;
  const auto leads_on = [&](std::uint32_t bearing) { return dot(heading(degrees_of(bearing)), run) > 0; };
  if (like.course != Course::steady && leads_on(like.bearing)) return like.bearing;
  const std::uint32_t straight = nearest_bearing(bearing_of(behaviour_.ellipse_at(line.to, left_ms).normal_at(run)));
  return leads_on(straight) ? straight : nearest_bearing(bearing_of(run));
}

void Front::time_again(Letter letter) {
  const Segment line = line_of(letter);
  if (firebreaks_.block(line)) return;
  Path& path = letter.path;
  // A new firebreak may lie across a tack.
  if (path.course == Course::tacking) path.course = Course::open;
  // A path from another tile may have been due before the weather changed.
  if (present_.start_ms > progress_ms_ && path.due_ms > present_.start_ms) {
    const bool was_steady = path.course == Course::steady;
    if (was_steady) path.bearing = guess_bearing(line, path.left_ms, path);
    path.course = Course::open;
    const Vector normal = heading(degrees_of(path.bearing));
    const Milliseconds from_ms = was_steady ? path.left_ms : progress_ms_;
    path = timed(path, behaviour_.time_front(line, normal, from_ms, path.progress / Path::kWholeWay).value());
  }
  route(letter);
}

/// Finds the quickest way for a path, from its start, and sends it on with the time that this takes.
void Front::settle(Letter letter) {
  const Segment line = line_of(letter);
  Path& path = letter.path;
  Tacking::Way way =
      Tacking(behaviour_, firebreaks_, line, path.left_ms).quickest(degrees_of(path.bearing), path.due_ms);
  path.course = way.tacks ? Course::tacking : Course::straight;
  path.bearing = nearest_bearing(way.bearing_deg);
  if (!way.tacks && way.timing.due_ms >= end_ms_ - 1) {
    // A later wind may yet make a tack pay. But where the ground forbids that, the front says nothing once it is past.
    const Timing front = behaviour_.time_front(line, heading(degrees_of(path.bearing)), path.left_ms).value();
    if (front.due_ms > present_.start_ms) way.timing.progress = front.progress;
  }
  route({letter.to, timed(path, way.timing), letter.is_copy});
}

void Front::route(const Letter& letter) {
  if (awaits_fire(letter.to) && letter.path.due_ms < end_ms_) {
    due_.push(letter);
  } else if (!letter.is_copy || awaits_fire(letter.to)) {
    letters_.push_back(letter);
  }
}

void Front::record(Point cell, Phase phase, Milliseconds at_ms, double intensity_kw_m) {
  if (!is_mine(cell)) return halo_.burn(cell);
  const std::uint32_t r = cell.y - origin_.y;
  const std::uint32_t c = cell.x - origin_.x;
  cells_.phase[r][c] = phase;
  // Zero would mean that it has not burnt.
  cells_.arrival_s[r][c] = float(std::max(at_ms, Milliseconds{1}) / 1000.0);
  cells_.flame_m[r][c] = flame_m_of(intensity_kw_m);
  cells_.intensity_kw_m[r][c] = std::uint16_t(std::min<double>(intensity_kw_m + 0.5, UINT16_MAX));
}

void Front::catch_fire(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  Vector run = centre - start_of(letter);
  // A path that is due just as the weather changes has run in the weather before.
  const Milliseconds burns_ms = run == Vector{} ? letter.path.due_ms : std::max(letter.path.due_ms, 1U) - 1;
  if (letter.path.course == Course::tacking) {
    run = behaviour_.ellipse_at(centre, burns_ms).facing(heading(degrees_of(letter.path.bearing))).velocity;
  }
  const double intensity_kw_m = behaviour_.intensity_kw_m(centre, run, burns_ms);
  record(letter.to, kFlaming, letter.path.due_ms, intensity_kw_m);
  if (is_mine(letter.to)) caught_.cells[letter.to.y - origin_.y] |= std::uint64_t{1} << (letter.to.x - origin_.x);
  spread_from(letter);
  throw_embers(letter.to, letter.path.due_ms, flame_m_of(intensity_kw_m));
}

std::optional<Front::Trail> Front::trail_of(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  const Vector start = start_of(letter);
  const Milliseconds left_ms = letter.path.left_ms;
  if (start == centre) return std::nullopt;
  const Vector back = start - centre;
  if (length(back) <= kTrail) return Trail{start, left_ms};
  if (letter.path.course == Course::tacking) {
    Tacking tacking(behaviour_, firebreaks_, {start, centre}, left_ms);
    if (const std::optional<Ray> ray = tacking.approach(degrees_of(letter.path.bearing), kTrail)) {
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
  for (int dy = -1; dy <= 1; ++dy) {
    for (int dx = -1; dx <= 1; ++dx) {
      const Point next{letter.to.x + dx, letter.to.y + dy};
      if ((next.x | next.y) >= kMapSide) continue;
      offer(next, centre, letter.path.due_ms, letter);
      if (trail) offer(next, trail->start, trail->left_ms, letter);
    }
  }
  if (!trail) return;
  const Vector ahead = centre + nearest_leap(centre - trail->start);
  if (ahead.x <= 0 || ahead.y <= 0) return;
  offer({std::uint32_t(ahead.x), std::uint32_t(ahead.y)}, trail->start, trail->left_ms, letter);
}

/// An ember rises in proportion to the flames, and is carried by the wind while it falls.
void Front::throw_embers(Point cell, Milliseconds at_ms, double flame_m) {
  constexpr double kLoftInFlames = 12;
  constexpr double kFall_m_s = 4;
  constexpr double kScatter = 0.25;
  if (flame_m < options_.embers.least_flame_m) return;

  Random random(options_.seed, cell, 0);
  const double expected = options_.embers.per_hectare * options_.cell_m * options_.cell_m / 10'000;
  for (int left = int(expected + random.uniform()); left > 0; --left) {
    const double flight_s = -maths::log(1 - random.uniform()) * kLoftInFlames * flame_m / kFall_m_s;
    const Vector wind = present_.wind_m_s;
    const Vector flight_m = (wind + Vector{-wind.y, wind.x} * (kScatter * (2 * random.uniform() - 1))) * flight_s;
    const Vector landing = centre_of(cell) + flight_m * (1 / options_.cell_m);
    const bool lights = random.uniform() < chance_of_ignition(present_.moisture_pct[kDead1h]);
    if (!lights || length(flight_m) > options_.embers.farthest_m || std::min(landing.x, landing.y) < 0) continue;
    const Milliseconds lands_ms = rounded(at_ms + 1000 * flight_s);
    if (is_mine(cell)) ++caught_.embers;
    const Point target{std::uint32_t(landing.x), std::uint32_t(landing.y)};
    if (goes_out(target, lands_ms)) continue;
    route({target, Path{.left_ms = lands_ms, .due_ms = lands_ms}, !is_mine(cell)});
  }
}

}  // namespace tickgrid::models::fire
