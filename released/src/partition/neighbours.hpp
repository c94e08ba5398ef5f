// Finds the workers that can exchange messages.
#pragma once

#include "partition/table.hpp"

namespace tickgrid::partition {

/// The workers, in ascending order, that own in `table` a tile which a message from `ranges` can reach, or from which
/// one can reach `ranges`. `reach` is in cells along each axis; adjacent tiles, diagonal ones too, always count.
/// The relation is exactly symmetric, so a sender and a receiver that ask from their own ends agree.
std::vector<ShardId> owners_within_reach(const Table& table, std::span<const Range> ranges, u32 reach);

/// The workers, in ascending order, that own any cell of the box.
std::vector<ShardId> owners_in(const Table& table, const grid::Box& box);

}  // namespace tickgrid::partition
