// Batches whose cell messages are without the unused bits of their places. A message of one word then takes 6.25 bytes
// in place of 8. That is worth a copy at each end where the bytes leave the machine, or are carried twice.
//
// Each batch says whether it is tight, so these functions take runs of either form, or of both.
#pragma once

#include "grid/messages/batch.hpp"

namespace tickgrid::grid {

/// The tight form, or the very same bytes if they are tiles or would hardly shrink.
Bytes tighten(const BatchFormat& format, Bytes batches);

/// The batches again, which are copied only if some are tight. Throws a Violation if the bytes are cut short.
Bytes loosen(const BatchFormat& format, Bytes batches);
/// The same for messages, but always a copy. They need not be aligned.
Bytes loose_copy(const BatchFormat& format, std::span<const std::byte> batches);

/// What loosen() would give.
u64 loose_size(const BatchFormat& format, std::span<const std::byte> batches);
/// The size of some batches of messages when they are loose, without their headers. It does not depend on how the
/// messages were batched.
u64 item_bytes_in(const BatchFormat& format, std::span<const std::byte> batches);

}  // namespace tickgrid::grid
