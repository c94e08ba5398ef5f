// Rothermel's (1972) surface fire, as Andrews (2018, RMRS-GTR-371) sets it out, in its own units: feet, pounds, Btu
// and minutes.
#pragma once

#include "wildfire/fuel_models.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

inline constexpr double kFoot_m = 0.3048;

/// What drives a fire, with x pointing straight up the slope.
struct Drive {
  Vector midflame_wind_ft_min;
  double slope = 0;  ///< rise over run
  /// Rothermel's cap on the effective wind, which Andrews, Cruz and Rothermel (2013) advise against.
  bool wind_limit = false;
};

/// A fire that has grown from a point is an ellipse on the slope, with that point at its rear focus.
struct Spread {
  double head_ft_min = 0;
  Vector direction{1, 0};  ///< of the head, with x up the slope
  double length_to_width = 1;

  double head_m_s() const { return head_ft_min * kFoot_m / 60; }
  double eccentricity() const { return std::sqrt(length_to_width * length_to_width - 1) / length_to_width; }
};

/// One fuel at one moisture: all of the calculation that does not depend on wind or slope.
class FuelBed {
 public:
  FuelBed(const FuelModel& fuel, const ByClass& moisture_pct);

  Spread spread(const Drive& drive) const { return spread(drive, wind_factor(length(drive.midflame_wind_ft_min))); }
  /// The same in two steps, of which the first does not depend on the slope.
  double wind_factor(double midflame_wind_ft_min) const;
  Spread spread(const Drive& drive, double its_wind_factor) const;

  double reaction_btu_ft2_min() const { return reaction_btu_ft2_min_; }
  double residence_min() const { return residence_min_; }
  double fireline_btu_ft_s(double spread_ft_min) const {
    return reaction_btu_ft2_min_ * residence_min_ * spread_ft_min / 60;
  }

 private:
  double reaction_btu_ft2_min_ = 0;
  double residence_min_ = 0;
  double calm_spread_ft_min_ = 0;
  double wind_scale_ = 0;
  double wind_exponent_ = 0;
  double slope_scale_ = 0;
};

/// Byram (1959).
double flame_length_ft(double fireline_btu_ft_s);

/// The wind at midflame height over the wind 20 ft above the vegetation, after Albini and Baughman (1979).
double wind_adjustment(const FuelModel& fuel, double canopy_cover, double canopy_height_ft);

}  // namespace tickgrid::models::fire
