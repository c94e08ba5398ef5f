#pragma once

#include "grid/messages/batch.hpp"

namespace tickgrid::grid {

/// The shard that owns a key in the next tick.
struct Route {
  u32 destination = 0;
  TileKey end = 0;  ///< the following keys, up to this one, have the same destination
};

/// Batches for one destination: either all messages or all tiles.
struct SendBuffer {
  u32 destination = 0;
  Bytes batches;
  u64 tile_bytes = 0;  ///< the memory that the tiles in it take when they are held
  MessageSizes sizes;  ///< of its messages, once the step has emitted it
  u64 held_bytes = 0;  ///< the memory that it takes in a SendArena, if it is in one

  WeighedBatches weighed() const { return {batches, sizes.weight}; }
};

/// Takes what is sent in a tick to the shard that owns its keys in the next tick, which may be the sender.
class Router {
 public:
  virtual ~Router() = default;
  virtual Route route(TileKey key) const = 0;
  virtual void send(SendBuffer buffer) = 0;
};

}  // namespace tickgrid::grid
