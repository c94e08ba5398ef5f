// A worker's load in the balancer's terms: its tiles, and any messages that those do not account for.
#pragma once

#include "grid/shard.hpp"
#include "partition/load.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid::protocol {

/// The tiles and the messages in the ranges, as about `limit` pieces. If no index of the messages is given, one is
/// built when they are too many to ignore.
std::vector<RangeLoad> load_of(const grid::ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               std::size_t limit, const grid::MessageIndex* index = nullptr);

/// A piece for each block that has messages. Its bytes are those of the messages themselves.
std::vector<RangeLoad> messages_by_block(std::span<const grid::Batch> batches);
std::vector<RangeLoad> messages_by_block(std::span<const grid::BatchGroup> groups);

/// Takes a result of messages_by_block(), and returns the messages in the ranges that exceed the allowance of the tiles
/// there. They are expressed as bytes of tiles.
std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const grid::ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges);

}  // namespace tickgrid::protocol
