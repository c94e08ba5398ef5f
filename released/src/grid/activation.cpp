#include "grid/activation.hpp"

namespace tickgrid::grid {

std::vector<TileKey> activating_tiles(Kernel& kernel, Tick tick, std::span<const Range> ranges, u64 most) {
  std::vector<TileKey> keys;
  descend([&](Range node) {
    if (keys.size() > most || !overlaps(ranges, node) || !kernel.ignites(square_of(node), tick)) return false;
    if (node.width() == 1) keys.push_back(node.from);
    return true;
  });
  return keys;
}

}  // namespace tickgrid::grid
