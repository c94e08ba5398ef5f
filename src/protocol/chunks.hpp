// Everything in a store is a chunk: immutable, checksummed bytes with a name.
#pragma once

#include <vector>

#include "grid/step/tick_summary.hpp"
#include "partition/forecast/load.hpp"
#include "protocol/ids.hpp"

namespace tickgrid::protocol {

/// A chunk should have kCopies copies, on different machines. It is durable once kQuorum of them are synced.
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
  u32 part = 0;  ///< numbers the chunks that this worker writes for this entry

  friend auto operator<=>(const ChunkName&, const ChunkName&) = default;
};

struct ChunkRef {
  ChunkName name;
  u64 size = 0;
  u64 hash = 0;
  /// The stores that should hold it, up to kCopies. At least kQuorum had synced it when it was written to the log.
  std::vector<StoreId> stores;
};

struct StoreLocation {
  StoreId id{};
  Address address;
  std::string machine;
  /// Otherwise its machine may vanish at any time, together with all others of that kind.
  bool is_lasting = true;
  std::string zone;

  friend bool operator==(const StoreLocation&, const StoreLocation&) = default;
};

using Copyset = std::vector<StoreLocation>;

/// All the tiles in a range of keys, and all the messages on their way there.
struct CheckpointChunk {
  ChunkRef ref;
  Range range;
  std::vector<RangeLoad> load;
  /// How much larger it is once it is decompressed.
  u64 bytes_spared = 0;
};

/// A saved tick. Its chunks' ranges cover the keys exactly once.
struct Manifest {
  LogIndex order{};
  Tick tick = kNoTick;
  grid::TickSummary summary;
  std::vector<CheckpointChunk> chunks;
  Epoch epoch{};  ///< in which the tick ran
  /// Nobody has asked for it to be kept, so it goes when it is old. Only set among the kept ones.
  bool is_kept_briefly = false;
  /// In a run with two replicas, some tick up to this one has been computed only once.
  bool is_unchecked = false;

  /// Of one copy.
  u64 bytes() const {
    u64 sum = 0;
    for (const CheckpointChunk& chunk : chunks) sum += chunk.ref.size;
    return sum;
  }
  u64 decompressed_bytes() const {
    u64 sum = bytes();
    for (const CheckpointChunk& chunk : chunks) sum += chunk.bytes_spared;
    return sum;
  }
};

}  // namespace tickgrid::protocol
