// Messages that wait for their tick.
#pragma once

#include <optional>

#include "base/job.hpp"
#include "grid/messages/batch.hpp"

namespace tickgrid::grid {

/// Some consecutive batches for one block. A block may have several groups.
struct BatchGroup {
  TileKey block = 0;
  std::span<const Batch> batches;
  u64 bytes = 0;  ///< in their plain form, with their headers
};

/// Buffers of messages that one thread has parsed and sorted by block.
class SortedBatches {
 public:
  /// Throws a Violation unless the bytes are whole batches of messages, of that very weight.
  void add(const BatchFormat& format, WeighedBatches messages);
  /// Must be called once, after the last add().
  void sort();

  std::span<const BatchGroup> groups() const { return groups_; }
  u64 bytes() const { return bytes_; }
  u64 weight() const { return weight_; }
  u64 index_bytes() const { return groups_.capacity() * sizeof(BatchGroup) + batches_.capacity() * sizeof(Batch); }

 private:
  std::vector<Bytes> buffers_;
  std::vector<Batch> batches_;
  std::vector<BatchGroup> groups_;
  u64 bytes_ = 0;
  u64 weight_ = 0;
};

/// The messages for one tick, left in the buffers in which they came. Copies of an inbox share the buffers.
struct Inbox {
  std::shared_ptr<const BatchFormat> format;
  /// From the shard's own threads.
  std::vector<std::shared_ptr<const SortedBatches>> sorted;
  /// From other shards, or from a checkpoint.
  std::vector<WeighedBatches> unparsed;

  u64 bytes() const;
  /// See weight_of_batch().
  u64 weight() const;
};

/// An inbox's messages by block.
class MessageIndex {
 public:
  /// The index is empty until its stages have run.
  MessageIndex(Inbox inbox, u32 threads) : inbox_(std::move(inbox)), threads_(threads) {}
  /// Builds an index on the calling thread.
  static MessageIndex of(Inbox inbox);

  /// The stages of a job that build `index`, which must hold a value by the time that they run. They parse the unparsed
  /// buffers, and then each thread merges one slice of the keys.
  static std::vector<Stage> stages(std::optional<MessageIndex>& index);

  /// The groups for the blocks that overlap the range, by block.
  std::span<const BatchGroup> groups(Range range) const;
  /// The blocks that have messages, in order.
  std::vector<TileKey> blocks() const;
  /// The memory that keeps track of the messages. It is large if they are scattered thinly over many blocks.
  u64 index_bytes() const;

 private:
  struct Slice {
    Range range;
    std::vector<TileKey> blocks;
  };

  std::size_t plan_parsing();
  void parse(std::size_t task);
  std::size_t plan_merging();
  void merge(std::size_t task);

  Inbox inbox_;
  u32 threads_;
  std::size_t parsing_tasks_ = 0;
  std::vector<Slice> slices_;
  std::vector<BatchGroup> groups_;
};

}  // namespace tickgrid::grid
