#pragma once

#include "grid/inbox.hpp"

namespace tickgrid::grid {

/// One block's messages, put for each tile into an order that depends on nothing but their content. Several threads may
/// each step part of a block, so only the split by tile is done for the whole block, and a tile's are sorted when it is
/// stepped. Each thread has its own copy, so of a crowded block it copies only a few tiles' messages at a time.
class BlockMessages {
 public:
  explicit BlockMessages(const BatchFormat& format);

  /// The groups are all for one block, and their inbox must outlive the use of the messages.
  void split_by_tile(std::span<const BatchGroup> groups);
  /// The ledger of all the messages in some groups, for a block on which they have no effect.
  Ledger discard(std::span<const BatchGroup> groups);
  /// The tiles that have messages.
  TileSet addressed() const { return addressed_; }
  /// Prefetches the messages for tile n of the block.
  void prefetch_tile(u32 n) const;
  /// Puts the messages for tile n of the block into a step, and returns their ledger.
  Ledger deliver(u32 n, TileStep& step);
  /// Gives back the memory that one crowded tile has needed.
  void trim();

 private:
  std::size_t strip_bytes(std::size_t from) const { return format_.item_bytes(strips_from(Direction(from))); }
  /// Lists the batches and prefetches them. Other threads wrote them, so they are scattered and not in this cache.
  void gather(std::span<const BatchGroup> groups);
  std::span<const u32> cell_messages_for(u32 n) const;
  template <class Item>
  void split_cell_messages();
  /// Copies those of tile n, and of as many of the following tiles as there is room for.
  template <class Item>
  void copy_far_messages(u32 n);
  bool is_copied(u32 n) const { return copied_from_ <= n && n < copied_end_; }
  template <class Item>
  std::span<const u32> sorted_cell_messages(u32 n);

  const BatchFormat& format_;
  std::vector<Batch> batches_;
  TileKey block_ = 0;
  TileSet addressed_ = 0;
  std::array<std::array<const std::byte*, kDirections>, kBlockTiles> strips_ = {};
  std::vector<std::byte> no_strip_;
  /// The far messages of the tiles from `copied_from_` up to `copied_end_`.
  std::vector<u32> message_words_;
  u32 copied_from_ = 0;
  u32 copied_end_ = kBlockTiles;
  std::array<u32, kBlockTiles + 1> first_message_ = {};
  std::vector<u32> scratch_words_;
};

}  // namespace tickgrid::grid
