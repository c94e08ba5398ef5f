#include "wildfire/weather.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

constexpr double kUsualStrongestWind_m_s = 30;

}  // namespace

Weather::Weather(const Setup& setup, double true_north_deg)
    : true_north_deg_(true_north_deg),
      strongest_wind_m_s_(number_or(setup.settings, "strongest_wind_m_s", kUsualStrongestWind_m_s, 0, kHurricane_m_s)),
      calendar_(setup.settings) {
  Forecast forecast;
  for (const auto& [start_ms, row] : read_forecast(setup, calendar_, strongest_wind_m_s_)) {
    strongest_wind_m_s_ = std::max(strongest_wind_m_s_, row.wind.speed_m_s);
    forecast.push_back({start_ms, on_map(row.wind), row.moisture_pct});
  }
  for (std::size_t n = forecast.size() - 1; n > 0; --n) {
    const Period& next = forecast[n];
    Period& period = forecast[n - 1];
    period.moisture_ends_ms = next.moisture_pct == period.moisture_pct ? next.moisture_ends_ms : next.start_ms;
  }
  forecast_ = std::make_shared<const Forecast>(std::move(forecast));
}

void Weather::turn_wind(const Settings& input, Milliseconds from_ms) {
  const Wind wind{input["speed_m_s"].number(0, strongest_wind_m_s_), input["from_deg"].number(0, 360)};
  live_winds_.replace({.first = from_ms, .last = from_ms}, {from_ms, on_map(wind)});
}

Period Weather::at(Milliseconds time_ms) const {
  const Period& forecast = *std::prev(forecast_after(time_ms));
  const LiveWind* live = live_winds_.latest_by(time_ms);
  return live != nullptr ? forecast.with_wind(live->wind_m_s, live->start_ms) : forecast;
}

Milliseconds Weather::next_line_ms(Milliseconds time_ms) const {
  const auto next = forecast_after(time_ms);
  return next != forecast_->end() ? next->start_ms : kNeverMs;
}

}  // namespace tickgrid::models::fire
