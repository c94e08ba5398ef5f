#pragma once

#include "partition/load_map.hpp"

namespace tickgrid {

/// A patch that is growing fast will soon be full, and the growth will go on in the empty land beside it, which may
/// lie far away along the curve. Returns what to add to `map` to put the trends of the next `ticks` there.
LoadMap spill_of(const LoadMap& map, double ticks, double least_growth);

}  // namespace tickgrid
