// Wind and fuel moisture through time. The forecast may change within a tick, but a live input acts only at the start
// of one. A live wind fades into the forecast's in steps, whose times follow from its own alone.
#pragma once

#include <memory>
#include <vector>

#include "tickgrid/description.hpp"
#include "tickgrid/extras.hpp"
#include "tickgrid/input_index.hpp"
#include "wildfire/geometry/vector.hpp"
#include "wildfire/options.hpp"
#include "wildfire/physics/fuel_models.hpp"
#include "wildfire/variation.hpp"
#include "wildfire/weather/controls.hpp"
#include "wildfire/weather/forecast.hpp"
#include "wildfire/weather/weather_grid.hpp"

namespace tickgrid::models::fire {

struct GriddedNews;

/// The weather at one place and time.
struct Conditions {
  Vector wind_m_s;  ///< where it blows to, on the map
  ByClass moisture_pct = {};
};

/// It is never stronger than both.
inline Vector blend(Vector forecast_m_s, Vector live_m_s, double live_share) {
  if (live_share == 0) return forecast_m_s;
  return live_share == 1 ? live_m_s : forecast_m_s * (1 - live_share) + live_m_s * live_share;
}

/// A stretch of steady weather, which lasts until the next one starts.
struct Period {
  Milliseconds start_ms = 0;
  Vector wind_m_s;
  ByClass moisture_pct = {};
  /// When the moisture, or what the analyst makes of it, next changes.
  Milliseconds moisture_ends_ms = kNeverMs;
  /// From 1, the bands that hold the wind and the dead fuels' moistures of each place. The values above then only stand
  /// for them. The second is 0 if the first is.
  std::uint32_t wind_band = 0;
  std::uint32_t moisture_band = 0;
  /// How often the forecast has changed the live fuels' moistures by then.
  std::uint32_t live_fuels = 0;
  /// The values above have been varied, and those of its bands must be.
  bool is_varied = false;
  /// It is outside the burn period, so every fuel is as if too wet.
  bool rests = false;
  /// From 1, those that the analyst has set.
  std::uint32_t controls = 0;
  /// The weather runs out then, unless a later period has begun.
  Milliseconds runs_out_ms = kNeverMs;
  /// Likewise for its moistures alone, under a later forecast of only the wind.
  Milliseconds moisture_runs_out_ms = kNeverMs;
  /// `wind_m_s` has been blended with this wind, and those of its band must be.
  Vector live_m_s = {};
  double live_share = 0;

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

/// One time of some gridded weather.
struct Band {
  Extremes extremes;
  /// Null for the scenario's, which are in the landscape's pages.
  std::shared_ptr<const WeatherGrid> grid = {};
  std::size_t number_in_grid = 0;
};

class Weather {
 public:
  /// `true_north_deg` is where north lies, clockwise from the top of the map. `bands` is what the import has found in
  /// the weather's rasters, if it has any.
  Weather(const Setup& setup, const Fuels& fuels, double true_north_deg, const std::optional<Settings>& bands = {});

  /// See Calendar::place_at().
  Weather placed_at(const Georeference& grid) &&;

  /// From then on this wind blows in place of the forecast's, into which it fades unless it is to hold.
  void turn_wind(const Settings& input, Milliseconds from_ms);
  /// From then on the forecast's blows again.
  void lift_wind(Milliseconds from_ms) { live_winds_.replace({.first = from_ms, .last = from_ms}, {from_ms}); }
  /// The readings of a live forecast that is a table.
  Readings read_news(const Settings& input, Milliseconds issued_ms) const {
    return fire::read_news(input, {issued_ms / 1000.0, calendar_, rules_, fuel_, strongest_wind_m_s_});
  }
  /// These readings replace the forecast, from the first of them but no sooner than `issued_ms`, until news that is
  /// issued later does so. Any live wind blows on.
  void revise(const Readings& news, Milliseconds issued_ms);
  /// Likewise. The moistures that it lacks stay those of the forecast that it replaces.
  void revise(const GriddedNews& news, Milliseconds issued_ms, const Settings& input);
  /// From then on, whatever forecasts follow. Returns whether the table or the input has any.
  bool set_controls(const Settings& table, const Fuels& fuels, Milliseconds from_ms, const Calendar& calendar);
  const SpreadFactors& factors(const Period& period) const { return *(*controls_)[period.controls].second.factors; }
  /// The extremes of the forecast's periods that start then or later.
  std::map<Milliseconds, Reading> worst_from(Milliseconds from_ms) const;
  /// Of the live winds that blow at that time or later.
  double strongest_live_wind_m_s(Milliseconds from_ms) const;

  /// The period that is under way at that time.
  Period at(Milliseconds time_ms) const;
  Extremes extremes(const Period& period) const;
  const Band& band(std::uint32_t from_1) const { return (*bands_)[from_1 - 1]; }
  /// When the forecast's next line after that time starts, or the live wind of that time next fades, if either ever
  /// does.
  Milliseconds next_line_ms(Milliseconds time_ms) const;

  /// Calls ends_in(period, end_ms) for the period at `from_ms` and each after it, until that returns true or the next
  /// is the one at `now_ms`. Later periods are kept from the fire, as a live input may yet change them.
  bool any_past_period(Milliseconds from_ms, Milliseconds now_ms, auto&& ends_in) const;

  /// Its periods in order, without the live winds.
  const std::vector<Period>& forecast() const { return *forecast_; }
  std::vector<ForecastWind> describe_winds() const;
  /// Of the tick between these times.
  WeatherReport report(Milliseconds start_ms, Milliseconds end_ms) const;
  /// Throws a UserError if it runs out before then.
  void require_until(Milliseconds end_ms) const;
  /// No wind in the run is stronger.
  double strongest_wind_m_s() const { return strongest_wind_m_s_ * std::max(1.0, variation_.wind_factor()); }
  const Variation& variation() const { return variation_; }
  const Calendar& calendar() const { return calendar_; }
  const ReadingRules& rules() const { return rules_; }

 private:
  using Forecast = std::vector<Period>;  ///< in order
  /// From when each holds, in order. The first are the defaults.
  using Timeline = std::vector<std::pair<Milliseconds, Controls>>;
  /// Each change of weather costs time, so a wind does not fade smoothly.
  static constexpr std::uint32_t kStepsOfFade = 12;
  struct LiveWind {
    Milliseconds start_ms = 0;
    std::optional<Vector> wind_m_s = {};  ///< nothing once it is lifted
    Milliseconds step_ms = 0;             ///< how long it keeps each share; 0 if it holds

    /// How many shares it has lost by then, which is no earlier than its start.
    std::uint32_t steps_by(Milliseconds time_ms) const {
      return step_ms == 0 ? 0 : std::min((time_ms - start_ms) / step_ms, kStepsOfFade);
    }
    Milliseconds next_step_ms(Milliseconds time_ms) const;
    Period over(const Period& row, Milliseconds time_ms) const;
  };

  Forecast::const_iterator forecast_after(Milliseconds time_ms) const {
    return std::ranges::upper_bound(*forecast_, time_ms, {}, &Period::start_ms);
  }
  Forecast read_bands(const Settings& wildfire, const Settings& bands);
  ForecastWind describe_wind(const Period& period) const;
  /// The first time at which it has run out, or kNeverMs.
  Milliseconds runs_out_ms() const;
  std::string says_it_runs_out() const;
  Period period_of(const Reading& row, Milliseconds start_ms) const;
  Forecast periods_of(const GriddedNews& news, const Settings& input);
  Period beneath(const Period& winds, const Period& before, const GriddedNews& news) const;
  /// They begin no sooner than `issued_ms`.
  void replace_by(const Forecast& news, Milliseconds issued_ms);
  void vary(Forecast& forecast) const;
  Forecast with_controls(const Forecast& forecast) const;
  void adopt(Forecast forecast);
  Vector on_map(Wind wind) const { return heading(wind.from_deg + 180 + true_north_deg_) * wind.speed_m_s; }

  double true_north_deg_;
  double strongest_wind_m_s_ = 0;
  Calendar calendar_;
  ReadingRules rules_;
  bool winds_hold_;  ///< unless they say otherwise
  Variation variation_;
  FuelHistory fuel_;
  std::shared_ptr<const Forecast> forecast_;
  std::shared_ptr<const std::vector<Band>> bands_ = std::make_shared<const std::vector<Band>>();
  std::shared_ptr<const Timeline> controls_ = std::make_shared<const Timeline>(1);
  InputIndex<Milliseconds> revisions_;  ///< from when each holds, by the time at which it was issued
  InputIndex<LiveWind> live_winds_;     ///< by their starts, in milliseconds rather than ticks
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
  const LiveWind none;
  const LiveWind* live = live_winds_.latest_by(from_ms);
  if (live == nullptr) live = &none;
  const auto follow_forecast = [&](Milliseconds until_ms) {
    while (true) {
      const Milliseconds row_ms = row != forecast_->end() ? row->start_ms : kNeverMs;
      const Milliseconds next_ms = std::min(row_ms, live->next_step_ms(period.start_ms));
      if (next_ms > until_ms || next_ms == kNeverMs) return false;
      if (next_ms == row_ms) ++row;
      if (change_to(live->over(*std::prev(row), next_ms))) return true;
    }
  };
  const auto follow_wind = [&](const LiveWind& next) {
    if (follow_forecast(next.start_ms)) return true;
    live = &next;
    return change_to(next.over(*std::prev(row), next.start_ms));
  };
  return live_winds_.any_of({.first = Tick{from_ms} + 1, .last = now_ms}, follow_wind) || follow_forecast(now_ms);
}

}  // namespace tickgrid::models::fire
