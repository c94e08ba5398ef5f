// Batches without their runs of zeros. A model with several fields leaves most of them empty in most tiles, and so are
// many rows of a tile at a front. Dropping those costs no more than a copy, where a real compressor would not fit
// between two ticks.
#pragma once

#include "base/bytes.hpp"

namespace tickgrid {

/// Returns the batches themselves unless that would save at least an eighth.
Bytes make_sparse(const Bytes& batches);
bool is_sparse(std::span<const std::byte> bytes);

/// The batches again, from either form. Throws a Violation if the bytes are damaged.
Bytes make_dense(const Bytes& bytes);

}  // namespace tickgrid
