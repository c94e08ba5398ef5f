// Fire in the crowns of trees, as FlamMap has it by Finney's (1998) method: Van Wagner's (1977, 1993) thresholds, and
// Rothermel's (1991) rate of spread.
#pragma once

#include "wildfire/ground.hpp"
#include "wildfire/rothermel.hpp"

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

/// The crowns over one surface fuel.
class Crowns {
 public:
  /// A fire that is wholly in the crowns runs kSpeedUp times as fast as one in kFuel does, in kWindShare of the wind at
  /// 20 ft.
  static constexpr std::uint8_t kFuel = 10;
  static constexpr double kSpeedUp = 3.34;
  static constexpr double kWindShare = 0.4;

  /// The ground must have crowns. `heat_kj_m2` is what the surface fire's front gives off.
  Crowns(Ground ground, double foliar_moisture_pct, double heat_kj_m2);

  bool catch_from(double surface_m_s) const { return surface_m_s >= catching_m_s_; }
  /// The fire of crowns that have caught. It is the surface's unless they can carry it.
  Spread spread(const Spread& surface, const Spread& in_crown_fuel) const;
  /// For a front that they catch from. `surface_m_s` is the speed of the head of the surface fire alone.
  Flames flames(double front_m_s, double surface_m_s) const;

 private:
  double share_burnt(double surface_m_s) const;

  double heat_kj_m2_;
  double load_kg_m2_;
  /// The speeds at which a surface fire lights them, and at which they carry a fire by themselves.
  double catching_m_s_;
  double active_m_s_;
};

}  // namespace tickgrid::models::fire
