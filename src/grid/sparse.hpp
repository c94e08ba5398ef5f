// Batches without their runs of zeros. A model with several fields leaves most of them empty in most tiles, and
// dropping those costs no more than a copy, where a real compressor would not fit between two ticks.
#pragma once

#include "base/bytes.hpp"

namespace tickgrid {

/// Returns the batches themselves unless that would at least halve them.
Bytes make_sparse(const Bytes& batches);

/// The batches again, from either form. Throws a Violation if the bytes are damaged.
Bytes make_dense(const Bytes& bytes);

}  // namespace tickgrid
