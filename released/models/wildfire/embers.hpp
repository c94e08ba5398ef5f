// Spotting, as GridFire and Pyretechnics have it (journal/spotting.md). Embers fly a lognormal distance downwind, with
// ELMFIRE's mean and variance, and a normal one across the wind. After Perryman and others (2013) they may burn out on
// the way, light the fuel with Schroeder's (1969) probability, and take a while to grow into a fire that spreads.
#pragma once

#include <optional>

#include "tickgrid/random.hpp"
#include "wildfire/options.hpp"
#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

/// The embers of one cell.
class Shower {
 public:
  /// The wind must blow, and there must be flames.
  Shower(const Options& options, double intensity_kw_m, double flame_m, const Conditions& weather);

  /// Where one of them starts a fire, in metres from the cell, unless it goes out.
  std::optional<Vector> throw_one(Random& random) const;
  /// How long after the cell caught such a fire begins to spread.
  double delay_s() const { return delay_s_; }

 private:
  Options::Embers options_;
  Vector downwind_;
  /// Of the logarithm of the distance downwind.
  double mean_ = 0;
  double deviation_ = 0;
  double chance_;
  double delay_s_;
};

}  // namespace tickgrid::models::fire
