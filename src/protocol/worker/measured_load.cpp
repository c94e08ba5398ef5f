#include "protocol/worker/measured_load.hpp"

namespace tickgrid::protocol {
namespace {

/// Adds up messages by block, in little memory however thinly they are scattered.
class BlockWeights {
 public:
  void add(std::span<const grid::Batch> batches) {
    for (const grid::Batch& batch : batches)
      weights_.emplace_back(batch.block, grid::weight_of_batch(batch.plain_bytes));
  }
  void add(std::span<const grid::BatchGroup> groups) {
    for (const grid::BatchGroup& group : groups) add(group.batches);
  }

  std::vector<RangeLoad> pieces() && {
    std::ranges::sort(weights_);
    std::size_t blocks = 0;
    for (std::size_t n = 0; n < weights_.size(); ++n) blocks += n == 0 || weights_[n].first != weights_[n - 1].first;
    const std::size_t blocks_each = blocks / kMostPieces + 1;
    std::vector<RangeLoad> pieces;
    std::size_t seen = 0;
    for (const auto& [block, weight] : weights_) {
      const bool is_new = pieces.empty() || pieces.back().range.end <= block;
      if (is_new && seen++ % blocks_each == 0) pieces.push_back({grid::whole_block(block)});
      pieces.back().range.end = grid::whole_block(block).end;
      pieces.back().bytes += weight;
    }
    return pieces;
  }

 private:
  static constexpr std::size_t kMostPieces = 16'384;

  std::vector<std::pair<TileKey, u64>> weights_;
};

std::vector<RangeLoad> messages_in(const grid::MessageIndex& index, Range range) {
  BlockWeights weights;
  weights.add(index.groups(range));
  return std::move(weights).pieces();
}

}  // namespace

std::vector<RangeLoad> load_of(const grid::ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               const grid::MessageIndex* index) {
  std::vector<RangeLoad> pieces;
  grid::TileScale scale;
  for (const Range range : ranges) {
    grid::for_each_indexed(shard.blocks, range, [&](TileKey key, const grid::Tiles::Block& block) {
      pieces.push_back(
          {{key, key + 1}, block.cost_ns[key % grid::kBlockTiles], scale.weigh(key, shard.held_bytes(key, block))});
    });
  }
  if (!ranges.empty() && shard.inbox.weight() > budget.negligible_message_bytes()) {
    const Range all{ranges.front().from, ranges.back().end};
    const auto messages = index != nullptr ? messages_in(*index, all) : messages_by_block(shard.inbox);
    pieces = partition::overlay(pieces, surplus_of(messages, shard, budget, ranges));
  }
  return pieces;
}

std::vector<RangeLoad> messages_by_block(std::span<const grid::Batch> batches) {
  BlockWeights weights;
  weights.add(batches);
  return std::move(weights).pieces();
}

std::vector<RangeLoad> messages_by_block(const grid::Inbox& inbox) {
  BlockWeights weights;
  for (const auto& part : inbox.sorted) weights.add(part->groups());
  for (const grid::WeighedBatches& messages : inbox.unparsed) weights.add(inbox.format->parse(messages.bytes.span()));
  return std::move(weights).pieces();
}

std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const grid::ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges) {
  std::vector<RangeLoad> surplus;
  for (const RangeLoad& piece : partition::confine(messages, ranges)) {
    u64 tile_bytes = 0;
    grid::for_each_indexed(shard.blocks, piece.range, [&](TileKey key, const grid::Tiles::Block& block) {
      tile_bytes += shard.held_bytes(key, block);
    });
    if (const u64 bytes = budget.surplus_load_bytes(tile_bytes, piece.bytes); bytes > 0)
      surplus.push_back({piece.range, 0, bytes});
  }
  return surplus;
}

}  // namespace tickgrid::protocol
