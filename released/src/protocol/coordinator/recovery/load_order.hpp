#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// The chunks of the saved tick that hold these ranges, and their stores. There must be a saved tick.
LoadOrder load_order_for(const LeaderContext& context, const Ranges& ranges);

}  // namespace tickgrid::protocol
