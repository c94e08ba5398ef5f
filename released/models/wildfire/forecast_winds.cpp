// The forecast's winds as a forecaster gives them, for clients to show.
#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

std::vector<ForecastWind> Weather::describe_winds() const {
  const auto to_hundredths = [](double number) { return std::round(number * 100) / 100; };
  std::vector<ForecastWind> winds;
  for (const Period& period : forecast()) {
    const double speed_m_s = length(period.wind_m_s);
    const double from_deg = speed_m_s > 0 ? bearing_of(period.wind_m_s) - 180 - true_north_deg_ : 0;
    winds.push_back(
        {period.start_ms / 1000.0, to_hundredths(speed_m_s), to_hundredths(std::fmod(from_deg + 720, 360))});
  }
  return winds;
}

}  // namespace tickgrid::models::fire
