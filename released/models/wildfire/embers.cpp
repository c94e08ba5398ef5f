#include "wildfire/embers.hpp"

#include <algorithm>

#include "wildfire/speed_limit.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kIntensityExponent = 0.3;
constexpr double kWindExponent = 0.55;
constexpr double kVarianceOverMean_m = 425;

/// The chance that an ember lights fine dead fuel: Schroeder (1969), for fuel at 30 C.
double chance_of_ignition(double moisture_pct) {
  const double moisture = moisture_pct / 100;
  const double heat_needed = 136.29 - 30 * moisture + 18.54 * (1 - maths::exp(-15.1 * moisture)) + 640 * moisture;
  return std::min(1.0, 0.000048 * maths::pow((400 - heat_needed) / 10, 4.3) / 50);
}

/// How long an ember of 3 mm takes to rise as high as it can and still land alight: Albini (1979), equation D43.
double rise_s(double flame_m) {
  constexpr double kHighest_m = 117;
  constexpr double kA = 5.963;
  const double height = (kA - 1.4 + kHighest_m / flame_m) / kA;
  return 2 * std::sqrt(flame_m) / 2.3 * (1.2 + kA / 3 * (height * std::sqrt(height) - 1));
}

}  // namespace

Shower::Shower(const Options& options, double intensity_kw_m, double flame_m, const Conditions& weather)
    : options_(options.embers),
      downwind_(weather.wind_m_s * (1 / length(weather.wind_m_s))),
      chance_(chance_of_ignition(weather.moisture_pct[kDead1h])),
      delay_s_(2 * rise_s(flame_m) + std::max(options_.delay_s, SpeedLimit::kTicksOfEmber * options.tick_s())) {
  const double carried = maths::pow(length(weather.wind_m_s) * options.wind_to_20ft, kWindExponent);
  const double mean_m = options_.distance_m * maths::pow(intensity_kw_m, kIntensityExponent) * carried;
  options_.crosswind_m *= std::min(1.0, carried);
  const double variance = maths::log(1 + kVarianceOverMean_m / mean_m);
  mean_ = maths::log(mean_m) - variance / 2;
  deviation_ = std::sqrt(variance);
}

std::optional<Vector> Shower::throw_one(Random& random) const {
  const double luck = random.uniform();
  const double radius = std::sqrt(std::max(0.0, -2 * maths::log(1 - random.uniform())));
  const Vector normal = heading(360 * random.uniform()) * radius;  // Box and Muller's pair
  const Vector flight_m{maths::exp(mean_ + deviation_ * normal.x), options_.crosswind_m * normal.y};
  const double distance_m = length(flight_m);
  if (distance_m > options_.farthest_m || luck >= chance_ * maths::exp(-distance_m / options_.decay_m))
    return std::nullopt;
  return downwind_ * flight_m.x + Vector{-downwind_.y, downwind_.x} * flight_m.y;
}

}  // namespace tickgrid::models::fire
