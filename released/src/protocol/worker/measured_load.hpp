// A worker's load in the balancer's terms: its tiles, and any messages that those do not account for.
#pragma once

#include "grid/shard.hpp"
#include "partition/load.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid::protocol {

/// The tiles and the messages in the ranges, tile by tile. An index of the messages saves reading them all.
std::vector<RangeLoad> load_of(const grid::ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               const grid::MessageIndex* index = nullptr);

/// A piece for each block that has messages, or for each few if they are very many. Its bytes are the weight of the
/// messages themselves.
std::vector<RangeLoad> messages_by_block(std::span<const grid::Batch> batches);
std::vector<RangeLoad> messages_by_block(const grid::Inbox& inbox);

/// Takes a result of messages_by_block(), and returns the messages in the ranges that exceed the allowance of the tiles
/// there. They are expressed as bytes of tiles.
std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const grid::ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges);

}  // namespace tickgrid::protocol
