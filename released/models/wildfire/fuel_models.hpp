// The 13 fuel models of Anderson (1982) and the 40 of Scott and Burgan (2005), in their own units.
#pragma once

#include <array>
#include <cstdint>

namespace tickgrid::models::fire {

enum FuelClass { kDead1h, kDead10h, kDead100h, kLiveHerb, kLiveWoody };
using ByClass = std::array<double, 5>;

struct FuelModel {
  std::uint8_t code;
  bool dynamic;  ///< its herbs die as they dry
  double depth_ft;
  double extinction_pct;  ///< the moisture at which its dead fuel stops burning
  double heat_btu_lb;
  ByClass load_lb_ft2;
  struct {
    double dead_1h, herb, woody;
  } surface_per_ft;  ///< the ratio of a particle's surface to its volume
};

extern const std::array<const FuelModel*, 256> kFuelModelsByCode;

/// Null for a code that does not burn.
inline const FuelModel* find_fuel_model(std::uint8_t code) { return kFuelModelsByCode[code]; }

}  // namespace tickgrid::models::fire
