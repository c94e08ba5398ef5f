#include "wildfire/physics/dead_fuel.hpp"

#include <algorithm>

#include "tickgrid/maths.hpp"

namespace tickgrid::models::fire {
namespace {

struct Size {
  double lag_h;
  double over_equilibrium;
  double in_rain_pct;
};
constexpr std::array<Size, 3> kSizes{{{1, 1.03, 35}, {10, 1.28, 35}, {100, 1, 41}}};
/// It tells how long a fall of rain lasted.
constexpr double kUsualRain_mm_h = 1.27;

double equilibrium_pct(const Air& air) {
  const double rh = air.humidity_pct;
  const double fahrenheit = air.temperature_c * 1.8 + 32;
  if (rh < 10) return 0.03229 + 0.281073 * rh - 0.000578 * rh * fahrenheit;
  if (rh < 50) return 2.22749 + 0.160107 * rh - 0.014784 * fahrenheit;
  return 21.0606 + 0.005565 * rh * rh - 0.00035 * rh * fahrenheit - 0.483199 * rh;
}

/// Nothing is known of the time before, so each size begins with the mean of as much of the first day as it follows.
double first_pct(std::span<const Air> readings, Size size) {
  double sum = 0;
  int count = 0;
  for (const Air& air : readings) {
    if (air.time_s - readings.front().time_s >= 3600 * std::min(size.lag_h, 24.0)) break;
    sum += equilibrium_pct(air);
    ++count;
  }
  return size.over_equilibrium * sum / count;
}

}  // namespace

double to_tenths(double moisture_pct) { return std::max(1.0, std::round(moisture_pct * 10) / 10); }

std::vector<DeadFuel> dead_moistures_pct(std::span<const Air> readings, const std::optional<EarlierFuel>& earlier) {
  std::vector<DeadFuel> moistures(readings.size());
  // The first reading tells of no longer a time than the next does.
  const double step_s = readings.size() > 1 ? readings[1].time_s - readings[0].time_s : 3600;
  const double first_s = earlier ? std::min(readings[0].time_s - earlier->time_s, step_s) : 0;
  for (std::size_t kind = 0; kind < kSizes.size(); ++kind) {
    const Size size = kSizes[kind];
    double pct = earlier ? earlier->moisture_pct[kind] : first_pct(readings, size);
    const auto near = [&](double goal_pct, double hours) {
      pct = goal_pct + (pct - goal_pct) * maths::exp(-hours / size.lag_h);
    };
    for (std::size_t n = 0; n < readings.size(); ++n) {
      const double hours = (n > 0 ? readings[n].time_s - readings[n - 1].time_s : first_s) / 3600;
      // The first reading's rain may have begun before the earlier fuel's time.
      const double wet_hours =
          std::min(n == 0 && earlier ? step_s / 3600 : hours, readings[n].rain.mm / kUsualRain_mm_h);
      near(size.over_equilibrium * equilibrium_pct(readings[n]), std::max(hours - wet_hours, 0.0));
      near(size.in_rain_pct, wet_hours);
      moistures[n][kind] = pct;
    }
  }
  return moistures;
}

}  // namespace tickgrid::models::fire
