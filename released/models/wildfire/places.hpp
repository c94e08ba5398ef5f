// Named places. The history of each is in its tile's memo, so it is moved, saved and rolled back with the fire itself.
#pragma once

#include <map>

#include "tickgrid/extras.hpp"
#include "wildfire/haze.hpp"

namespace tickgrid::models::fire {

/// A tile's diary is empty until anything reaches one of its places. Then it has an entry for each of them as it is
/// now, and after those an entry for each change of their smoke.
struct DiaryEntry {
  std::uint32_t when = 0;  ///< the bits of its arrival_s, or the tick of the change
  std::uint16_t place = 0;
  std::uint16_t pm25 = 0;

  friend bool operator==(const DiaryEntry&, const DiaryEntry&) = default;
};

/// A diary in three pieces, so that a step need not copy the long one: the places as they are now, the earlier changes,
/// and this tick's.
using DiaryPieces = std::array<std::span<const DiaryEntry>, 3>;

class Places {
 public:
  /// `imported` are those of the scenario's file, in units of `cells_per_plot` cells.
  Places(const Setup& setup, const std::optional<Settings>& imported, double cells_per_plot, const Georeference& grid);

  std::span<const NamedPlace> all() const { return lists_->all; }
  /// A tile's diary after a step. It lasts until the next call.
  DiaryPieces note(std::span<const DiaryEntry> diary, Point origin, Tick tick, const Plane<float>& arrival_s,
                   const Haze& haze);
  static PlaceHistory history(std::size_t place, std::span<const DiaryEntry> diary, Tick tick);

 private:
  struct Lists {
    std::vector<NamedPlace> all;
    std::map<std::uint64_t, std::vector<std::uint16_t>> by_tile;
  };

  std::shared_ptr<const Lists> lists_;
  std::vector<DiaryEntry> latest_;
  std::vector<DiaryEntry> changes_;
};

}  // namespace tickgrid::models::fire
