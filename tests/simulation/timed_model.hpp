#pragma once

#include "plan.hpp"
#include "world/process.hpp"

namespace tickgrid::sim {

/// The plan's model, each call into which takes simulated time from whichever of the process's threads makes it.
/// While the storm lasts, some calls take many seconds.
std::shared_ptr<const Kernel> timed_model(const Plan& plan, World& world, Process& process);

}  // namespace tickgrid::sim
