// The models that come with tickgrid.
#pragma once

#include <vector>

#include "tickgrid/kernel.hpp"

namespace tickgrid::models {

ModelEntry hotspot();
ModelEntry life();
ModelEntry wildfire();

inline std::vector<ModelEntry> bundled() { return {hotspot(), life(), wildfire()}; }

}  // namespace tickgrid::models
