// The fuel of the hotspot model: rings that grow and drift as a scenario says. docs/reference/hotspot-model.md is the
// specification.
#pragma once

#include <array>
#include <vector>

#include "tickgrid/input_index.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::models {

/// A spot as it stands in one tick. It covers the positions with hole <= distance < radius.
struct Ring {
  std::int64_t x = 0;
  std::int64_t y = 0;
  std::int64_t radius = 0;
  std::int64_t hole = 0;
  int rounds = 0;
  bool ignites = false;

  /// False only if it covers no cell of the square.
  bool touches(Square square) const;
  bool covers_all(Square square) const;
  Bounds bounds() const { return {x - radius, y - radius, x + radius, y + radius}; }
  Mask cells_in(Square tile) const;
  /// About how many tiles it touches.
  std::uint64_t tiles() const;
};

class Spots {
 public:
  explicit Spots(std::int64_t ember_reach) : ember_reach_(ember_reach) {}

  /// `offset` is added to the tick of each of its keys.
  IgnitionSite add(const Settings& spot, Tick offset);

  /// The rings that may touch the square, costliest first. The list lasts until the next call.
  const std::vector<Ring>& near(Square square, Tick tick);
  bool ignite(Square square, Tick tick) const;

 private:
  struct Key {
    Tick tick;
    std::array<std::int64_t, 4> shape;  // x, y, radius, hole
  };
  struct Spot {
    int rounds;
    std::vector<Key> keys;

    Ring at(Tick tick) const;
    /// All that it ever covers.
    Extent extent() const;
    /// Where it ignites, and how large it ever grows.
    IgnitionSite site() const;
  };

  Key read_key(const Settings& key, Tick offset) const;

  std::int64_t ember_reach_;
  InputIndex<Spot> spots_;
  InputIndex<Ring> ignitions_;  ///< each spot as it stands in its first tick

  // Tiles are stepped tick by tick and district by district, so the last answer is kept.
  Tick rings_tick_ = -1;
  Square district_;
  std::vector<Ring> rings_;
};

}  // namespace tickgrid::models
