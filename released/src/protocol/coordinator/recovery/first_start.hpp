#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// What a log that shows no run must still wait for, if anything, before a run begins in it.
HaltReason wait_before_first_start(const LeaderContext& context);

}  // namespace tickgrid::protocol
