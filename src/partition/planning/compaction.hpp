// The passes of a plan that keep each worker in one compact region, as far as that repays the shipping. See
// journal/locality.md and journal/shared-hosts.md.
#pragma once

#include "partition/planning/move_search.hpp"

namespace tickgrid::partition {

/// Gives small segments to the owners of the next keys, where the range that is saved is worth the bytes.
void merge_segments(const SearchContext& context);

/// Overload that the workers nearby cannot absorb has to go to distant ones. If each of those took a little, all would
/// end up in two places. So this empties as many workers as the overload needs, by giving their load to the workers
/// around them, and they are then free to start again where the overload is.
void free_workers(const SearchContext& context);

/// Gives the load that lies far from its owner's centre to workers that are near it.
void shed_outliers(const SearchContext& context);

}  // namespace tickgrid::partition
