// How long ago each cell at the rim of an exported perimeter caught fire. That tells a run which is lit from it how far
// the front had got towards the cells beyond (journal/bug-restarts-freeze-a-slow-fire.md).
#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "tickgrid/geometry.hpp"
#include "wildfire/options.hpp"

namespace tickgrid::models::fire {

class RimAges {
 public:
  /// In cells along each axis: how far from a cell of the rim its fire is taken up.
  static constexpr int kReach = 4;

  struct Aged {
    Point cell;
    double age_ms = 0;
    bool is_the_fires = false;  ///< the whole fire's age, as the cell's own is lost
  };

  void add(Milliseconds lit_ms, Aged aged) {
    by_tile_[{lit_ms, aged.cell.x / kTileSide, aged.cell.y / kTileSide}].push_back(aged);
  }

  /// Visits those that are lit at that time in a tile and the eight around it.
  void for_each_around(Point origin, Milliseconds lit_ms, auto&& visit) const {
    for (std::uint32_t n = 0; n < 9; ++n) {
      const auto tile = by_tile_.find({lit_ms, origin.x / kTileSide + n % 3 - 1, origin.y / kTileSide + n / 3 - 1});
      if (tile == by_tile_.end()) continue;
      for (const Aged& aged : tile->second) visit(aged);
    }
  }

 private:
  std::map<std::tuple<Milliseconds, std::uint32_t, std::uint32_t>, std::vector<Aged>> by_tile_;
};

}  // namespace tickgrid::models::fire
