// A made-up landscape of ridges, valleys and lakes, which needs no files. Any part can be made without the rest.
#pragma once

#include "wildfire/ground.hpp"

namespace tickgrid::models::fire {

class Valleys {
 public:
  static constexpr double kPlot_m = 30;

  explicit Valleys(std::uint32_t seed) : seed_(seed) {}

  Ground ground(std::int64_t column, std::int64_t row) const;
  /// See Landscape::fastest().
  static std::vector<Ground> fastest();
  double elevation_m(std::int64_t column, std::int64_t row) const;

 private:
  /// Smooth, from about -1 to 1, with features about one unit apart. Each `layer` is a different pattern.
  double noise(double x, double y, int layer) const;

  std::uint32_t seed_;
};

}  // namespace tickgrid::models::fire
