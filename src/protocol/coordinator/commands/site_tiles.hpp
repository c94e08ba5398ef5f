#pragma once

#include "partition/forecast/load_map.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::protocol {

/// The tiles at an input's site that activate.
struct SiteTiles {
  std::vector<TileKey> keys;
  /// How many of them would not activate without the input.
  u64 added = 0;
  /// The weight of those, in two parts: what is new, and what the workers hold there already.
  u64 added_weight = 0;
  u64 held_weight = 0;
};

/// The search stops once those that are added weigh more than `most_weight`. If samples show that they weigh several
/// times as much, it is not even begun, and no keys are given.
SiteTiles find_site_tiles(Kernel& with, Kernel& without, const IgnitionSite& site, const partition::LoadMap* held,
                          u64 most_weight);

}  // namespace tickgrid::protocol
