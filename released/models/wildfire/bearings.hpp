// The directions that a path can remember.
#pragma once

#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

inline double degrees_of(std::uint32_t bearing) { return bearing * 360.0 / Path::kBearings; }

inline Vector normal_of(std::uint32_t bearing) { return heading_of<Path::kBearings>(bearing); }

inline std::uint32_t nearest_bearing(double degrees) {
  return std::uint32_t(nearest_to(degrees / 360 * Path::kBearings)) % Path::kBearings;
}

/// Exactly that of bearing_of(direction). A rough arc tangent will do, unless it falls about midway between two.
inline std::uint32_t nearest_bearing(Vector direction) {
  constexpr double kDoubt = 0.01;  // Abramowitz and Stegun's formula 4.4.47 is out by 0.002 bearings at most.
  const double east = std::abs(direction.x);
  const double north = std::abs(direction.y);
  const double z = std::min(east, north) / std::max(east, north);
  const double zz = z * z;
  const double radians = z * (0.999866 + zz * (-0.3302995 + zz * (0.180141 + zz * (-0.085133 + zz * 0.0208351))));
  const double rough = radians * (Path::kBearings / 2.0 / std::numbers::pi) + 0.5;
  if (!(z <= 1) || int(rough - kDoubt) != int(rough + kDoubt)) return nearest_bearing(bearing_of(direction));
  auto bearing = std::uint32_t(rough);
  if (east > north) bearing = Path::kBearings / 4 - bearing;
  if (direction.y > 0) bearing = Path::kBearings / 2 - bearing;
  return (direction.x < 0 ? Path::kBearings - bearing : bearing) % Path::kBearings;
}

}  // namespace tickgrid::models::fire
