#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// The word of a machine which remembers a run that this log does not show, if there is one.
HaltReason find_refusal_to_begin(const LeaderContext& context);

/// What a log that shows no run must still wait for, if anything, before a run begins in it.
HaltReason wait_before_first_start(const LeaderContext& context);

}  // namespace tickgrid::protocol
