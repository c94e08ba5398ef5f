#pragma once

#include "grid/step/shard.hpp"

namespace tickgrid::grid {

/// The state of some ranges at one tick boundary, to be cut into chunks while the shard goes on. It pins the shard's
/// tiles for as long as it lasts. Any number of threads may use it at once.
class Snapshot {
 public:
  /// All the tiles in a range, and all the messages on their way there.
  struct Chunk {
    Range range;
    Bytes batches;
    u64 digest = 0;
    Ledger pending;
  };

  /// The canonical form has the same bytes in every shard that holds the same state, at the price of a sort.
  enum class Form : u8 { as_held, canonical };

  /// Use Shard::snapshot(). A chunk has at most `chunk_bytes`, unless one block's messages take up half of that.
  /// If they take up more than all of it, they are shared out by tile.
  Snapshot(Shard& shard, Ranges ranges, u64 chunk_bytes);

  /// The chunks' ranges add up to those of the snapshot.
  std::size_t chunk_count();
  Chunk pack(std::size_t chunk, Form form = Form::as_held);
  const ShardView& view() const { return view_; }
  const MessageIndex& messages();

 private:
  struct Slot {
    const TileRecord* source = nullptr;
    u32 stored_bytes = 0;
    u64 offset = 0;
  };
  struct ChunkSpace {
    ChunkSpace(Range keys, std::size_t first, u64 messages) : range(keys), first_slot(first), message_bytes(messages) {}

    Range range;
    std::size_t first_slot = 0;
    u64 tile_bytes = 0;
    u64 message_bytes = 0;  ///< for every block that the range touches
  };

  void lay_out();
  void lay_out(Range range);
  void lay_out_crowded(Range part);
  void add_slot(TileKey key, const Tiles::Block& tiles, ChunkSpace& space);
  ChunkSpace& room_for(TileKey key, u64 bytes, u64 block_message_bytes);

  const std::shared_ptr<const Shard> shard_;
  const ShardView view_;
  const Ranges ranges_;
  const u64 chunk_bytes_;

  // The first user lays these out, so that the thread that takes the snapshot need not.
  std::mutex laying_out_;
  std::atomic<bool> laid_out_ = false;
  std::optional<MessageIndex> messages_;
  std::vector<Slot> slots_;  ///< by key
  std::vector<ChunkSpace> chunks_;
};

/// One range of a shard, copied at once.
Snapshot::Chunk copy_range(Shard& shard, Range range = kAllKeys);
/// A new shard for one thread, with what a chunk holds for the range.
std::shared_ptr<Shard> load_range(const Schema& schema, const Bytes& chunk, Range range = kAllKeys);

}  // namespace tickgrid::grid
