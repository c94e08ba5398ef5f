// Tells positions in cells from those in degrees or metres, which would light or cut the wrong place, or none.
#pragma once

#include <span>

#include "tickgrid/description.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// A cause and a mend, unless the points of a shape are plainly cells, and it comes within `radius` cells of the grid.
std::optional<std::string> doubt_about_positions(std::span<const Vector> points, double radius,
                                                 const Georeference& grid);

}  // namespace tickgrid::models::fire
