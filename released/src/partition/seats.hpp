// Which machines of a large cluster have links to each other. A machine's number is its seat, for good. Seats form
// groups, and each is linked to the rest of its group and to the same place in every other group. So any two are two
// hops apart, by two separate ways. Beyond 1,024 seats, groups form blocks in the same manner. See journal/router.md.
#pragma once

#include <algorithm>

#include "base/basics.hpp"

namespace tickgrid::partition {

/// Worker 17003 is the fourth on machine 17.
inline constexpr u32 kWorkerIdsPerMachine = 1000;

/// All the processes of a cluster must have the same values.
struct SeatPlan {
  /// Up to this many machines are all linked to each other.
  u32 most_fully_linked = 100;
  u32 group_size = 16;
  u32 groups_per_block = 64;

  u32 place_of(u32 seat) const { return seat % group_size; }
  u32 group_of(u32 seat) const { return seat / group_size; }

  u32 hops_between(u32 a, u32 b) const {
    return u32(place_of(a) != place_of(b)) + u32(group_of(a) % groups_per_block != group_of(b) % groups_per_block) +
           u32(group_of(a) / groups_per_block != group_of(b) / groups_per_block);
  }

  /// To how many others a seat is linked at most, if this is the highest.
  u32 most_links(u32 last_seat) const {
    return group_size - 1 + std::min(group_of(last_seat), groups_per_block - 1) +
           group_of(last_seat) / groups_per_block;
  }
};

}  // namespace tickgrid::partition
