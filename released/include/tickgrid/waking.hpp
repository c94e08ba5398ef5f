// For a model whose sleeping tiles must sometimes all be stepped, such as after an input that corrects its state.
#pragma once

#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// Such a model derives from this, publicly. So does a kernel that stands for another.
class Waking {
 public:
  virtual ~Waking() = default;

  /// Whether every tile that exists is stepped in that tick. Unlike igniting the whole map, this makes no new tile.
  virtual bool wakes_all(Tick tick) = 0;
};

inline bool wakes_all_tiles(Kernel& kernel, Tick tick) {
  auto* const waking = dynamic_cast<Waking*>(&kernel);
  return waking != nullptr && waking->wakes_all(tick);
}

}  // namespace tickgrid
