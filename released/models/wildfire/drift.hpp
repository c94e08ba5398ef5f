// How far the wind has carried the air since the run began.
#pragma once

#include <cmath>

#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

/// Each answer is worked out from the one before. The sum is of whole numbers, so the order of asking does not matter.
class Drift {
 public:
  /// Must be called for the time of a live wind, before the weather takes that.
  Vector metres_by(Milliseconds time_ms, const Weather& weather) {
    if (time_ms != known_ms_) move_to(time_ms, weather);
    return Vector{double(east_nm_), double(south_nm_)} * 1e-9;
  }

 private:
  void move_to(Milliseconds time_ms, const Weather& weather) {
    const std::int64_t sign = time_ms > known_ms_ ? 1 : -1;
    const Milliseconds until_ms = std::max(time_ms, known_ms_);
    Milliseconds from_ms = std::min(time_ms, known_ms_);
    const auto add = [&](const Period& period, Milliseconds end_ms) {
      east_nm_ += sign * (end_ms - from_ms) * std::llround(period.wind_m_s.x * 1e6);
      south_nm_ += sign * (end_ms - from_ms) * std::llround(period.wind_m_s.y * 1e6);
      from_ms = end_ms;
      return false;
    };
    weather.any_past_period(from_ms, until_ms, add);
    add(weather.at(until_ms), until_ms);
    known_ms_ = time_ms;
  }

  Milliseconds known_ms_ = 0;
  std::int64_t east_nm_ = 0;
  std::int64_t south_nm_ = 0;
};

}  // namespace tickgrid::models::fire
