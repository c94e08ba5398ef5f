// Whether rings that come with no word on which are holes can be told apart by how they lie.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// The place of one of these closed rings that lies partly within another, or repeats it. Only the centres of cells
/// count, and for a very long outline only those of every few rows.
std::optional<std::size_t> overlapping_ring(std::span<const std::vector<Vector>> rings);

}  // namespace tickgrid::models::fire
