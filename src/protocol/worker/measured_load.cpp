#include "protocol/worker/measured_load.hpp"

namespace tickgrid::protocol {

std::vector<RangeLoad> load_of(const grid::ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               std::size_t limit, const grid::MessageIndex* index) {
  std::vector<RangeLoad> pieces;
  for (const Range range : ranges) {
    grid::for_each_indexed(shard.blocks, range, [&](TileKey key, const grid::Tiles::Block& block) {
      pieces.push_back({{key, key + 1}, block.cost_ns[key % grid::kBlockTiles], shard.tile_bytes_each});
    });
  }
  if (!ranges.empty() && shard.inbox.bytes() > budget.negligible_message_bytes()) {
    const Range all{ranges.front().from, ranges.back().end};
    const auto messages = index != nullptr ? messages_by_block(index->groups(all))
                                           : messages_by_block(grid::MessageIndex::of(shard.inbox).groups(all));
    pieces = partition::overlay(pieces, surplus_of(messages, shard, budget, ranges));
  }
  return partition::summarise(pieces, ranges, limit);
}

std::vector<RangeLoad> messages_by_block(std::span<const grid::Batch> batches) {
  std::vector<grid::BatchGroup> groups;
  for (const grid::Batch& batch : batches)
    groups.push_back({batch.block, {}, sizeof(grid::BatchHeader) + batch.items.size()});
  std::ranges::sort(groups, {}, &grid::BatchGroup::block);
  return messages_by_block(groups);
}

std::vector<RangeLoad> messages_by_block(std::span<const grid::BatchGroup> groups) {
  std::vector<RangeLoad> pieces;
  for (const grid::BatchGroup& group : groups) {
    if (pieces.empty() || pieces.back().range.from != group.block) pieces.push_back({grid::whole_block(group.block)});
    pieces.back().bytes += group.bytes;
  }
  return pieces;
}

std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const grid::ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges) {
  std::vector<RangeLoad> surplus;
  for (const RangeLoad& piece : partition::confine(messages, ranges)) {
    u64 tile_bytes = 0;
    grid::for_each_indexed(shard.blocks, piece.range,
                           [&](TileKey, const grid::Tiles::Block&) { tile_bytes += shard.tile_bytes_each; });
    if (const u64 bytes = budget.surplus_load_bytes(tile_bytes, piece.bytes); bytes > 0)
      surplus.push_back({piece.range, 0, bytes});
  }
  return surplus;
}

}  // namespace tickgrid::protocol
