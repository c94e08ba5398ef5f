// A worker's load in the balancer's terms: its tiles, and any messages that those do not account for.
#pragma once

#include "grid/shard.hpp"
#include "partition/load.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid {

/// The tiles and the messages in the ranges, tile by tile. If no index of the messages is given, one is built when they
/// are too many to ignore.
std::vector<RangeLoad> load_of(const ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               const MessageIndex* index = nullptr);

/// A piece for each block that has messages. Its bytes are those of the messages themselves.
std::vector<RangeLoad> messages_by_block(std::span<const Batch> batches);
std::vector<RangeLoad> messages_by_block(std::span<const BatchGroup> groups);

/// Of such pieces, what lies in the ranges and is more than the tiles there have room for, as bytes of tiles.
std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges);

}  // namespace tickgrid
