#include "protocol/worker/packed_chunk.hpp"

#include "base/hash.hpp"
#include "grid/sparse.hpp"
#include "protocol/worker/measured_load.hpp"

namespace tickgrid::protocol {

PackedChunk pack_chunk(grid::Snapshot& snapshot, u32 part, const MemoryBudget& budget) {
  constexpr std::size_t kPiecesPerChunk = 4;
  grid::Snapshot::Chunk chunk = snapshot.pack(part);
  chunk.batches = grid::make_sparse(chunk.batches);
  const std::span range(&chunk.range, 1);
  return {part, chunk, hash_bytes(chunk.batches.span()),
          summarise(load_of(snapshot.view(), budget, range, &snapshot.messages()), range, kPiecesPerChunk)};
}

}  // namespace tickgrid::protocol
