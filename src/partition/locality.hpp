// A worker with a foot in two places is the neighbour of everybody in both, and each neighbour costs packets in every
// tick. So it gives up one place, a little at a time, to those who live there. See journal/fewer-packets.md.
#pragma once

#include "partition/move_search.hpp"

namespace tickgrid {

/// Whether the workers have so many neighbours that fewer are worth moving tiles for.
bool has_many_neighbours(const Table& table, u32 reach);

/// Each such worker offers its outposts, and then its home. Which it keeps depends on where others have room, and the
/// time that it frees is soon filled in the other place. `even_ns` is how long a worker takes with an even share.
void go_home(Plan& draft, const Pricing& pricing, Constraints terms, double even_ns);

}  // namespace tickgrid
