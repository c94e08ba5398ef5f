// Fire in the crowns of trees. They catch at Van Wagner's (1977, 1993) thresholds. The fire then spreads after Cruz,
// Alexander and Wakimoto (2005), or by Finney's (1998) method with Rothermel's (1991) speed, as in FlamMap.
#pragma once

#include "wildfire/land/ground.hpp"
#include "wildfire/physics/rothermel.hpp"

namespace tickgrid::models::fire {

/// FlamMap's codes.
enum class FireType : std::uint8_t { none, surface, passive_crown, active_crown };

/// How a piece of the front burns.
struct Flames {
  double front_m_s = 0;  ///< at right angles to itself, along the slope
  double intensity_kw_m = 0;
  FireType type = FireType::none;

  /// Byram's on the surface, and Thomas's in the crowns.
  double length_m() const;
};

/// All of the weather that Cruz's crown fire depends on.
struct CrownWeather {
  double wind_20ft_m_s = 0;
  double fine_moisture_pct = 0;

  /// The speed of an active fire in crowns of this bulk density.
  double active_fire_m_s(double density_kg_m3) const;
  /// Forestry Canada (1992), equation 79.
  double length_to_width() const;
};

/// The crowns over one surface fuel.
class Crowns {
 public:
  /// By Finney's method, a fire that is wholly in the crowns runs kSpeedUp times as fast as one in kFuel does, in
  /// kWindShare of the wind at 20 ft.
  static constexpr std::uint8_t kFuel = 10;
  static constexpr double kSpeedUp = 3.34;
  static constexpr double kWindShare = 0.4;

  /// The ground must have crowns. `heat_kj_m2` is what the surface fire's front gives off.
  Crowns(Ground ground, double foliar_moisture_pct, double heat_kj_m2);

  bool catch_from(double surface_m_s) const { return surface_m_s >= catching_m_s_; }
  /// The fire of crowns that have caught. It is the surface's unless they can carry it.
  Spread spread_by_finney(const Spread& surface, const Spread& in_crown_fuel) const;
  /// The same, unless the surface's is faster. `in_crown_fuel` gives only the direction.
  Spread spread_by_cruz(const Spread& surface, const Spread& in_crown_fuel, CrownWeather weather) const;
  /// For a front that they catch from. As much of them burns as at `burning_m_s`, if the front is that fast.
  Flames flames(double front_m_s, double burning_m_s) const;

 private:
  double share_burnt(double surface_m_s) const;

  double heat_kj_m2_;
  double density_kg_m3_;
  double load_kg_m2_;
  /// The speeds at which a surface fire lights them, and at which they carry a fire by themselves.
  double catching_m_s_;
  double active_m_s_;
};

}  // namespace tickgrid::models::fire
