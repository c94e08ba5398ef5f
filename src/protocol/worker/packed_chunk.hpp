#pragma once

#include "grid/step/snapshot.hpp"
#include "protocol/chunks.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid::protocol {

/// A chunk of a checkpoint as it is stored, with what its manifest says of it.
struct PackedChunk {
  /// It has no stores yet, and of its name only the part.
  CheckpointChunk listing;
  Bytes bytes;
  u64 digest = 0;
  grid::Ledger pending;
};

PackedChunk pack_chunk(grid::Snapshot& snapshot, u32 part, const MemoryBudget& budget,
                       grid::Snapshot::Form form = grid::Snapshot::Form::as_held);

}  // namespace tickgrid::protocol
