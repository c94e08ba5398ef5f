#pragma once

#include "base/bytes.hpp"
#include "grid/keys.hpp"

namespace tickgrid {

/// Takes what a shard sends in a tick to whoever holds those keys in the next, which may be the same shard.
class Carrier {
 public:
  struct Route {
    u32 destination = 0;
    TileKey end = 0;  ///< the keys up to here go the same way
  };

  struct Sack {
    u32 destination = 0;
    Bytes parcels;
    u64 tile_bytes = 0;
  };

  virtual ~Carrier() = default;
  virtual Route route(TileKey key) const = 0;
  virtual void carry(Sack sack) = 0;
};

}  // namespace tickgrid
