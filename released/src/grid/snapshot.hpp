#pragma once

#include <deque>

#include "grid/shard.hpp"

namespace tickgrid::grid {

/// The state of some ranges at one tick boundary, to be cut into chunks while the shard goes on. It is copy-on-write:
/// each tile is copied straight to its place in its chunk, either when that chunk is packed or just before the tile
/// changes, whichever comes first. Any number of threads may use it at once.
class Snapshot {
 public:
  /// All the tiles in a range, and all the messages on their way there.
  struct Chunk {
    Range range;
    Bytes batches;
    u64 digest = 0;
    Ledger pending;
  };

  /// Use Shard::snapshot(). A chunk has at most `chunk_bytes`, unless one block's messages take up half of that.
  /// If they take up more than all of it, they are shared out by tile.
  Snapshot(std::shared_ptr<const Shard> shard, Ranges ranges, u64 chunk_bytes);

  /// The chunks' ranges add up to those of the snapshot.
  std::size_t chunk_count();
  /// May be called once for each chunk.
  Chunk pack(std::size_t chunk);
  const ShardView& view() const { return view_; }
  const MessageIndex& messages();

  /// Must be called before a tile is changed, moved or dropped.
  void preserve(TileKey key);
  /// Whether preserve() still has anything to do.
  bool refers_to_tiles();
  /// Says that no more chunks will be packed, so that no more tiles are copied.
  void discard() { discarded_ = true; }

 private:
  struct Slot {
    TileKey key = 0;
    const TileRecord* source = nullptr;  ///< null once it is copied; guarded by its chunk's mutex
    u32 chunk = 0;
    u32 stored_bytes = 0;
    u64 offset = 0;
  };
  struct ChunkSpace {
    ChunkSpace(Range keys, std::size_t first, u64 messages) : range(keys), first_slot(first), message_bytes(messages) {}

    Range range;
    std::size_t first_slot = 0;
    u64 tile_bytes = 0;
    u64 message_bytes = 0;  ///< for every block that the range touches
    std::mutex mutex;
    Buffer buffer;
  };

  void lay_out();
  void lay_out(Range range);
  void lay_out_crowded(Range part);
  void add_slot(TileKey key, const Tiles::Block& tiles, ChunkSpace& space);
  ChunkSpace& room_for(TileKey key, u64 bytes, u64 block_message_bytes);
  /// The caller holds the chunk's mutex.
  void copy(Slot& slot, ChunkSpace& space);

  const std::shared_ptr<const Shard> shard_;
  const ShardView view_;
  const Ranges ranges_;
  const u64 chunk_bytes_;
  std::atomic<bool> discarded_ = false;
  std::atomic<std::size_t> uncopied_ = 0;

  // The first user lays these out, so that the thread that takes the snapshot need not.
  std::mutex laying_out_;
  std::atomic<bool> laid_out_ = false;
  std::optional<MessageIndex> messages_;
  std::vector<Slot> slots_;  ///< by key
  std::deque<ChunkSpace> chunks_;
};

/// One range of a shard, copied at once.
Snapshot::Chunk copy_range(Shard& shard, Range range = kAllKeys);
/// A new shard for one thread, with what a chunk holds for the range.
std::shared_ptr<Shard> load_range(const Schema& schema, const Bytes& chunk, Range range = kAllKeys);

}  // namespace tickgrid::grid
