// Batches under LZ4, which halves a wildfire's for about a second a gigabyte. That pays for a checkpoint, whose bytes
// cross two links and are written three times. journal/fewer-saved-bytes.md has the measurements.
#pragma once

#include "base/bytes.hpp"

namespace tickgrid::grid {

/// Returns the compressed form if it is at least an eighth smaller, and otherwise the batches unchanged. A sample tells
/// which, so those that do not shrink cost almost nothing. The same batches always give the same bytes.
Bytes compress(const Bytes& batches);
bool is_compressed(std::span<const std::byte> bytes);
/// Throws a Violation if the bytes are damaged.
Bytes decompress(const Bytes& compressed);

}  // namespace tickgrid::grid
