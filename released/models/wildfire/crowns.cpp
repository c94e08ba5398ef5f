#include "wildfire/crowns.hpp"

#include <algorithm>

namespace tickgrid::models::fire {
namespace {

constexpr double kKwMInOneBtuFtS = 3.461469;
constexpr double kHeatOfFoliage_kj_kg = 18'000;
/// The least flow of fuel that keeps a fire in the crowns.
constexpr double kActiveFlow_kg_m2_s = 0.05;
/// At this share of the way from the speed that lights the crowns to an active fire's, so much of them burns. FlamMap
/// lets them carry the fire from there on, though it still calls that passive.
constexpr double kMostly = 0.9;

}  // namespace

double Flames::length_m() const {
  const double btu_ft_s = intensity_kw_m / kKwMInOneBtuFtS;
  return (type > FireType::surface ? 0.2 * maths::pow(btu_ft_s, 2.0 / 3) : flame_length_ft(btu_ft_s)) * kFoot_m;
}

Crowns::Crowns(Ground ground, double foliar_moisture_pct, double heat_kj_m2) : heat_kj_m2_(heat_kj_m2) {
  const double base_m = std::max(ground.canopy_base_dm / 10.0, 0.01);
  const double density_kg_m3 = ground.canopy_density_kg_100m3 / 100.0;
  const double dose = 0.01 * base_m * (460 + 25.9 * foliar_moisture_pct);
  load_kg_m2_ = density_kg_m3 * (ground.canopy_height_m > base_m ? ground.canopy_height_m - base_m : 1);
  catching_m_s_ = heat_kj_m2 > 0 ? dose * std::sqrt(dose) / heat_kj_m2 : HUGE_VAL;
  active_m_s_ = kActiveFlow_kg_m2_s / density_kg_m3;
}

double Crowns::share_burnt(double surface_m_s) const {
  if (active_m_s_ <= catching_m_s_) return 1;
  return 1 - maths::pow(1 - kMostly, (surface_m_s - catching_m_s_) / (kMostly * (active_m_s_ - catching_m_s_)));
}

Spread Crowns::spread(const Spread& surface, const Spread& in_crown_fuel) const {
  Spread both = in_crown_fuel;
  const double gain_ft_min = kSpeedUp * in_crown_fuel.head_ft_min - surface.head_ft_min;
  both.head_ft_min = surface.head_ft_min + share_burnt(surface.head_m_s()) * gain_ft_min;
  const double carried_m_s = catching_m_s_ + kMostly * (active_m_s_ - catching_m_s_);
  return gain_ft_min > 0 && both.head_m_s() >= carried_m_s ? both : surface;
}

Flames Crowns::flames(double front_m_s, double surface_m_s) const {
  const double burnt_kg_m2 = share_burnt(std::min(front_m_s, surface_m_s)) * load_kg_m2_;
  return {front_m_s, (heat_kj_m2_ + burnt_kg_m2 * kHeatOfFoliage_kj_kg) * front_m_s,
          front_m_s >= active_m_s_ ? FireType::active_crown : FireType::passive_crown};
}

}  // namespace tickgrid::models::fire
