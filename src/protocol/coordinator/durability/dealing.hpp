// Deals a checkpoint out over the stores by their room. See journal/bugs/bug-one-copyset-takes-a-whole-part.md.
#pragma once

#include <functional>

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// A whole part goes to one copyset, which saves bandwidth and leaves few sets of disks whose loss is fatal. But some
/// stores may then get far more than others. If one of those is short of room, and dealing would help, this gives the
/// order portions, and no pairs. `other_copysets` makes further ones to choose from, for each number from 1 on.
/// Returns whether each store that works is then expected to have room for what it gets.
bool deal_by_room(const LeaderContext& context, CheckpointOrder& order,
                  const std::function<std::vector<Copyset>(u32)>& other_copysets);

}  // namespace tickgrid::protocol
