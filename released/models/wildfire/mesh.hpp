// Between a grid's cells and the Earth, by the grid's mesh of longitudes and latitudes.
#pragma once

#include "tickgrid/description.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// Where a longitude and latitude lie, in cells. Infinite if that is far from the grid, which must have a mesh.
Vector cell_at(Vector degrees, const Georeference& grid);

/// The grid of cells that covers one of plots. It is wider by part of a cell, unless they fit exactly.
Georeference divided_into_cells(const Georeference& plots, double cell_m);

}  // namespace tickgrid::models::fire
