// Wind and fuel moisture, which are the same everywhere. The forecast may change within a tick, but a live wind only
// at the start of one.
#pragma once

#include <memory>
#include <vector>

#include "tickgrid/description.hpp"
#include "tickgrid/input_index.hpp"
#include "wildfire/forecast.hpp"
#include "wildfire/fuel_models.hpp"
#include "wildfire/options.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// A stretch of steady weather, which lasts until the next one starts.
struct Period {
  Milliseconds start_ms = 0;
  Vector wind_m_s;  ///< where it blows to, on the map
  ByClass moisture_pct = {};
  /// When the forecast next changes the moisture, which no live input can.
  Milliseconds moisture_ends_ms = kNeverMs;

  Period with_wind(Vector other_m_s, Milliseconds from_ms) const {
    return {std::max(start_ms, from_ms), other_m_s, moisture_pct, moisture_ends_ms};
  }
};

class Weather {
 public:
  /// `true_north_deg` is where north lies, clockwise from the top of the map.
  Weather(const Setup& setup, double true_north_deg);

  /// From then on this wind blows in place of the forecast's.
  void turn_wind(const Settings& input, Milliseconds from_ms);

  /// The period that is under way at that time.
  Period at(Milliseconds time_ms) const;
  /// When the forecast's next line after that time starts, if it ever does.
  Milliseconds next_line_ms(Milliseconds time_ms) const;

  /// Calls ends_in(period, end_ms) for the period at `from_ms` and each after it, until that returns true or the next
  /// is the one at `now_ms`. Later periods are kept from the fire, as a live input may yet change them.
  bool any_past_period(Milliseconds from_ms, Milliseconds now_ms, auto&& ends_in) const;

  /// Its periods in order, without the live winds.
  const std::vector<Period>& forecast() const { return *forecast_; }
  std::vector<ForecastWind> describe_winds() const;
  /// No wind in the run is stronger.
  double strongest_wind_m_s() const { return strongest_wind_m_s_; }
  const Calendar& calendar() const { return calendar_; }

 private:
  using Forecast = std::vector<Period>;  ///< in order
  struct LiveWind {
    Milliseconds start_ms = 0;
    Vector wind_m_s;
  };

  Forecast::const_iterator forecast_after(Milliseconds time_ms) const {
    return std::ranges::upper_bound(*forecast_, time_ms, {}, &Period::start_ms);
  }
  Vector on_map(Wind wind) const { return heading(wind.from_deg + 180 + true_north_deg_) * wind.speed_m_s; }

  double true_north_deg_;
  double strongest_wind_m_s_ = 0;
  Calendar calendar_;
  std::shared_ptr<const Forecast> forecast_;
  InputIndex<LiveWind> live_winds_;  ///< by their starts, in milliseconds rather than ticks
};

bool Weather::any_past_period(Milliseconds from_ms, Milliseconds now_ms, auto&& ends_in) const {
  Period period = at(from_ms);
  // Changes at the same time make one period.
  const auto change_to = [&](const Period& next) {
    if (next.start_ms > period.start_ms && ends_in(period, next.start_ms)) return true;
    period = next;
    return false;
  };
  auto row = forecast_after(from_ms);
  bool wind_is_live = live_winds_.latest_by(from_ms) != nullptr;
  const auto follow_forecast = [&](Milliseconds until_ms) {
    for (; row != forecast_->end() && row->start_ms <= until_ms; ++row) {
      if (change_to(wind_is_live ? row->with_wind(period.wind_m_s, row->start_ms) : *row)) return true;
    }
    return false;
  };
  const auto follow_wind = [&](const LiveWind& live) {
    if (follow_forecast(live.start_ms)) return true;
    wind_is_live = true;
    return change_to(period.with_wind(live.wind_m_s, live.start_ms));
  };
  return live_winds_.any_of({.first = Tick{from_ms} + 1, .last = now_ms}, follow_wind) || follow_forecast(now_ms);
}

}  // namespace tickgrid::models::fire
