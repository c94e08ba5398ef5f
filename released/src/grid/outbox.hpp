// One thread's messages on their way out. They are queued as they are sent, and a counting sort later puts them
// straight into the buffers in which they travel, by destination and block. The receiver then has only to sort the
// messages within each block.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>

#include "grid/batch.hpp"
#include "grid/router.hpp"

namespace tickgrid::grid {

class Outbox {
 public:
  /// The router's routes may change only while the outbox is empty.
  Outbox(const BatchFormat& format, Router& router);

  /// Sends the halo fields of the tile's edge cells to the tiles around it. An edge with no active cell is not sent.
  void post_halo_strips(const TileRecord& tile, const std::byte* cells);
  /// Sends a step's far messages, and flushes if they are very many. Throws a Violation if one flies beyond the model's
  /// reach.
  void post_cell_messages(const TileStep& step);
  /// Must be called before the outbox is given a tile of another block, and before the last flush().
  void end_block();

  /// Whether it holds enough to be worth flushing before the tick ends.
  bool is_full() const;
  /// Hands all that is waiting to the router, in one buffer for each destination.
  void flush();
  /// Returns the ledger of all that has been posted since the last call.
  Ledger take_ledger() { return std::exchange(sent_, {}); }

 private:
  static constexpr std::array kKinds{Contents::cell_messages, Contents::halo_sides, Contents::halo_corners};
  static constexpr u32 kShortcutSide = 32;

  /// Consecutive tiles of one block that have the same destination.
  struct Bucket {
    TileKey block = 0;
    u32 destination = 0;
  };
  /// A block has one bucket, or several in a row if it is split between owners.
  struct BlockBuckets {
    TileKey block = 0;
    u32 first = 0;
    u32 split = 0;  ///< an index into splits_
  };
  struct Shortcut {
    u64 corner = ~u64{0};  ///< corner_of() a block on the map, or of none
    BlockBuckets buckets;
  };
  /// The items of one kind, in the order of posting.
  struct Queue {
    Buffer items;
    Buffer bucket_of_each;    ///< a u32 for each item
    std::vector<u32> counts;  ///< by bucket
  };

  /// The first cell of the target's block, as one word.
  static u64 corner_of(Point target) {
    return std::bit_cast<u64>(target) & ~std::bit_cast<u64>(Point{kBlockSide - 1, kBlockSide - 1});
  }
  Shortcut& shortcut_for(Point target) {
    return shortcuts_[target.y / kBlockSide % kShortcutSide * kShortcutSide + target.x / kBlockSide % kShortcutSide];
  }
  const BlockBuckets& buckets_at(Point target) {
    Shortcut& shortcut = shortcut_for(target);
    if (shortcut.corner != corner_of(target)) [[unlikely]]
      shortcut = {corner_of(target), find_buckets(block_of(key_of(target)))};
    return shortcut.buckets;
  }
  BlockBuckets find_buckets(TileKey block);
  Queue& queue_of(Contents kind) { return queues_[raw(kind) - raw(kKinds[0])]; }
  std::byte* enqueue_strip(Contents kind, const BlockBuckets& buckets, u32 place);
  void post_halo_strip(const TileRecord& tile, const std::byte* cells, Direction towards, u64 active);
  template <class Item>
  void post_cell_messages_as(const TileStep& step, std::span<const u32> sent_words);
  void scatter(Contents kind, std::span<std::byte*> cursors);

  const BatchFormat& format_;
  Router& router_;
  std::array<Queue, kKinds.size()> queues_;
  std::vector<Bucket> buckets_;
  boost::unordered_flat_map<TileKey, BlockBuckets> blocks_;
  /// For each tile of a block, which of the block's buckets it belongs to. The first is all zeros.
  std::vector<std::array<u8, kBlockTiles>> splits_{1};
  /// A direct-mapped cache of blocks_.
  std::array<Shortcut, kShortcutSide * kShortcutSide> shortcuts_;

  /// Most sides face another tile of the same block. Those of the current block are collected here behind a batch
  /// header, so that they can be sent without being copied.
  Buffer inner_sides_;
  TileKey inner_block_ = 0;
  Ledger sent_;
};

}  // namespace tickgrid::grid
