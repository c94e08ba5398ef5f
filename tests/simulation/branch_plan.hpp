#pragma once

#include "plan.hpp"

namespace tickgrid::sim {

/// Has the run start with planned inputs, mostly from a snapshot, and keep checkpoints that its clients copy.
void make_branch(Random& random, Plan& plan);

}  // namespace tickgrid::sim
