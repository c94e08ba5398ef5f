// No cell's fire affects another sooner than it could get there at the top speed. That speed follows from the landscape
// and the weather, and never from the tick. A tick is refused if the top speed crosses more than a halo in it. So each
// tile knows of all that can reach it in a tick, and every tick that is accepted gives the same fire
// (journal/top-speed.md).
//
// Embers outrun the top speed, but take at least a tick to start a fire, in which they reach any tile and the halos
// around it. A run whose tick is longer than their delay can have no wind, unless an earlier release began it in one.
#pragma once

#include <unordered_map>

#include "wildfire/land/landscape.hpp"
#include "wildfire/spread/halo.hpp"
#include "wildfire/weather/weather.hpp"

namespace tickgrid::models::fire {

class SpeedLimit {
 public:
  /// Refuses `tick_s` if it is too long for the forecast.
  SpeedLimit(const Setup& setup, const Options& options, const Landscape& landscape, const Weather& weather);

  /// Refuses a live wind that is too strong for the tick.
  void check_live_wind(const Settings& speed_m_s, const Weather& weather);
  /// Likewise for a new forecast, under which a live wind of up to `live_m_s` blows on.
  void admit_news(const std::map<Milliseconds, Reading>& news, double live_m_s, const Settings& text);
  /// Likewise for the spread factors that hold from then on.
  void admit_factors(const Weather& weather, Milliseconds from_ms, const Settings& input);
  /// Likewise for all that holds from when the variation begins, whichever inputs it came from.
  void check_variation(const Weather& weather, Milliseconds end_ms) const;
  /// The forecast or the controls have changed from then on, and with them the strongest live wind that they allow.
  void renew_live_wind(Milliseconds now_ms) { live_wind_outdated_at_ms_ = now_ms; }

  /// How long the top speed takes for a step to any of a cell's eight neighbours.
  Milliseconds step_ms(const Weather& weather, const Period& period);
  Milliseconds least_step_ms(const Weather& weather, Tick tick);
  /// In any weather that the run can have, but no more than a halo's width.
  std::uint32_t most_steps_in_tick() const { return most_steps_in_tick_; }
  /// Must be called when a period is added or changed.
  void forget() { steps_ms_.clear(); }

 private:
  struct Fastest {
    Ground ground;
    double speed_m_s = 0;
  };

  /// Factors that the forecast is known to allow from some time on, under a live wind of up to some speed. Finding that
  /// out takes a look at every period, and each new process takes all the run's inputs.
  struct AllowedFactors {
    Milliseconds from_ms = 0;
    double live_m_s = 0;
    std::vector<double> by_ground;
  };

  /// Returns whether it has found no fault.
  bool check_news(const std::map<Milliseconds, Reading>& news, double live_m_s, const Settings& text) const;
  void find_strongest_live_wind(const Weather& weather, Milliseconds now_ms);
  Fastest fastest(const ByClass& moisture_pct, double wind_m_s, const SpreadFactors& factors) const;
  Fastest fastest(const ByClass& moisture_pct, double wind_m_s) const {
    return fastest(moisture_pct, wind_m_s, factors_);
  }
  Milliseconds step_ms(double fire_m_s) const;
  Milliseconds longest_tick_ms(double fire_m_s) const;
  void check_time_for_embers(const Settings& tick_s, const Weather& weather);
  bool can_follow(const ByClass& moisture_pct, double wind_m_s, const SpreadFactors* factors = nullptr) const;
  Milliseconds latest_end_ms(const Weather& weather, Tick ticks) const;
  void refuse_tick(const Settings& tick_s, Fastest fire) const;

  Options options_;
  std::vector<Ground> grounds_;
  SpreadFactors factors_;  ///< the latest
  bool has_one_tile_;      ///< which no fire can outrun
  Tick ticks_;
  bool may_have_wind_ = true;
  double strongest_live_wind_m_s_;
  std::optional<Milliseconds> live_wind_outdated_at_ms_;
  std::shared_ptr<const AllowedFactors> allowed_;
  std::uint32_t most_steps_in_tick_ = Halo::kWidth;
  std::unordered_map<Milliseconds, Milliseconds> steps_ms_;  ///< by the periods' starts
};

}  // namespace tickgrid::models::fire
