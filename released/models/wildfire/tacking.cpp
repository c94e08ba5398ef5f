#include "wildfire/tacking.hpp"

#include <utility>

#include "wildfire/bearings.hpp"
#include "wildfire/pair.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr int kMostRays = 12;
/// A ray that ends within this share of the line's length from the goal has hit it. It is then beside the goal on a
/// front that is nearly straight, so the error in time is far smaller.
constexpr double kLargestMiss = 0.005;
/// A tack must save this share of the time.
constexpr double kLeastGain = 0.002;
/// No ellipse's front faces further than this from the way that the fire runs.
constexpr double kWidestAngle_deg = 89;

/// Where a ray is among the plots.
struct InPlots {
  Pair border_ahead(Pair speed) const { return plot + where(speed > 0, both(1)); }
  Pair until_border_ms(Pair speed) const {
    return most_of((border_ahead(speed) - at) / speed, Pair{}) + where(speed == 0, both(HUGE_VAL));
  }
  template <int Axis>
  void enter_next(int step) {
    at[Axis] = plot[Axis] + std::max(step, 0);
    entered[Axis] = step;
    plot[Axis] += step;
    place += Axis == 0 ? place_of(step, 0) : place_of(0, step);
  }
  void move(Pair distance) {
    at += distance;
    entered = where(distance == 0, entered);
  }
  Truths would_turn_back(Pair speed) const { return speed * entered < 0; }

  Pair at;
  Pair plot = floor_of(at);
  Pair entered = {};  ///< the way that it crossed the border on which it stands, if any
  std::int64_t place = place_of(std::int64_t(plot[0]), std::int64_t(plot[1]));
};

/// A ray on its way, until it is `distance` further along `normal`.
struct Runner {
  /// Runs to the end of the period, of the plot or of a stretch, whichever is first. Returns whether it goes on.
  bool run_on(const Ellipse& shape, double end_ms, auto may_go_on) {
    constexpr double kStretch = 0.5;
    auto [velocity, radius] = shape.facing(normal);
    if (const int turns = bits_of(among.would_turn_back(pair_of(velocity))); turns != 0) [[unlikely]] {
      // Two plots drive it towards each other, so it runs along their border.
      const Vector along{turns % 2 != 0 ? 0 : velocity.x, turns / 2 != 0 ? 0 : velocity.y};
      if (dot(along, normal) <= 0) return false;
      velocity = along * (1 / shape.crossing_ms(along));
    }
    const Pair plots = pair_of(velocity) * plots_per_cell;
    const double across_ms = among.until_border_ms(plots)[0];
    const double down_ms = among.until_border_ms(plots)[1];
    const double arrives_ms = std::max(0.0, distance - dot(ray.at - from, normal)) / dot(velocity, normal);
    const double stretch_ms =
        longest_stretch < HUGE_VAL ? longest_stretch / (std::abs(velocity.x) + std::abs(velocity.y)) : HUGE_VAL;
    const double step_ms =
        std::min(std::min(std::min(across_ms, down_ms), std::min(arrives_ms, stretch_ms)), end_ms - ray.time_ms);

    ray.at = ray.at + velocity * step_ms;
    ray.radius += radius * step_ms;
    ray.time_ms = step_ms == end_ms - ray.time_ms ? end_ms : ray.time_ms + step_ms;
    among.move(plots * step_ms);
    if (const Vector stretch = ray.at - checked; step_ms == arrives_ms || dot(stretch, stretch) > kStretch * kStretch) {
      if (!may_go_on(Segment{std::exchange(checked, ray.at), ray.at})) return false;
    }
    ray.arrived = step_ms == arrives_ms;
    if (ray.arrived || (step_ms != across_ms && step_ms != down_ms)) return !ray.arrived;
    // With branches, the processor starts on the next plot before it knows that this is the way.
    if (step_ms == across_ms) {
      plots[0] > 0 ? among.enter_next<0>(1) : among.enter_next<0>(-1);
    } else {
      plots[1] > 0 ? among.enter_next<1>(1) : among.enter_next<1>(-1);
    }
    return --borders_left > 0;
  }

  InPlots among;
  Vector from;
  Vector normal;
  double distance;
  double longest_stretch;
  double plots_per_cell;
  Ray ray;
  Vector checked = from;
  int borders_left = 256;  ///< Four plots can hand a ray round their corner for ever.
};

}  // namespace

bool Tacking::may_run(const Segment& stretch) const {
  const Vector run = line_.to - line_.from;
  const Vector gone = stretch.to - line_.from;
  // Most stretches end in a box around the line whose corners are well within the limit.
  constexpr double kBox = 0.7 * kWidestTack;
  const double half = dot(run, run) / 2;
  if (std::max(std::abs(cross(run, gone)), std::abs(dot(run, gone) - half) - half) < kBox * length_)
    return !firebreaks_.block(stretch);
  const Vector astray = gone - run * std::clamp(dot(gone, run) / dot(run, run), 0.0, 1.0);
  return dot(astray, astray) <= kWidestTack * kWidestTack && !firebreaks_.block(stretch);
}

/// Follows a ray over the ground that it really meets, until it is abreast of the goal or is stopped. `may_go_on` sees
/// each stretch of half a cell or more. One ends where the ray bends, or after about `longest_stretch` cells.
Ray Tacking::follow(Vector normal, double longest_stretch, auto may_go_on) {
  const Vector from = line_.from;
  Runner runner{.among = {behaviour_.in_plots(pair_of(from))},
                .from = from,
                .normal = normal,
                .distance = dot(line_.to - from, normal),
                .longest_stretch = longest_stretch,
                .plots_per_cell = behaviour_.plots_per_cell(),
                .ray = {.at = from, .time_ms = left_ms_, .present_at = from}};
  Ray& ray = runner.ray;
  for (bool goes_on = true; goes_on && ray.time_ms < HUGE_VAL;) {
    const Span span = behaviour_.span_at(ray.time_ms);
    while (goes_on && ray.time_ms < span.end_ms) {
      const Behaviour::Known& plot = behaviour_.known(runner.among.place, span.start_ms);
      if (plot.ellipse.is_too_wet()) {
        ray.time_ms = behaviour_.wet_until_ms(span);
      } else {
        goes_on = plot.burns() && runner.run_on(plot.ellipse, span.end_ms, may_go_on);
      }
    }
    if (!span.is_present()) ray.present_at = ray.at;
  }
  return ray;
}

/// Newton's method, which falls back on halving.
[[gnu::flatten]] Tacking::Way Tacking::quickest(std::uint32_t guess, double soonest_ms) {
  const double guess_deg = degrees_of(guess);
  const Timing straight = behaviour_.time_along(line_, left_ms_).value();
  const double to_beat_ms = left_ms_ + (straight.due_ms - left_ms_) * (1 - kLeastGain);
  if (soonest_ms >= to_beat_ms) return {straight, guess_deg, false};

  const Vector run = line_.to - line_.from;
  const double line_deg = bearing_of(run);
  double least_deg = -kWidestAngle_deg;
  double most_deg = kWidestAngle_deg;
  double angle_deg = guess_deg - line_deg;
  angle_deg = std::clamp(angle_deg - 360 * std::floor(angle_deg / 360 + 0.5), least_deg, most_deg);

  for (int rays = 0; rays < kMostRays; ++rays) {
    const Vector normal = line_deg + angle_deg == guess_deg ? normal_of(guess) : heading(line_deg + angle_deg);
    const double distance = dot(run, normal);
    const Ray ray = follow(normal, HUGE_VAL, [&](const Segment& s) { return may_run(s); });
    if (ray.time_ms >= to_beat_ms) break;
    if (ray.arrived && length(ray.at - line_.to) <= kLargestMiss * length(run)) {
      return {{ray.time_ms, dot(ray.present_at - line_.from, normal) / distance}, line_deg + angle_deg, true};
    }
    const double clockwise = cross(run, ray.at - line_.from) / distance;
    (clockwise > 0 ? most_deg : least_deg) = angle_deg;
    if (ray.radius > 0) angle_deg -= clockwise / ray.radius * 180 / std::numbers::pi;
    if (angle_deg <= least_deg || angle_deg >= most_deg) angle_deg = (least_deg + most_deg) / 2;
  }
  return {straight, line_deg + angle_deg, false};
}

[[gnu::flatten]] std::optional<Ray> Tacking::approach(double bearing_deg, double cells) {
  const Vector normal = heading(bearing_deg);
  bool is_near = false;
  const Ray ray = follow(normal, 1, [&](const Segment& stretch) {
    if (!may_run(stretch)) return false;
    is_near = length(stretch.to - line_.to) <= cells;
    return !is_near;
  });
  return is_near ? std::optional(ray) : std::nullopt;
}

}  // namespace tickgrid::models::fire
