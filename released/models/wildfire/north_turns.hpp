// Meridians converge, so on a wide landscape north is not everywhere where it is in the middle.
#pragma once

#include <algorithm>
#include <vector>

#include "tickgrid/settings.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

class NorthTurns {
 public:
  /// The rows of a square mesh over the landscape, in degrees clockwise from the middle's north.
  explicit NorthTurns(const Settings& mesh) : side_(mesh.list().size()) {
    for (const Settings& row : mesh.list()) {
      for (const Settings& turn : row.list()) turns_deg_.push_back(turn.number(-180, 180));
    }
    if (side_ < 2 || turns_deg_.size() != side_ * side_) mesh.refuse("must be a square");
  }

  /// `place` is in shares of the landscape's width and height.
  Vector turned(Vector wind, Vector place) const {
    const Vector at = Vector{std::min(place.x, 1.0), std::min(place.y, 1.0)} * double(side_ - 1);
    const std::size_t x = std::min(std::size_t(at.x), side_ - 2);
    const std::size_t y = std::min(std::size_t(at.y), side_ - 2);
    const auto blend = [](double from, double to, double share) { return from + (to - from) * share; };
    const auto in_row = [&](std::size_t row) {
      return blend(turns_deg_[row * side_ + x], turns_deg_[row * side_ + x + 1], at.x - double(x));
    };
    const Vector east = heading(90 + blend(in_row(y), in_row(y + 1), at.y - double(y)));
    return east * wind.x + Vector{-east.y, east.x} * wind.y;
  }

 private:
  std::size_t side_;
  std::vector<double> turns_deg_;
};

}  // namespace tickgrid::models::fire
