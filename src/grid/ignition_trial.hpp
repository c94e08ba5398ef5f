#pragma once

#include <memory>
#include <span>

#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// The bytes of messages that these tiles, in ascending order, would send in `tick` if it began with an empty grid.
/// This steps the model. Beyond a few hundred tiles it steps a sample of them, so its cost is bounded.
u64 estimate_sent_bytes(const Kernel& model, Tick tick, std::span<const TileKey> tiles);
/// The share of the tiles that would then have any active cell. A model may say that a tile ignites when it does not.
double estimate_lit_share(const Kernel& model, Tick tick, std::span<const TileKey> tiles);

}  // namespace tickgrid
