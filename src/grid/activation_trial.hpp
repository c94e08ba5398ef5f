#pragma once

#include <memory>
#include <span>

#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

/// The most bytes of messages, with their indexes, that these tiles would send in any tick from `first` to `last`, if
/// they began alone on an empty grid. They must be in ascending order.
/// This steps the model. Beyond a few hundred tiles it steps a sample of them, so its cost is bounded.
u64 estimate_sent_bytes(const Kernel& model, Tick first, Tick last, std::span<const TileKey> tiles);
/// The share of the tiles that would have any active cell after such a first tick. A model may say that a tile ignites
/// when it does not.
double estimate_lit_share(const Kernel& model, Tick tick, std::span<const TileKey> tiles);

}  // namespace tickgrid::grid
