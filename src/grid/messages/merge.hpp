// A block's messages in as few batches as can hold them. How they were batched depends on threads and on links, and a
// checkpoint must not.
#pragma once

#include "grid/messages/inbox.hpp"

namespace tickgrid::grid {

/// The most that the headers of one block's merged batches take.
inline constexpr u64 kMergedHeaderBytes = 3 * sizeof(BatchHeader);

/// Appends the messages for the range, in one batch for each block and kind. `groups` are by block.
void append_merged(const BatchFormat& format, std::span<const BatchGroup> groups, Range range, Buffer& out);

/// Takes out of some batches all that two replicas may have differently: it sorts the messages of each batch, and
/// clears the times that were measured for each tile.
void make_canonical(const BatchFormat& format, Buffer& batches);

}  // namespace tickgrid::grid
