// The smoke in a checkpoint of storage versions 9 to 11, whose nodes lay further apart the longer the tick. The first
// tick after such a checkpoint shows that smoke from its own nodes, and lays it on today's.
#pragma once

#include "wildfire/smoke/air_grid.hpp"

namespace tickgrid::models::fire {

/// What one tile at a time holds of that smoke.
class FormerAir {
 public:
  FormerAir(const Options& options, const Georeference& grid);

  /// If not, a keeper's array and the messages about it mean what they do today.
  bool differs() const { return differs_; }
  /// How many cells a parcel may lie outside its tile.
  double farthest_aside() const { return differs_ ? (grid_.nodes_in_district() / 2 + 1) * grid_.spacing() : 0; }
  AirGrid& grid() { return grid_; }

  void begin() { parcels_.clear(); }
  /// A keeper's array, and an addition to one place in it. The grid must be turned to the tick.
  void take(Point keeper, std::span<const std::uint64_t> kept_ug);
  void take(Point keeper, std::int64_t row, std::int64_t column, std::uint64_t mass_ug);
  void take(Puff puff);
  /// Each is where it lay when the tick began.
  std::span<const Parcel> parcels() const { return parcels_; }

 private:
  /// The node counts from the tile's first.
  void add(std::int64_t column, std::int64_t row, std::uint64_t mass_ug);

  AirGrid grid_;
  bool differs_;
  std::vector<Parcel> parcels_;
};

}  // namespace tickgrid::models::fire
