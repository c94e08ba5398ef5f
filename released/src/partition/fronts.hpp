// Predicts where a growing grid will have its new tiles, and where its tiles will become costly.
#pragma once

#include "partition/load_map.hpp"

namespace tickgrid::partition {

/// Growth is measured in the patches at a front, but those are soon full. It then goes on in the nearest empty part of
/// the map, which may be far away along the curve and may have another owner. Returns the trends to add to `map` that
/// put the growth of the next `ticks` there. Patches that grow by less than `least_growth` of their size are left
/// alone. `margin` is Tuning::front_margin.
LoadMap advance_fronts(const LoadMap& map, double ticks, double least_growth, double margin = 0);

/// The neighbours of a surge (surges.hpp) are likely to be next, and a
/// worker may have hundreds of those while they are cheap. Returns the trends to add to `map` that put the surges' rise
/// over the next `ticks` around them, so that this land is shared out beforehand. `surges` are ascending.
LoadMap advance_surges(const LoadMap& map, std::span<const GrowingPatch> surges, double ticks);

}  // namespace tickgrid::partition
