#include "protocol/worker/measured_load.hpp"

namespace tickgrid {

std::vector<RangeLoad> load_of(const ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               const MessageIndex* index) {
  std::vector<RangeLoad> pieces;
  for (const Range range : ranges) {
    for_each_indexed(shard.blocks, range, [&](TileKey key, const Tiles::Block& block) {
      pieces.push_back({{key, key + 1}, block.cost_ns[key % kBlockTiles], shard.tile_bytes_each});
    });
  }
  if (!ranges.empty() && shard.inbox.bytes() > budget.negligible_message_bytes()) {
    const Range all{ranges.front().from, ranges.back().end};
    const auto messages = index != nullptr ? messages_by_block(index->groups(all))
                                           : messages_by_block(MessageIndex::of(shard.inbox).groups(all));
    pieces = overlay(pieces, surplus_of(messages, shard, budget, ranges));
  }
  return pieces;
}

std::vector<RangeLoad> messages_by_block(std::span<const Batch> batches) {
  std::vector<BatchGroup> groups;
  for (const Batch& batch : batches) groups.push_back({batch.block, {}, sizeof(BatchHeader) + batch.items.size()});
  std::ranges::sort(groups, {}, &BatchGroup::block);
  return messages_by_block(groups);
}

std::vector<RangeLoad> messages_by_block(std::span<const BatchGroup> groups) {
  std::vector<RangeLoad> pieces;
  for (const BatchGroup& group : groups) {
    if (pieces.empty() || pieces.back().range.from != group.block) pieces.push_back({whole_block(group.block)});
    pieces.back().bytes += group.bytes;
  }
  return pieces;
}

std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges) {
  std::vector<RangeLoad> surplus;
  for (const RangeLoad& piece : confine(messages, ranges)) {
    u64 tile_bytes = 0;
    for_each_indexed(shard.blocks, piece.range,
                     [&](TileKey, const Tiles::Block&) { tile_bytes += shard.tile_bytes_each; });
    if (const u64 bytes = budget.surplus_load_bytes(tile_bytes, piece.bytes); bytes > 0)
      surplus.push_back({piece.range, 0, bytes});
  }
  return surplus;
}

}  // namespace tickgrid
