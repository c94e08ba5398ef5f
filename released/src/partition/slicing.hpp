// Turns planned transfers into the moves of one tick.
#pragma once

#include "partition/plan.hpp"

namespace tickgrid::partition {

/// Takes as much from `transfers`, in their order, as the workers' slice_bytes allow. Two workers that have nothing
/// else to ship always move a tile, whatever their budgets. `workers` are in ascending order of id.
std::vector<Move> take_slices(std::vector<Transfer>& transfers, std::span<const WorkerCapacity> workers,
                              const LoadForecast& forecast);

}  // namespace tickgrid::partition
