// Fire that comes from beyond a tile's halo is heard of there a tick later. It catches up if it crosses no more than
// one border in a tick, and otherwise may fall further and further behind. So a tick or a wind that could make it do so
// is refused.
#pragma once

#include "wildfire/landscape.hpp"
#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

/// Refuses `tick_s` if the forecast could drive a fire too fast for it. Returns the strongest live wind that cannot.
double limit_speed(const Setup& setup, const Options& options, const Landscape& landscape, const Weather& weather);

}  // namespace tickgrid::models::fire
