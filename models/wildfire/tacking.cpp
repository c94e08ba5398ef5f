#include "wildfire/tacking.hpp"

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

}  // namespace

/// Newton's method, which falls back on halving.
Tacking::Way Tacking::quickest(double guess_deg, double soonest_ms) {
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
    const Vector normal = heading(line_deg + angle_deg);
    const double distance = dot(run, normal);
    const Ray ray = behaviour_.follow(line_.from, left_ms_, normal, distance, HUGE_VAL,
                                      [&](const Segment& s) { return may_run(s); });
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

std::optional<Ray> Tacking::approach(double bearing_deg, double cells) {
  const Vector normal = heading(bearing_deg);
  bool is_near = false;
  const Ray ray = behaviour_.follow(line_.from, left_ms_, normal, dot(line_.to - line_.from, normal), 1,
                                    [&](const Segment& stretch) {
                                      if (!may_run(stretch)) return false;
                                      is_near = length(stretch.to - line_.to) <= cells;
                                      return !is_near;
                                    });
  return is_near ? std::optional(ray) : std::nullopt;
}

bool Tacking::may_run(const Segment& stretch) const {
  const Vector run = line_.to - line_.from;
  const Vector gone = stretch.to - line_.from;
  const Vector astray = gone - run * std::clamp(dot(gone, run) / dot(run, run), 0.0, 1.0);
  return dot(astray, astray) <= kWidestTack * kWidestTack && !firebreaks_.block(stretch);
}

}  // namespace tickgrid::models::fire
