// Everything in a store is a chunk: immutable, checksummed bytes with a name.
#pragma once

#include <vector>

#include "grid/tally.hpp"
#include "partition/load.hpp"
#include "protocol/ids.hpp"

namespace tickgrid {

/// A chunk is meant to have this many copies, on different machines, and counts once a majority of them is synced.
inline constexpr std::size_t kCopies = 3;
inline constexpr std::size_t kQuorum = 2;
/// Only the messages for a single tile can make a chunk larger than this. A store takes in one such chunk at a time.
inline constexpr u64 kLargeChunkBytes = 256 * MiB;

struct ChunkName {
  enum class Kind : u8 { checkpoint, archive };

  Kind kind = Kind::checkpoint;
  /// The entry that ordered the checkpoint, or the last entry in the archive.
  LogIndex entry{};
  WorkerId worker{};
  u32 part = 0;

  friend auto operator<=>(const ChunkName&, const ChunkName&) = default;
};

struct ChunkRef {
  ChunkName name;
  u64 size = 0;
  u64 hash = 0;
  /// Where it belongs. When it counted, these were up to kCopies stores, of which at least kQuorum had synced it.
  std::vector<StoreId> stores;
};

struct StoreLocation {
  StoreId id{};
  Address address;
  std::string machine;
  /// Otherwise its machine may vanish at any time, together with all others of that kind.
  bool is_lasting = true;

  friend bool operator==(const StoreLocation&, const StoreLocation&) = default;
};

using Copyset = std::vector<StoreLocation>;

/// All the tiles in a range of keys, and all the messages on their way there.
struct CheckpointChunk {
  ChunkRef ref;
  Range range;
  std::vector<RangeLoad> load;
};

/// A saved tick. Its chunks' ranges cover the keys exactly once.
struct Manifest {
  LogIndex order{};
  Tick tick = kNoTick;
  Tally tally;
  std::vector<CheckpointChunk> chunks;
  Epoch epoch{};  ///< in which the tick ran
};

}  // namespace tickgrid
