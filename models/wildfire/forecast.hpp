// Reads the scenario's weather, from its own table or from a file.
#pragma once

#include <map>

#include "wildfire/calendar.hpp"
#include "wildfire/fuel_models.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

inline constexpr double kHurricane_m_s = 70;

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

}  // namespace tickgrid::models::fire
