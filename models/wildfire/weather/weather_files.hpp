// Turns a user's files of new weather into an input. They are read as a scenario's are.
#pragma once

#include "wildfire/land/landscape.hpp"
#include "wildfire/weather/weather.hpp"

namespace tickgrid::models::fire {

/// Bands that are over by `now_ms` are left out.
std::string forecast_from(const WeatherFiles& files, Milliseconds now_ms, const Landscape& landscape,
                          const Weather& weather);

}  // namespace tickgrid::models::fire
