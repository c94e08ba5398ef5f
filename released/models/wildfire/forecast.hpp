// Reads the scenario's weather, from its own table or from a file.
#pragma once

#include <map>

#include "wildfire/calendar.hpp"
#include "wildfire/fuel_models.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

inline constexpr double kHurricane_m_s = 70;
/// Just under 99 mph, which stations write for a missing reading.
inline constexpr double kStrongestLikelyWind_m_s = 44;

/// What is said of a wind that is stronger than that.
std::string doubt_about_wind(double wind_m_s);

struct Wind {
  double speed_m_s = 0;
  double from_deg = 0;  ///< clockwise from true north
};

struct Reading {
  Wind wind;
  ByClass moisture_pct = {};
};

/// By the times from which they hold, of which the first is 0. A wind up to `expected_m_s` is never taken for a
/// mistake.
std::map<Milliseconds, Reading> read_forecast(const Setup& setup, Calendar& calendar, double expected_m_s);

/// Those of a live input, of which the first may be later. None may have a wind over `strongest_m_s`.
std::map<Milliseconds, Reading> read_news(const Settings& input, const Calendar& calendar, double strongest_m_s,
                                          const std::string& wind_height);

/// Those of a list of the three dead fuels, and the live ones of the weather's table.
ByClass with_live_moistures(const Settings& dead_pct, const Settings& table);

}  // namespace tickgrid::models::fire
