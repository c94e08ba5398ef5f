#pragma once

#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Those of the ascending chunks that hold anything of these ranges.
std::vector<const CheckpointChunk*> chunks_within(std::span<const CheckpointChunk> chunks, const Ranges& ranges);
LoadOrder load_order_for(const LeaderContext& context, std::span<const CheckpointChunk* const> chunks);
/// The chunks of the saved tick that hold these ranges, and their stores. There must be a saved tick.
LoadOrder load_order_for(const LeaderContext& context, const Ranges& ranges);

}  // namespace tickgrid::protocol
