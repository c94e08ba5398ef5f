// Wind and fuel moisture through time. The forecast may change within a tick, but a live input acts only at the start
// of one.
#pragma once

#include <memory>
#include <vector>

#include "tickgrid/description.hpp"
#include "tickgrid/input_index.hpp"
#include "wildfire/forecast.hpp"
#include "wildfire/fuel_models.hpp"
#include "wildfire/options.hpp"
#include "wildfire/variation.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// The weather at one place and time.
struct Conditions {
  Vector wind_m_s;  ///< where it blows to, on the map
  ByClass moisture_pct = {};
};

/// A stretch of steady weather, which lasts until the next one starts.
struct Period {
  Milliseconds start_ms = 0;
  Vector wind_m_s;
  ByClass moisture_pct = {};
  /// When the forecast next changes the moisture.
  Milliseconds moisture_ends_ms = kNeverMs;
  /// From 1, the band of the rasters that hold the weather of each place. The values above are then its means.
  std::uint16_t band = 0;
  bool wind_is_live = false;
  /// The values above have been varied, and those of its band must be.
  bool is_varied = false;

  Period with_wind(Vector live_m_s, Milliseconds from_ms) const {
    return {std::max(start_ms, from_ms), live_m_s, moisture_pct, moisture_ends_ms, band, true, is_varied};
  }
  Period since(Milliseconds from_ms) const {
    Period rest = *this;
    rest.start_ms = std::max(start_ms, from_ms);
    return rest;
  }
};

/// The driest fuel and the strongest wind that a period has anywhere.
struct Extremes {
  ByClass moisture_pct = {};
  double wind_m_s = 0;
};

class Weather {
 public:
  /// `true_north_deg` is where north lies, clockwise from the top of the map. `bands` is what the import has found in
  /// the weather's rasters, if it has any.
  Weather(const Setup& setup, double true_north_deg, const std::optional<Settings>& bands = {});

  /// From then on this wind blows in place of the forecast's.
  void turn_wind(const Settings& input, Milliseconds from_ms);
  /// From then on the forecast's blows again.
  void lift_wind(Milliseconds from_ms) { live_winds_.replace({.first = from_ms, .last = from_ms}, {from_ms}); }
  /// These readings replace the forecast, from the first of them but no sooner than `issued_ms`, until news that is
  /// issued later does so. Any live wind blows on.
  void revise(const std::map<Milliseconds, Reading>& news, Milliseconds issued_ms);
  /// Of the live winds that blow at that time or later.
  double strongest_live_wind_m_s(Milliseconds from_ms) const;

  /// The period that is under way at that time.
  Period at(Milliseconds time_ms) const;
  Extremes extremes(const Period& period) const;
  /// When the forecast's next line after that time starts, if it ever does.
  Milliseconds next_line_ms(Milliseconds time_ms) const;

  /// Calls ends_in(period, end_ms) for the period at `from_ms` and each after it, until that returns true or the next
  /// is the one at `now_ms`. Later periods are kept from the fire, as a live input may yet change them.
  bool any_past_period(Milliseconds from_ms, Milliseconds now_ms, auto&& ends_in) const;

  /// Its periods in order, without the live winds.
  const std::vector<Period>& forecast() const { return *forecast_; }
  std::vector<ForecastWind> describe_winds() const;
  /// No wind in the run is stronger.
  double strongest_wind_m_s() const { return strongest_wind_m_s_ * std::max(1.0, variation_.wind_factor()); }
  /// Nor any that is given, before it is varied.
  double strongest_given_wind_m_s() const { return strongest_wind_m_s_; }
  const Variation& variation() const { return variation_; }
  const Calendar& calendar() const { return calendar_; }

 private:
  using Forecast = std::vector<Period>;  ///< in order
  struct LiveWind {
    Milliseconds start_ms = 0;
    std::optional<Vector> wind_m_s = {};  ///< nothing once it is lifted

    Period over(const Period& row) const { return wind_m_s ? row.with_wind(*wind_m_s, start_ms) : row.since(start_ms); }
  };

  Forecast::const_iterator forecast_after(Milliseconds time_ms) const {
    return std::ranges::upper_bound(*forecast_, time_ms, {}, &Period::start_ms);
  }
  Forecast read_bands(const Settings& wildfire, const Settings& bands);
  void vary(Forecast& forecast) const;
  void adopt(Forecast forecast);
  Vector on_map(Wind wind) const { return heading(wind.from_deg + 180 + true_north_deg_) * wind.speed_m_s; }

  double true_north_deg_;
  double strongest_wind_m_s_ = 0;
  Calendar calendar_;
  Variation variation_;
  std::shared_ptr<const Forecast> forecast_;
  std::shared_ptr<const std::vector<Extremes>> extremes_;  ///< by band
  InputIndex<Milliseconds> revisions_;                     ///< from when each holds, by the time at which it was issued
  InputIndex<LiveWind> live_winds_;                        ///< by their starts, in milliseconds rather than ticks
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
  const auto follow_forecast = [&](Milliseconds until_ms) {
    for (; row != forecast_->end() && row->start_ms <= until_ms; ++row) {
      if (change_to(period.wind_is_live ? row->with_wind(period.wind_m_s, row->start_ms) : *row)) return true;
    }
    return false;
  };
  const auto follow_wind = [&](const LiveWind& live) {
    if (follow_forecast(live.start_ms)) return true;
    return change_to(live.over(*std::prev(row)));
  };
  return live_winds_.any_of({.first = Tick{from_ms} + 1, .last = now_ms}, follow_wind) || follow_forecast(now_ms);
}

}  // namespace tickgrid::models::fire
