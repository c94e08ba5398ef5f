// How a wildfire is drawn.
#pragma once

#include "tickgrid/description.hpp"
#include "wildfire/ground.hpp"

namespace tickgrid::models::fire {

/// `duration_s` is the whole run's.
std::vector<Layer> layers(double duration_s);

/// The land in the colours of its fuels, lit from the north-west.
Backdrop shaded_relief(const Overview& overview, double plot_m, double cell_m);

}  // namespace tickgrid::models::fire
