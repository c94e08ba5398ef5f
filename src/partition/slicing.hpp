// Turns transfers into the moves of one tick.
#pragma once

#include "partition/plan.hpp"

namespace tickgrid {

/// Takes from `transfers`, first come first served, as much as the seats' slice_bytes allow. A pair of seats that has
/// nothing else to ship always moves a tile, whatever their budgets. `seats` are by ascending worker.
std::vector<Move> take_slices(std::vector<Transfer>& transfers, std::span<const WorkerCapacity> seats,
                              const LoadForecast& outlook);

}  // namespace tickgrid
