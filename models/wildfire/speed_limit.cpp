#include "wildfire/speed_limit.hpp"

#include <algorithm>
#include <sstream>

#include "wildfire/behaviour.hpp"

namespace tickgrid::models::fire {
namespace {

/// In cells. A fire that runs diagonally crosses borders of both kinds.
constexpr double kLongestRun = kTileSide / std::numbers::sqrt2;

/// Seen from above, with the wind from the worst side. The wind's share of the speed and the slope's add as vectors,
/// and only what runs uphill looks shorter. So a wind that is strong enough does most across the slope.
double head_m_s(const Options& options, Ground ground, const FuelBed& bed, double wind_m_s) {
  const Vector wind_ft_min{wind_m_s * midflame_ft_min(options, ground), 0};
  const double shortening = maths::cos_degrees(ground.slope_deg);
  const double slope = maths::sin_degrees(ground.slope_deg) / shortening;
  const auto head_ft_min = [&](double rise) { return bed.spread({wind_ft_min, rise, options.wind_limit}).head_ft_min; };
  const double level = head_ft_min(0);
  const double uphill = head_ft_min(slope);
  const bool is_fastest_uphill = slope == 0 || uphill - level >= level * slope * slope;
  return (is_fastest_uphill ? uphill * shortening : length({level, (uphill - level) / slope})) * kFoot_m / 60;
}

/// The strongest wind of the forecast at each moisture, until `end_ms`.
std::map<ByClass, double> strongest_winds(const Weather& weather, Milliseconds end_ms) {
  std::map<ByClass, double> winds_m_s;
  for (const Period& period : weather.forecast()) {
    if (period.start_ms >= end_ms) break;
    winds_m_s[period.moisture_pct] = std::max(winds_m_s[period.moisture_pct], length(period.wind_m_s));
  }
  return winds_m_s;
}

}  // namespace

double limit_speed(const Setup& setup, const Options& options, const Landscape& landscape, const Weather& weather) {
  double live_m_s = weather.strongest_wind_m_s();
  const Georeference& place = landscape.place();
  if (double(std::max(place.width, place.height)) * place.cell_m <= kTileSide * options.cell_m) return live_m_s;

  const double limit_m_s = kLongestRun * options.cell_m / options.tick_s();
  double fastest_m_s = 0;
  Ground fastest;
  for (const auto& [moisture_pct, wind_m_s] : strongest_winds(weather, options.start_of(setup.ticks))) {
    for (const Ground ground : landscape.fastest()) {
      const FuelModel* fuel = find_fuel_model(ground.fuel);
      if (fuel == nullptr) continue;
      const FuelBed bed(*fuel, moisture_pct);
      if (const double speed_m_s = head_m_s(options, ground, bed, wind_m_s); speed_m_s > fastest_m_s) {
        std::tie(fastest_m_s, fastest) = std::pair(speed_m_s, ground);
      }
      while (live_m_s > 0 && head_m_s(options, ground, bed, live_m_s) > limit_m_s) {
        live_m_s = (std::ceil(live_m_s * 10 - 0.5) - 1) / 10;
      }
    }
  }
  if (fastest_m_s <= limit_m_s) return live_m_s;

  const double longest_s = kLongestRun * options.cell_m / fastest_m_s;
  std::ostringstream mend;
  mend << "in fuel " << int(fastest.fuel) << " on a slope of " << int(fastest.slope_deg) << " degrees this weather can "
       << "drive a fire " << std::ceil(fastest_m_s * options.tick_s() / options.cell_m) << " cells in a tick, but the "
       << "model can follow only " << int(kLongestRun) << "; lower tick_s to "
       << (longest_s >= 10 ? std::floor(longest_s) : std::floor(longest_s * 100) / 100) << " or less, or raise cell_m";
  setup.settings["tick_s"].refuse(mend.str());
}

}  // namespace tickgrid::models::fire
