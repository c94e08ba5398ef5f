// The forced repartition that an operator or a test asks for, whether or not the load needs one.
#pragma once

#include "partition/move_search.hpp"

namespace tickgrid::partition {

/// Passes a tenth of the bytes, and at least a tile, one place round a ring of the workers. Each gives the same share
/// of its work, so it gets about as much as it gives. Going `backwards` the next time puts most boundaries back.
void shuffle(const SearchContext& context, bool backwards);

}  // namespace tickgrid::partition
