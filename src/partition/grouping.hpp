// The pass of a plan that keeps each group of seats together on the map. A worker of a large cluster sends a packet in
// every tick to each group within its reach, and has links to its own. See journal/groups.md.
#pragma once

#include "partition/move_search.hpp"

namespace tickgrid::partition {

/// Has pairs of workers exchange all their keys, where that brings them closer to their groups. Workers without seats
/// are left alone.
void gather_groups(const SearchContext& context);

}  // namespace tickgrid::partition
