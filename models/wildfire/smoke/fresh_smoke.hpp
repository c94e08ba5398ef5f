// The smoke that one tile adds to the air in a tick. It is gathered on the nodes around it, so that it takes few
// messages.
#pragma once

#include "wildfire/smoke/air_grid.hpp"

namespace tickgrid::models::fire {

/// How a puff has spread along a line of nodes since it was given off.
class Spreading {
 public:
  /// `variance` is in nodes, and at most a tick's.
  explicit Spreading(double variance);

  /// How many nodes on each side of the nearest get some of a puff.
  static int radius_for(double variance) { return 1 + std::max(1, int(std::ceil(3 * std::sqrt(variance) - 0.5))); }
  int radius() const { return radius_; }

  static constexpr int kMostRadius = 8;
  using Shares = std::array<double, 2 * kMostRadius + 1>;
  /// Sets the shares of those nodes, for a puff that lies `past` the nearest.
  void share_out(double past, Shares& shares) const;

 private:
  int radius_;
  /// Of a puff on one node, with two empty nodes more than it reaches on each side.
  std::array<double, 2 * kMostRadius + 3> kernel_ = {};
};

class FreshSmoke {
 public:
  bool is_empty() const { return mass_ug_.empty(); }
  bool has_room_for(Bounds nodes) const {
    return !is_empty() && nodes.west >= room_.west && nodes.north >= room_.north && nodes.east <= room_.east &&
           nodes.south <= room_.south;
  }
  void clear() { mass_ug_.clear(); }
  /// Forgets what it holds, and takes puffs that lie within these nodes.
  void begin(Bounds room);
  /// `at` is in nodes.
  void add(Vector at, double mass_ug, const Spreading& spreading);
  /// All that it holds, rounded down. The patch lasts until the next call, and this is left empty.
  Patch take();

 private:
  std::int64_t width() const { return room_.east - room_.west + 1; }

  Bounds room_;
  Bounds used_;
  std::vector<double> mass_ug_;
  std::vector<std::uint64_t> whole_ug_;
};

}  // namespace tickgrid::models::fire
