// Every tick waits for the machine whose host takes the most from it. A spare shows that before it has any tiles, so
// the worst are never called up. See journal/where-the-time-goes.md.
#pragma once

#include <set>
#include <span>

#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// Those of all the live workers that the run is better off without, while the load keeps that many workers busy.
std::set<WorkerId> starved_workers(std::span<const WorkerHeartbeat* const> workers, double kept_busy);

}  // namespace tickgrid::protocol
