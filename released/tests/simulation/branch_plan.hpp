#pragma once

#include "plan.hpp"

namespace tickgrid::sim {

/// Has the run start with planned inputs, mostly from a snapshot, and keep checkpoints that its clients copy.
void make_branch(Random& random, Plan& plan);
/// Has the run start from a snapshot of this tick, with no inputs.
void branch_from(Plan& plan, Tick tick);

}  // namespace tickgrid::sim
