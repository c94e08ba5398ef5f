// Workers and ignitions, in the balancer's terms.
#pragma once

#include "partition/balancer.hpp"
#include "protocol/coordinator/context.hpp"

namespace tickgrid {

/// A seat for each member, from its last beat. Slices are not limited.
std::vector<Seat> seats_of(const Roster& roster, const Roll& roll);
/// Of the seats that are not leaving.
u64 capacity_of(std::span<const Seat> seats);

std::string describe_shortage(u32 workers_needed, std::size_t workers);

/// A piece of unknown cost for each tile that ignites in the tick. Far beyond `capacity_bytes`, the search gives up.
std::vector<Piece> ignitions_in(Kernel& kernel, Tick tick, u64 capacity_bytes);

}  // namespace tickgrid
