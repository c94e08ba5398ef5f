// The polygons of a live input's GeoJSON. Files are read by the import, but workers have no GDAL.
#pragma once

#include <vector>

#include "tickgrid/description.hpp"
#include "tickgrid/settings.hpp"
#include "wildfire/calendar.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

using Rings = std::vector<std::vector<Vector>>;

/// In cells. The GeoJSON is in longitude and latitude, and each of its geometries is a polygon or several.
std::vector<Rings> read_polygons(const Settings& geojson, const Georeference& grid);

/// The earliest and the latest `time` of its features, in seconds since the start. Empty unless they and the run have
/// dates.
std::vector<double> times_seen_s(const Settings& geojson, const Calendar& calendar);

}  // namespace tickgrid::models::fire
