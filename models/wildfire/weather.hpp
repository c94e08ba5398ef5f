// Wind and fuel moisture, which are the same everywhere and change only between ticks.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "wildfire/fuel_models.hpp"
#include "wildfire/options.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

struct Wind {
  double speed_m_s = 0;
  double from_deg = 0;  ///< clockwise from true north
};

/// A stretch of steady weather, which lasts until the next one starts.
struct Period {
  Milliseconds start_ms = 0;
  Vector wind_m_s;  ///< where it blows to, on the map
  ByClass moisture_pct = {};
};

/// Seconds since 1970 of a time such as 2024-08-01T14:00-07:00. One without a zone is taken as UTC.
std::optional<std::int64_t> parse_time(const std::string& text);

class Weather {
 public:
  /// `true_north_deg` is where north lies, clockwise from the top of the map.
  Weather(const Setup& setup, const Options& options, double true_north_deg);

  /// From then on this wind blows in place of the forecast's.
  void turn_wind(const Settings& input, Milliseconds from_ms);

  /// The periods that have started by then, in order; the last is the present one. Later ones are kept from the fire,
  /// as a live input may yet change them.
  std::span<const Period> until(Milliseconds now_ms) const;

  /// No wind in the run is stronger.
  double strongest_wind_m_s() const { return strongest_wind_m_s_; }
  /// The date and time at which the run starts, as parse_time() gives them, if the scenario has dates.
  std::optional<std::int64_t> start_time() const { return start_time_; }

 private:
  struct Forecast {
    Wind wind;
    ByClass moisture_pct;
  };

  void read_csv(const Settings& path, const std::string& text, Milliseconds tick_ms);
  void list_periods();

  double true_north_deg_;
  double strongest_wind_m_s_ = 0;
  std::optional<std::int64_t> start_time_;
  std::map<Milliseconds, Forecast> forecast_;
  std::map<Milliseconds, Wind> live_winds_;
  std::vector<Period> periods_;
};

}  // namespace tickgrid::models::fire
