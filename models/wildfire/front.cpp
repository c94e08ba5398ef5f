#include "wildfire/front.hpp"

#include <algorithm>
#include <tuple>

#include "tickgrid/random.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kKwMInOneBtuFtS = 3.461469;

Vector start_of(const Letter& letter) {
  return centre_of(letter.to) +
         Vector{double(letter.path.from_x), double(letter.path.from_y)} * (1 / Path::kStepsInCell);
}

Milliseconds rounded(double time_ms) { return time_ms < kNeverMs - 1 ? Milliseconds(std::llround(time_ms)) : kNeverMs; }

Path timed(Path path, Timing timing) {
  path.due_ms = rounded(timing.due_ms);
  path.progress = std::uint32_t(std::floor(std::min(timing.progress, 1.0) * Path::kWholeWay + 0.5));
  return path;
}

double on_step(double cells) { return std::floor(cells * Path::kStepsInCell + 0.5) / Path::kStepsInCell; }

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
    return std::tie(l.path.due_ms, l.path.left_ms, l.to.y, l.to.x, l.path.from_y, l.path.from_x);
  };
  return order(a) > order(b);
}

Front::Front(const Options& options, Behaviour& behaviour, const Events& events, const Weather& weather, Tick tick,
             Point origin, Cells& cells)
    : options_(options),
      behaviour_(behaviour),
      weather_(weather),
      present_(weather.at(options.start_of(tick))),
      progress_ms_(weather.at(options.start_of(std::max<Tick>(tick - 1, 0))).start_ms),
      tick_(tick),
      origin_(origin),
      cells_(cells),
      firebreaks_(events.firebreaks(), {origin.x, origin.y, kTileSide}, 2 * kMargin, tick),
      conditions_changed_(present_.start_ms == options.start_of(tick) || firebreaks_.any_is_new()) {}

void Front::receive(Point cell, Path path) {
  if (has_burnt(cell)) return;
  const bool is_ember = path.from_x == 0 && path.from_y == 0;
  if (is_ember && goes_out(cell, path.due_ms)) return;
  if (conditions_changed_ && !is_ember) {
    time_again({cell, path});
  } else {
    route({cell, path});
  }
}

/// Whether an ember lands in this tick, on fuel that is too wet or on none. All other fire waits for its fuel to dry.
bool Front::goes_out(Point cell, Milliseconds lands_ms) {
  return lands_ms < options_.start_of(tick_ + 1) && behaviour_.intensity_kw_m(centre_of(cell), {}, lands_ms) == 0;
}

bool Front::can_ever_burn(Point cell) {
  const Vector centre = centre_of(cell);
  return find_fuel_model(behaviour_.ground(centre).fuel) != nullptr && !firebreaks_.block({centre, centre});
}

/// The fire of a perimeter is at its rim. What lies within has burnt already.
void Front::light(const Ignition& ignition) {
  const Shape::Cover cover = ignition.shape.cover(origin_);
  for (int r = 0; r < kTileSide; ++r) {
    for_each_column(cover.all[r], [&](int c) {
      const Point cell{origin_.x + c, origin_.y + r};
      if (has_burnt(cell) || !can_ever_burn(cell)) return;
      if ((cover.rim[r] >> c & 1) != 0) {
        route({cell, {.left_ms = ignition.at_ms, .due_ms = ignition.at_ms}});
      } else {
        record(cell, kBurnt, ignition.at_ms, 0);
      }
    });
  }
}

void Front::advance() {
  while (!due_.empty()) {
    const Letter letter = due_.top();
    due_.pop();
    if (!has_burnt(letter.to) && can_ever_burn(letter.to)) catch_fire(letter);
  }
  // A path that another will beat is kept, as the weather may yet change in its favour.
  std::erase_if(letters_, [&](const Letter& letter) { return has_burnt(letter.to); });
}

void Front::offer(Point cell, Vector from, Milliseconds left_ms) {
  const Segment line{from, centre_of(cell)};
  if (line.from == line.to || firebreaks_.block(line)) return;
  const std::optional<Timing> timing = behaviour_.time_along(line, left_ms);
  if (!timing) return;
  const Vector steps = (line.from - line.to) * Path::kStepsInCell;
  route({cell, timed({std::int16_t(steps.x), std::int16_t(steps.y), left_ms}, *timing)});
}

void Front::time_again(Letter letter) {
  const Segment line{start_of(letter), centre_of(letter.to)};
  if (firebreaks_.block(line)) return;
  // A path from another tile may have been due before the weather changed.
  if (Path& path = letter.path; present_.start_ms > progress_ms_ && path.due_ms > present_.start_ms) {
    const bool from_start = weather_.changes_between(path.left_ms, present_.start_ms) <= kMostChangesFromStart;
    const std::optional<Timing> timing =
        from_start ? behaviour_.time_along(line, path.left_ms)
                   : behaviour_.time_along(line, progress_ms_, path.progress / Path::kWholeWay);
    path = timed(path, timing.value());
  }
  route(letter);
}

void Front::route(const Letter& letter) {
  if (is_mine(letter.to) && letter.path.due_ms < options_.start_of(tick_ + 1)) {
    due_.push(letter);
  } else {
    letters_.push_back(letter);
  }
}

void Front::record(Point cell, Phase phase, Milliseconds at_ms, double intensity_kw_m) {
  const std::uint32_t r = cell.y - origin_.y;
  const std::uint32_t c = cell.x - origin_.x;
  cells_.phase[r][c] = phase;
  // Zero would mean that it has not burnt.
  cells_.arrival_s[r][c] = float(std::max(at_ms, Milliseconds{1}) / 1000.0);
  cells_.flame_m[r][c] = float(flame_length_ft(intensity_kw_m / kKwMInOneBtuFtS) * kFoot_m);
  cells_.intensity_kw_m[r][c] = std::uint16_t(std::min<double>(intensity_kw_m + 0.5, UINT16_MAX));
}

void Front::catch_fire(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  const Vector run = centre - start_of(letter);
  // A path that is due just as the weather changes has run in the weather before.
  const Milliseconds burns_ms = run == Vector{} ? letter.path.due_ms : std::max(letter.path.due_ms, 1U) - 1;
  record(letter.to, kFlaming, letter.path.due_ms, behaviour_.intensity_kw_m(centre, run, burns_ms));
  caught_.cells[letter.to.y - origin_.y] |= std::uint64_t{1} << (letter.to.x - origin_.x);
  spread_from(letter);
  throw_embers(letter.to, letter.path.due_ms);
}

std::optional<Front::Trail> Front::trail_of(const Letter& letter) {
  const Vector centre = centre_of(letter.to);
  const Vector start = start_of(letter);
  const Milliseconds left_ms = letter.path.left_ms;
  if (start == centre) return std::nullopt;
  const Vector back = start - centre;
  if (length(back) <= kTrail) return Trail{start, left_ms};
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
      if (has_burnt(next) || (next.x | next.y) >= kMapSide) continue;
      offer(next, centre, letter.path.due_ms);
      if (trail) offer(next, trail->start, trail->left_ms);
    }
  }
  if (!trail) return;
  const Vector ahead = centre + nearest_leap(centre - trail->start);
  if (ahead.x > 0 && ahead.y > 0) offer({std::uint32_t(ahead.x), std::uint32_t(ahead.y)}, trail->start, trail->left_ms);
}

/// An ember rises in proportion to the flames, and is carried by the wind while it falls.
void Front::throw_embers(Point cell, Milliseconds at_ms) {
  constexpr double kLoftInFlames = 12;
  constexpr double kFall_m_s = 4;
  constexpr double kScatter = 0.25;
  const double flame_m = cells_.flame_m[cell.y - origin_.y][cell.x - origin_.x];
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
    letters_.push_back(
        {{std::uint32_t(landing.x), std::uint32_t(landing.y)}, {.left_ms = lands_ms, .due_ms = lands_ms}});
    ++caught_.embers;
  }
}

}  // namespace tickgrid::models::fire
