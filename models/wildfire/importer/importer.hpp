#pragma once

#include <string_view>

namespace tickgrid::models::fire {

/// The program that reads a scenario's files, new weather and places. See import_landscape.py.
std::string_view importer();

}  // namespace tickgrid::models::fire
