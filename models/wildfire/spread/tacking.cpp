#include "wildfire/spread/tacking.hpp"

#include "wildfire/geometry/pair.hpp"
#include "wildfire/spread/bearings.hpp"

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
  void enter_next(Pair speed) {
    const int step = speed[Axis] > 0 ? 1 : -1;
    // Setting one half of a pair that lies in memory would make the processor wait for that write.
    constexpr Pair kAlong{1 - Axis, Axis};
    const Pair steps = where(speed > 0, 2 * kAlong) - kAlong;
    at = with_part<Axis>(at, border_ahead(speed));
    entered = entered * (1 - kAlong) + steps;
    plot += steps;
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

/// A box around a line, whose corners are well within the widest tack.
class Lane {
 public:
  Lane() = default;
  explicit Lane(const Segment& line) {
    constexpr double kBox = 0.7 * Tacking::kWidestTack;
    const Vector run = line.to - line.from;
    const double half = dot(run, run) / 2;
    east_ = Pair{run.x, -run.y};
    south_ = Pair{run.y, run.x};
    middle_ = Pair{half, 0};
    bounds_ = middle_ + kBox * length(run);
  }

  /// From the line's start.
  bool holds(Pair gone) const {
    return bits_of(magnitude(gone[0] * east_ + gone[1] * south_ - middle_) < bounds_) == 3;
  }

 private:
  Pair east_ = {};
  Pair south_ = {};
  Pair middle_ = {};
  Pair bounds_ = {};
};

/// A ray on its way, until it is `distance` further along `normal`.
struct Runner {
  /// Runs to the end of the period, of the plot or of a stretch, whichever is first. Returns whether it goes on.
  bool run_on(const Ellipse& shape, double end_ms, auto may_go_on) {
    constexpr double kStretch = 0.5;
    auto [velocity, its_radius] = shape.facing(normal);
    if (const Truths turns = among.would_turn_back(velocity); bits_of(turns) != 0) [[unlikely]] {
      // Two plots drive it towards each other, so it runs along their border.
      const Pair along = where(~turns, velocity);
      if (sum_of(along * normal) <= 0) return false;
      velocity = along * (1 / shape.crossing_ms(vector_of(along)));
    }
    const Pair plots = velocity * plots_per_cell;
    const Pair borders_ms = among.until_border_ms(plots);
    const double arrives_ms = std::max(0.0, distance - sum_of((at - from) * normal)) / sum_of(velocity * normal);
    const double stretch_ms = longest_stretch < HUGE_VAL ? longest_stretch / sum_of(magnitude(velocity)) : HUGE_VAL;
    const double border_ms = std::min(borders_ms[0], borders_ms[1]);
    const double step_ms = std::min(std::min(border_ms, std::min(arrives_ms, stretch_ms)), end_ms - time_ms);

    at += velocity * step_ms;
    radius += its_radius * step_ms;
    time_ms = step_ms == end_ms - time_ms ? end_ms : time_ms + step_ms;
    among.move(plots * step_ms);
    arrived = step_ms == arrives_ms;
    // Whether a stretch ends here cannot be guessed, so that takes a branch only where it matters.
    const Pair squares = (at - checked) * (at - checked);
    const Truths ends_stretch = squares + swapped(squares) > kStretch * kStretch;
    if (!clear.holds(at - from) && (arrived || bits_of(ends_stretch) != 0) &&
        !may_go_on(Segment{vector_of(checked), vector_of(at)})) [[unlikely]] {
      return arrived = false;
    }
    checked = either(ends_stretch, at, checked);
    if (arrived || step_ms != border_ms) return !arrived;
    // With branches, the processor starts on the next plot before it knows that this is the way.
    borders_ms[1] < borders_ms[0] ? among.enter_next<1>(plots) : among.enter_next<0>(plots);
    return --borders_left > 0;
  }

  InPlots among;
  Pair from;
  Pair normal;
  Lane clear;  ///< where it may go on without asking
  double distance;
  double longest_stretch;
  double plots_per_cell;
  double time_ms;
  double radius = 0;
  Pair at = from;
  Pair checked = from;
  bool arrived = false;
  int borders_left = 256;  ///< Four plots can hand a ray round their corner for ever.
};

/// Follows a ray over the ground that it really meets, until it is abreast of the goal or is stopped. `may_go_on` sees
/// each stretch of half a cell or more that ends outside `clear`. One ends where the ray bends, or after about
/// `longest_stretch` cells.
Ray follow(Behaviour& behaviour, const Segment& line, double left_ms, Vector normal, const Lane& clear,
           double longest_stretch, auto may_go_on) {
  Runner runner{.among = {behaviour.in_plots(pair_of(line.from))},
                .from = pair_of(line.from),
                .normal = pair_of(normal),
                .clear = clear,
                .distance = dot(line.to - line.from, normal),
                .longest_stretch = longest_stretch,
                .plots_per_cell = behaviour.plots_per_cell(),
                .time_ms = left_ms};
  Pair present_at = runner.at;
  for (bool goes_on = true; goes_on && runner.time_ms < HUGE_VAL;) {
    const Span span = behaviour.span_at(runner.time_ms);
    while (goes_on && runner.time_ms < span.end_ms) {
      const Behaviour::Known& plot = behaviour.known(runner.among.place, span.start_ms);
      if (plot.ellipse.is_too_wet()) [[unlikely]] {
        runner.time_ms = behaviour.wet_until_ms(span);
      } else {
        goes_on = plot.burns() && runner.run_on(plot.ellipse, span.end_ms, may_go_on);
      }
    }
    if (!span.is_present()) present_at = runner.at;
  }
  return {vector_of(runner.at), runner.time_ms, runner.radius, vector_of(present_at), runner.arrived};
}

}  // namespace

[[gnu::noinline]] bool Tacking::may_run(const Segment& stretch) const {
  const Vector run = line_.to - line_.from;
  const Vector gone = stretch.to - line_.from;
  const Vector astray = gone - run * std::clamp(dot(gone, run) / dot(run, run), 0.0, 1.0);
  return dot(astray, astray) <= kWidestTack * kWidestTack && !firebreaks_.block(stretch);
}

/// Newton's method, which falls back on halving.
[[gnu::flatten]] Tacking::Way Tacking::quickest(std::uint32_t guess, double soonest_ms) {
  const double guess_deg = degrees_of(guess);
  const Timing straight = behaviour_.time_along(line_, left_ms_).value();
  const double to_beat_ms = left_ms_ + (straight.due_ms - left_ms_) * (1 - kLeastGain);
  if (soonest_ms >= to_beat_ms) return {straight, guess_deg, false};

  const Vector run = line_.to - line_.from;
  const double line_deg = bearing_of(run);
  const Lane clear = firebreaks_.any() ? Lane() : Lane(line_);
  double least_deg = -kWidestAngle_deg;
  double most_deg = kWidestAngle_deg;
  double angle_deg = guess_deg - line_deg;
  angle_deg = std::clamp(angle_deg - 360 * std::floor(angle_deg / 360 + 0.5), least_deg, most_deg);

  for (int rays = 0; rays < kMostRays; ++rays) {
    const Vector normal = line_deg + angle_deg == guess_deg ? normal_of(guess) : heading(line_deg + angle_deg);
    const double distance = dot(run, normal);
    const Ray ray =
        follow(behaviour_, line_, left_ms_, normal, clear, HUGE_VAL, [&](const Segment& s) { return may_run(s); });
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
  const Ray ray = follow(behaviour_, line_, left_ms_, normal, Lane(), 1, [&](const Segment& stretch) {
    if (!may_run(stretch)) return false;
    is_near = length(stretch.to - line_.to) <= cells;
    return !is_near;
  });
  return is_near ? std::optional(ray) : std::nullopt;
}

}  // namespace tickgrid::models::fire
