// Part of the grid, between two ticks.
//
// A shard is its tiles and its inbox, and nothing else: every message, even one to the tile next door, waits in the
// inbox for the next tick. So moving or saving a range is only a matter of keys. shard_stepper.hpp takes it through a
// tick.
#pragma once

#include "base/job.hpp"
#include "grid/messages/inbox.hpp"

namespace tickgrid::grid {

class Snapshot;

/// A copy of a shard's index and of its inbox. The copy does not change when the shard is stepped, but the tiles that
/// it points to do, unless it is a snapshot's.
struct ShardView {
  std::shared_ptr<const Tiles::Index> index;
  TileSizes tile_sizes;
  Inbox inbox;
  const Tiles::Index& blocks = *index;

  u64 held_bytes(TileKey key, const Tiles::Block& block) const {
    return tile_sizes.held(block.stored_bytes[key % kBlockTiles]);
  }
};

/// Jobs share the ownership of a shard. Only one job at a time may change it, and nobody may read it meanwhile, except
/// through a view, a version or a snapshot.
class Shard : public std::enable_shared_from_this<Shard> {
 public:
  /// `threads` is the size of the pool that runs its jobs.
  static std::shared_ptr<Shard> create(const Schema& schema, u32 threads);

  /// Takes in messages for the next tick, in constant time.
  void accept_messages(WeighedBatches messages) { inbox_.unparsed.push_back(std::move(messages)); }
  /// A job that takes in tiles from other shards.
  Job adopt_tiles(std::vector<Bytes> buffers);
  /// A job that takes in what a checkpoint's chunks hold for these ranges.
  Job load(std::vector<Bytes> chunks, Ranges ranges);

  ShardView view() const;
  /// Keeps the tiles as they are now, without copying any yet. Steps copy those that they change meanwhile.
  std::shared_ptr<const Tiles::Version> pin() { return tiles_.pin(shared_from_this()); }
  /// Frees the memory of released versions, which would otherwise wait for the next step to use it.
  void free_versions();
  /// Pins the tiles, and the messages that wait for them.
  std::shared_ptr<Snapshot> snapshot(Ranges ranges, u64 chunk_bytes);

  const BatchFormat& format() const { return *format_; }
  const Tiles& tiles() const { return tiles_; }
  const Inbox& inbox() const { return inbox_; }
  u32 threads() const { return threads_; }

 private:
  friend class ShardStepper;

  Shard(const Schema& schema, u32 threads);

  const u32 threads_;
  const std::shared_ptr<const BatchFormat> format_;
  Tiles tiles_;
  Inbox inbox_;
};

}  // namespace tickgrid::grid
