#pragma once

#include "grid/model/scenario.hpp"
#include "os/files.hpp"

namespace tickgrid::scenario {

/// The JSON of the input, of any size, that brings the weather of these files from that tick on. One whose name ends
/// with .toml holds settings, and must be the only one. Throws a UserError.
std::string weather_input(const Scenario& scenario, std::span<const Path> files, Tick tick);

}  // namespace tickgrid::scenario
