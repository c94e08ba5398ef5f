// Messages that wait for their tick.
#pragma once

#include <atomic>
#include <mutex>

#include "grid/batch.hpp"

namespace tickgrid {

/// The messages for one tick, left in the buffers in which they came. It is filled first, by one thread at a time.
/// After that any number of threads may read it, and it must not be added to.
class Inbox {
 public:
  /// Some consecutive batches for one block. A block may have several groups.
  struct Group {
    TileKey block = 0;
    std::span<const Batch> batches;
    u64 bytes = 0;  ///< with their headers
  };

  /// Part of an inbox. A thread parses and sorts what it has produced itself, so that little is left to do serially.
  class Part {
   public:
    /// Throws a Violation unless the bytes are whole batches of messages.
    void add(const BatchFormat& format, Bytes batches);
    /// Must be called once, after the last add().
    void sort();

   private:
    friend class Inbox;
    std::vector<Bytes> buffers_;
    std::vector<Batch> batches_;
    std::vector<Group> groups_;
    u64 bytes_ = 0;
  };

  explicit Inbox(std::shared_ptr<const BatchFormat> format) : format_(std::move(format)) {}

  void add(std::shared_ptr<const Part> part);
  /// This takes constant time: the first reader parses them.
  void add(Bytes batches);

  u64 bytes() const { return bytes_; }
  /// The groups for the blocks that overlap the range, by block.
  std::span<const Group> groups(Range range) const;
  /// The memory that keeps track of the messages. It is much if they are scattered thinly over many blocks.
  u64 index_bytes() const;
  /// Holding these keeps most of the inbox's memory alive, so that they can be freed in parallel.
  std::vector<std::shared_ptr<const Part>> parts() const { return parts_; }

 private:
  void build_index() const;

  const std::shared_ptr<const BatchFormat> format_;
  std::vector<std::shared_ptr<const Part>> parts_;
  std::vector<Bytes> unparsed_;
  u64 bytes_ = 0;

  mutable std::mutex indexing_;
  mutable std::atomic<bool> indexed_ = false;
  mutable Part parsed_;
  mutable std::vector<Group> groups_;
};

/// One block's messages, put for each tile into an order that depends on nothing but their content. Several threads may
/// each step part of a block, so only the split by tile is done for the whole block, and a tile's are sorted when it is
/// stepped.
class BlockMessages {
 public:
  explicit BlockMessages(const BatchFormat& format);

  /// The groups are all for one block, and their inbox must outlive the use of the messages.
  void split_by_tile(std::span<const Inbox::Group> groups);
  /// The tiles for which there are any.
  TileSet addressed() const { return addressed_; }
  /// Says that the messages for tile n of the block are wanted next.
  void look_ahead(u32 n) const;
  /// Puts the messages for tile n of the block into a step, and returns their ledger.
  Ledger deliver(u32 n, TileStep& step);

 private:
  std::size_t strip_bytes(std::size_t from) const { return format_.item_bytes(strips_from(Direction(from))); }
  std::span<const u32> far_messages_for(u32 n) const;
  template <class Far>
  void split_far_messages();
  template <class Far>
  void sort_far_messages(u32 n);

  const BatchFormat& format_;
  std::vector<Batch> batches_;
  TileKey block_ = 0;
  TileSet addressed_ = 0;
  std::array<std::array<const std::byte*, kDirections>, kBlockTiles> strips_ = {};
  std::vector<std::byte> no_strip_;
  std::vector<u32> far_words_;
  std::array<u32, kBlockTiles + 1> first_far_ = {};
  std::vector<u32> scratch_words_;
};

}  // namespace tickgrid
