// Batches without their runs of zeros. In a model with several fields, most fields of most tiles are zero, and so are
// many rows of a tile at a front. Dropping the zeros costs no more than a copy, whereas a general compressor would be
// too slow to run between two ticks.
#pragma once

#include "base/bytes.hpp"

namespace tickgrid::grid {

/// Returns the sparse form if it is at least an eighth smaller, and otherwise the batches unchanged.
Bytes make_sparse(const Bytes& batches);
bool is_sparse(std::span<const std::byte> bytes);

/// The batches again, from either form. Throws a Violation if the bytes are damaged.
Bytes make_dense(const Bytes& bytes);

}  // namespace tickgrid::grid
