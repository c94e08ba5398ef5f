// A small grid spread over hundreds of workers makes each the neighbour of nearly all, and their frames then cost far
// more than their work. So a large paced cluster keeps some workers as spares, and adds them as the grid grows.
// See journal/reserve.md.
#pragma once

#include "protocol/coordinator/capacities.hpp"

namespace tickgrid {

/// How many workers, each with this capacity, a load is worth. A cost of 0 is unknown.
std::size_t workers_worth_using(const CoordinatorOptions& options, RangeLoad load, u64 capacity_bytes);

/// Chooses `count` candidates so that, together with `serving`, they are spread evenly over machines. They are returned
/// in ascending order of id.
Roster choose_spares(const Roster& candidates, const Roster& serving, std::size_t count);

}  // namespace tickgrid
