// How one member of an ensemble differs from the forecast.
#pragma once

#include "wildfire/forecast.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

class Variation {
 public:
  /// From the scenario's table `variation`. Without that, it never begins.
  explicit Variation(const Setup& setup);

  Milliseconds from_ms() const { return from_ms_; }
  double wind_factor() const { return wind_factor_; }
  /// For embers. A made-up landscape follows the scenario's own.
  std::uint32_t seed_at(Milliseconds time_ms) const { return time_ms < from_ms_ ? scenario_seed_ : seed_; }

  Vector wind_m_s(Vector forecast_m_s) const;
  /// The dead fuels' are rounded to tenths, as those of rasters are.
  ByClass moisture_pct(ByClass forecast_pct) const;
  /// The stronger wind and the drier fuel of each reading, whether or not it is varied.
  std::map<Milliseconds, Reading> worst_of(std::map<Milliseconds, Reading> news) const;

 private:
  std::uint32_t scenario_seed_;
  std::uint32_t seed_;
  Milliseconds from_ms_ = kNeverMs;
  double wind_factor_ = 1;
  Vector turned_east_{1, 0};
  double moisture_factor_ = 1;
};

}  // namespace tickgrid::models::fire
