// The shape of a polygon's fire, of which no part is so thin that it takes no cell.
#pragma once

#include "wildfire/events/geojson.hpp"
#include "wildfire/geometry/shape.hpp"

namespace tickgrid::models::fire {

/// An edge of this half width takes only cells that it passes through, and none that it merely borders.
inline constexpr double kHalfWidthOfRim = 0.49;

Rings closed(Rings rings);
/// Closes the rings, and settles each part that might take no cell.
Rings completed(Rings rings);
/// Whether the cells of a road might hide it. One that is drawn around whole cells, as a run's own is, means just
/// those.
bool is_thin(const std::vector<Vector>& ring);
/// Of completed rings.
Shape polygon_of(const Rings& rings, double radius);

inline Bounds cells_of(const Georeference& grid) { return {0, 0, grid.width - 1, grid.height - 1}; }

}  // namespace tickgrid::models::fire
