// Reads the scenario's weather, from its own table or from a file.
#pragma once

#include <map>

#include "wildfire/options.hpp"
#include "wildfire/physics/fuel_models.hpp"
#include "wildfire/weather/calendar.hpp"

namespace tickgrid::models::fire {

inline constexpr double kHurricane_m_s = 70;
/// Just under 99 mph, which stations write for a missing reading.
inline constexpr double kStrongestLikelyWind_m_s = 44;

/// What is said of a wind that is stronger than that.
std::string doubt_about_wind(double wind_m_s);

/// And of one in a live forecast that is stronger than the run allows.
std::string exceeds_strongest(double wind_m_s, double strongest_m_s);

/// The one key of a table that gives the wind's speed, such as wind_mph.
std::string_view speed_key_of(const Settings& table);
double m_s_in_one(std::string_view speed_key);

struct Wind {
  double speed_m_s = 0;
  double from_deg = 0;  ///< clockwise from true north
};

struct Reading {
  Wind wind;
  ByClass moisture_pct = {};
  Milliseconds runs_out_ms = kNeverMs;  ///< unless a later one has begun by then
};

/// What the scenario says of all its forecasts, the live ones too.
struct ReadingRules {
  explicit ReadingRules(const Setup& setup);

  std::string wind_height;  ///< empty unless the scenario gives it
  /// Whether winds that say they are at 10 m are brought to 20 ft.
  bool reduces_winds = false;
  bool holds_last = false;
};

/// A time before the start is 0, and one that no run reaches is kNeverMs.
Milliseconds clamped_ms(double time_s);

/// By the times from which they hold, of which the first is 0. A wind up to `expected_m_s` is never taken for a
/// mistake.
std::map<Milliseconds, Reading> read_forecast(const Setup& setup, Calendar& calendar, const ReadingRules& rules,
                                              double expected_m_s);

/// Those of a live input, of which the first may be later. None may have a wind over `strongest_m_s`.
std::map<Milliseconds, Reading> read_news(const Settings& input, const Calendar& calendar, const ReadingRules& rules,
                                          double strongest_m_s);

/// Those of a list of the three dead fuels, and the live ones of the weather's table.
ByClass with_live_moistures(const Settings& dead_pct, const Settings& table);

}  // namespace tickgrid::models::fire
