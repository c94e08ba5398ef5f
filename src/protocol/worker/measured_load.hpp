// A worker's load in the balancer's terms: its tiles, and any messages that those do not account for.
#pragma once

#include "grid/shard.hpp"
#include "partition/load.hpp"
#include "protocol/memory/budget.hpp"

namespace tickgrid {

/// The tiles and the messages in the ranges, tile by tile. An index of the messages saves reading them all.
std::vector<RangeLoad> load_of(const ShardView& shard, const MemoryBudget& budget, std::span<const Range> ranges,
                               const MessageIndex* index = nullptr);

/// A piece for each block that has messages, or for each few if they are very many. Its bytes are the weight of the
/// messages themselves.
std::vector<RangeLoad> messages_by_block(std::span<const Batch> batches);
std::vector<RangeLoad> messages_by_block(const Inbox& inbox);

/// Of such pieces, what lies in the ranges and is more than the tiles there have room for, as bytes of tiles.
std::vector<RangeLoad> surplus_of(std::span<const RangeLoad> messages, const ShardView& shard,
                                  const MemoryBudget& budget, std::span<const Range> ranges);

}  // namespace tickgrid
