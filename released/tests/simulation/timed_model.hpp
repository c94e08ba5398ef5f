#pragma once

#include "plan.hpp"
#include "world/process.hpp"

namespace tickgrid::sim {

/// The plan's model, each call into which takes simulated time from whichever of the process's threads makes it. During
/// the fault period, some calls take many seconds.
std::shared_ptr<const Kernel> timed_model(const Plan& plan, World& world, Process& process);

/// How long one of a coordinator's jobs takes apart from its calls into the model. During the fault period, some of
/// those that plan take many seconds.
Duration planning_time(std::string_view job, const Plan& plan, World& world);

}  // namespace tickgrid::sim
