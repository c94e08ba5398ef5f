#pragma once

#include "grid/snapshot.hpp"
#include "partition/load.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid::protocol {

inline constexpr u64 kUsualChunkBytes = 4 * MiB;

/// A chunk of a checkpoint as it is stored, with what its manifest says of it.
struct PackedChunk {
  u32 part = 0;
  grid::Snapshot::Chunk contents;
  u64 hash = 0;
  std::vector<RangeLoad> load;
};

PackedChunk pack_chunk(grid::Snapshot& snapshot, u32 part, const MemoryBudget& budget);

}  // namespace tickgrid::protocol
