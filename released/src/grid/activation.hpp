#pragma once

#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// The tiles within `ranges`, in key order, where the model may activate cells in a tick. The search stops once it has
/// found more than `most`.
std::vector<TileKey> activating_tiles(Kernel& kernel, Tick tick, std::span<const Range> ranges, u64 most = UINT64_MAX);

}  // namespace tickgrid::grid
