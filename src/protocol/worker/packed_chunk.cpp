#include "protocol/worker/packed_chunk.hpp"

#include "base/hash.hpp"
#include "grid/messages/compressed.hpp"
#include "protocol/worker/measured_load.hpp"

namespace tickgrid::protocol {

PackedChunk pack_chunk(grid::Snapshot& snapshot, u32 part, const MemoryBudget& budget, grid::Snapshot::Form form) {
  constexpr std::size_t kPiecesPerChunk = 4;
  const grid::Snapshot::Chunk chunk = snapshot.pack(part, form);
  const Bytes bytes = grid::compress(chunk.batches);
  const std::span range(&chunk.range, 1);
  const std::vector<RangeLoad> load = load_of(snapshot.view(), budget, range, &snapshot.messages());
  return {.listing = {.ref = {.name = {.part = part}, .size = bytes.size(), .hash = hash_bytes(bytes.span())},
                      .range = chunk.range,
                      .load = summarise(load, range, kPiecesPerChunk),
                      .bytes_spared = chunk.batches.size() - bytes.size()},
          .bytes = bytes,
          .digest = chunk.digest,
          .pending = chunk.pending};
}

}  // namespace tickgrid::protocol
