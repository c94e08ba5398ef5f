// The rings of a polygon that are so thin that they might lie between cells.
#pragma once

#include <span>
#include <vector>

#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// Of a closed ring: twice its area over its length, which is the width of a strip.
double breadth_of(const std::vector<Vector>& ring);
/// Whether the closed ring might fit between the cells that a rim takes.
bool is_sliver(const std::vector<Vector>& ring);
/// The places of the slivers, among these closed rings, that are neither the first nor a hole in it.
std::vector<std::size_t> slivers_outside_first(std::span<const std::vector<Vector>> rings);
/// About how many pairs of a sliver's corner and an edge at its height that has to compare.
double sliver_checks(std::span<const std::vector<Vector>> rings);

}  // namespace tickgrid::models::fire
