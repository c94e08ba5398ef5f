// The cells within half a tile of a tile. The tile works out their fire too, from copies, as far as it can reach the
// tile within the tick. No fire from further away can (speed_limit.hpp).
//
// The copies last for one tick. Each path goes to the three other tiles whose halos hold its cell, and near a fire each
// tile reports which of its cells are unburnt. Land that has made no report counts as unburnt. A sleeping scar is woken
// in time to report, except in a fire's first two ticks, which Front::steps_of_ember() allows for.
#pragma once

#include <array>

#include "wildfire/state.hpp"

namespace tickgrid::models::fire {

class Halo {
 public:
  static constexpr std::uint32_t kWidth = kTileSide / 2;

  /// Where a copy is sent, to tell of a cell.
  struct Address {
    Point to;
    Beyond beyond;
  };
  static std::array<Address, 3> addresses_of(Point cell) {
    const std::uint32_t x = across_nearest_border(cell.x);
    const std::uint32_t y = across_nearest_border(cell.y);
    return {{{{x, cell.y}, Beyond::x}, {{cell.x, y}, Beyond::y}, {{x, y}, Beyond::both}}};
  }
  static Point cell_of(Address address) {
    const auto [to, beyond] = address;
    return {beyond == Beyond::x || beyond == Beyond::both ? across_farthest_border(to.x) : to.x,
            beyond == Beyond::y || beyond == Beyond::both ? across_farthest_border(to.y) : to.y};
  }

  explicit Halo(Point origin) : corner_{origin.x - kWidth, origin.y - kWidth} {
    for (auto& row : unburnt_) row.fill(UINT32_MAX);
  }

  void receive(Point first_cell, Report report) {
    const Point at = within(first_cell);
    for (std::uint32_t r = 0; r < report.rows; ++r) unburnt_.at(at.y + r).at(at.x / kWidth) = report.unburnt;
  }

  /// The cell must not be the tile's own. False if it is beyond the halo.
  bool is_unburnt(Point cell) const {
    const Point at = within(cell);
    return at.x < kSide && at.y < kSide && (unburnt_[at.y][at.x / kWidth] >> at.x % kWidth & 1) != 0;
  }
  void burn(Point cell) {
    const Point at = within(cell);
    unburnt_[at.y][at.x / kWidth] &= ~(1U << at.x % kWidth);
  }

 private:
  static constexpr std::uint32_t kSide = kTileSide + 2 * kWidth;

  static std::uint32_t across_nearest_border(std::uint32_t at) {
    return at % kTileSide < kWidth ? at - kTileSide : at + kTileSide;
  }
  static std::uint32_t across_farthest_border(std::uint32_t at) {
    return at % kTileSide < kWidth ? at + kTileSide : at - kTileSide;
  }
  Point within(Point cell) const { return {cell.x - corner_.x, cell.y - corner_.y}; }

  Point corner_;
  std::array<std::array<std::uint32_t, kSide / kWidth>, kSide> unburnt_;
};

}  // namespace tickgrid::models::fire
