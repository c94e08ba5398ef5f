// Predicts where a growing grid will have its new tiles.
#pragma once

#include "partition/load_map.hpp"

namespace tickgrid::partition {

/// Growth is measured in the patches at a front, but those are soon full. It then goes on in the nearest empty part of
/// the map, which may be far away along the curve and may have another owner. Returns the trends to add to `map` that
/// put the growth of the next `ticks` there. Patches that grow by less than `least_growth` of their size are left
/// alone.
LoadMap advance_fronts(const LoadMap& map, double ticks, double least_growth);

}  // namespace tickgrid::partition
