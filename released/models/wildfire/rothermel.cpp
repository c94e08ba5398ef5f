#include "wildfire/rothermel.hpp"

#include <algorithm>
#include <span>

namespace tickgrid::models::fire {
namespace {

using maths::exp;
using maths::pow;

constexpr double kParticleDensity_lb_ft3 = 32;
constexpr double kTotalMinerals = 0.0555;
constexpr double kEffectiveMinerals = 0.010;
constexpr double kFeetAMinuteInOneMph = 88;

struct Particles {
  double load = 0;
  double surface = 0;
  double moisture = 0;

  double area() const { return load * surface / kParticleDensity_lb_ft3; }
  int size_class() const {
    constexpr std::array kBounds{1200, 192, 96, 48, 16};
    return int(std::ranges::count_if(kBounds, [&](int bound) { return surface < bound; }));
  }
};

/// The dead fuel or the live, with each kind of particle weighted by its share of the surface.
struct Category {
  double area = 0;
  double load = 0;
  double net_load = 0;
  double surface = 0;
  double moisture = 0;
  double heat_to_ignite = 0;
  double fine_load = 0;
  double fine_water = 0;

  Category(std::span<const Particles> kinds, double fineness) {
    for (const Particles& kind : kinds) area += kind.area();
    if (area == 0) return;
    for (const Particles& kind : kinds) {
      const double share = kind.area() / area;
      double class_share = 0;
      for (const Particles& other : kinds)
        class_share += other.size_class() == kind.size_class() ? other.area() / area : 0;
      const double fine = kind.load * exp(-fineness / kind.surface);
      load += kind.load;
      net_load += class_share * kind.load * (1 - kTotalMinerals);
      surface += share * kind.surface;
      moisture += share * kind.moisture;
      heat_to_ignite += share * (250 + 1116 * kind.moisture) * exp(-138 / kind.surface);
      fine_load += fine;
      fine_water += fine * kind.moisture;
    }
  }

  double damped_load(double extinction) const {
    const double wet = moisture / extinction;
    return wet >= 1 ? 0 : net_load * (1 - 2.59 * wet + 5.11 * wet * wet - 3.52 * wet * wet * wet);
  }
};

std::pair<Category, Category> dead_and_live(const FuelModel& fuel, const ByClass& moisture_pct) {
  const auto of = [&](FuelClass kind, double surface) {
    return Particles{fuel.load_lb_ft2[kind], surface, moisture_pct[kind] / 100};
  };
  Particles herb = of(kLiveHerb, fuel.surface_per_ft.herb);
  const double cured = fuel.dynamic ? std::clamp(1.333 - 1.11 * herb.moisture, 0.0, 1.0) : 0;
  const Particles dead_herb{herb.load * cured, herb.surface, moisture_pct[kDead1h] / 100};
  herb.load -= dead_herb.load;
  const std::array dead{of(kDead1h, fuel.surface_per_ft.dead_1h), of(kDead10h, 109), of(kDead100h, 30), dead_herb};
  const std::array live{herb, of(kLiveWoody, fuel.surface_per_ft.woody)};
  return {{dead, 138}, {live, 500}};
}

double live_extinction(const Category& dead, const Category& live, double dead_extinction) {
  if (live.fine_load == 0) return dead_extinction;
  const double dryness = 1 - dead.fine_water / dead.fine_load / dead_extinction;
  return std::max(dead_extinction, 2.9 * dead.fine_load / live.fine_load * dryness - 0.226);
}

/// Anderson (1983), as Behave has it.
double length_to_width(double effective_wind_ft_min) {
  const double mph = effective_wind_ft_min / kFeetAMinuteInOneMph;
  return mph > 0 ? std::clamp(0.936 * exp(0.1147 * mph) + 0.461 * exp(-0.0692 * mph) - 0.397, 1.0, 8.0) : 1;
}

}  // namespace

FuelBed::FuelBed(const FuelModel& fuel, const ByClass& moisture_pct) {
  const auto [dead, live] = dead_and_live(fuel, moisture_pct);
  const double dead_share = dead.area / (dead.area + live.area);
  const double surface = dead_share * dead.surface + (1 - dead_share) * live.surface;
  const double bulk_density = (dead.load + live.load) / fuel.depth_ft;
  const double packing = bulk_density / kParticleDensity_lb_ft3;
  const double relative_packing = packing / (3.348 * pow(surface, -0.8189));

  const double best_velocity = pow(surface, 1.5) / (495 + 0.0594 * pow(surface, 1.5));
  const double a = 133 * pow(surface, -0.7913);
  const double velocity = best_velocity * pow(relative_packing, a) * exp(a * (1 - relative_packing));
  const double extinction = fuel.extinction_pct / 100;
  const double burning_load = dead.damped_load(extinction) + live.damped_load(live_extinction(dead, live, extinction));
  reaction_btu_ft2_min_ = velocity * burning_load * fuel.heat_btu_lb * 0.174 * pow(kEffectiveMinerals, -0.19);
  residence_min_ = 384 / surface;

  const double flux = exp((0.792 + 0.681 * std::sqrt(surface)) * (packing + 0.1)) / (192 + 0.2595 * surface);
  const double heat_sink = bulk_density * (dead_share * dead.heat_to_ignite + (1 - dead_share) * live.heat_to_ignite);
  calm_spread_ft_min_ = reaction_btu_ft2_min_ * flux / heat_sink;

  wind_scale_ = 7.47 * exp(-0.133 * pow(surface, 0.55)) * pow(relative_packing, -0.715 * exp(-3.59e-4 * surface));
  wind_exponent_ = 0.02526 * pow(surface, 0.54);
  slope_scale_ = 5.275 * pow(packing, -0.3);
}

double FuelBed::wind_factor(double midflame_wind_ft_min) const {
  return wind_scale_ * pow(midflame_wind_ft_min, wind_exponent_);
}

Spread FuelBed::spread(const Drive& drive, double its_wind_factor) const {
  if (calm_spread_ft_min_ == 0) return {};
  const double wind = length(drive.midflame_wind_ft_min);
  Vector push{slope_scale_ * drive.slope * drive.slope, 0};
  if (wind > 0) push = push + drive.midflame_wind_ft_min * (its_wind_factor / wind);

  double factor = length(push);
  const Vector direction = factor > 0 ? push * (1 / factor) : Vector{1, 0};
  double effective_wind = pow(factor / wind_scale_, 1 / wind_exponent_);
  if (drive.wind_limit && effective_wind > 0.9 * reaction_btu_ft2_min_) {
    effective_wind = 0.9 * reaction_btu_ft2_min_;
    factor = wind_factor(effective_wind);
  }
  return {calm_spread_ft_min_ * (1 + factor), direction, length_to_width(effective_wind)};
}

double flame_length_ft(double fireline_btu_ft_s) { return 0.45 * pow(fireline_btu_ft_s, 0.46); }

double wind_adjustment(const FuelModel& fuel, double canopy_cover, double canopy_height_ft) {
  const auto profile = [](double height_ft) { return maths::log((20 + 0.36 * height_ft) / (0.13 * height_ft)); };
  const double crown_fill = canopy_cover / 3;
  if (crown_fill < 0.05 || canopy_height_ft < 6) return 1.83 / profile(fuel.depth_ft);
  return 0.555 / (std::sqrt(crown_fill * canopy_height_ft) * profile(canopy_height_ft));
}

}  // namespace tickgrid::models::fire
