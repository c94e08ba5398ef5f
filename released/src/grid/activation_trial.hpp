#pragma once

#include <memory>
#include <span>

#include "grid/keys.hpp"
#include "tickgrid/kernel.hpp"

namespace tickgrid::grid {

struct TrialLoad {
  u64 sent_bytes = 0;  ///< of messages in a tick, with their indexes
  u64 memo_bytes = 0;  ///< that the tiles hold beyond what whole tiles with no memo would
};

/// The most that these tiles would send and hold in any tick from `first` to `last`, if they began alone on an empty
/// grid. They must be in ascending order.
/// This steps the model. Beyond a few hundred tiles it steps a sample of them, so its cost is bounded.
TrialLoad estimate_load(const Kernel& model, Tick first, Tick last, std::span<const TileKey> tiles);
/// The share of the tiles that would have any active cell after such a first tick. A model may say that a tile ignites
/// when it does not.
double estimate_lit_share(const Kernel& model, Tick tick, std::span<const TileKey> tiles);

}  // namespace tickgrid::grid
