// Subframes travel at the end of a marker's batches, so that no link or router on their way copies them.
#pragma once

#include <boost/container/small_vector.hpp>

#include "grid/messages/batch.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::protocol {

/// All that one shard sends another in one tick, by way of a forwarder. See partition/forwarding.hpp.
struct Subframe {
  ShardId from{};
  ShardId to{};
  /// They follow each other.
  boost::container::small_vector<grid::WeighedBatches, 2> batches;

  u64 bytes() const;
};

/// It has one copy of these messages and of the subframes, so it keeps none of the markers that brought them alive.
Frame marker_with(std::span<const grid::WeighedBatches> batches, std::span<const Subframe> subframes);
/// Leaves the frame only its own batches. Throws a Violation if it is cut short.
std::vector<Subframe> split_off_subframes(Frame& frame);

}  // namespace tickgrid::protocol
