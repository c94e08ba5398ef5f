// A made-up landscape of ridges, valleys and lakes, which needs no files. Any part can be made without the rest.
#pragma once

#include "wildfire/geometry/vector.hpp"
#include "wildfire/land/ground.hpp"

namespace tickgrid::models::fire {

/// It is quickest for plots that are asked for side by side. Each thread needs its own copy.
class Valleys {
 public:
  static constexpr double kPlot_m = 30;

  explicit Valleys(std::uint32_t seed) : seed_(seed) {}

  Ground ground(std::int64_t column, std::int64_t row);
  /// See Landscape::fastest().
  static std::vector<Ground> fastest();
  double elevation_m(std::int64_t column, std::int64_t row);

 private:
  static constexpr int kOctaves = 6;
  enum Pattern { kBendX = kOctaves, kBendY, kBasins, kStands, kPatches, kLayers };

  /// A unit square of one layer, with the gradients at its corners, row by row.
  struct Square {
    Vector north_west{HUGE_VAL, HUGE_VAL};
    std::array<Vector, 4> gradients = {};
  };

  /// Smooth, from about -1 to 1, with features about one unit apart. Each `layer` is a different pattern.
  double noise(double x, double y, int layer);
  Square square_at(double x, double y, int layer) const;

  std::uint32_t seed_;
  std::array<Square, kLayers> last_squares_;
};

}  // namespace tickgrid::models::fire
