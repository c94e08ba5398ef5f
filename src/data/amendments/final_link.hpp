// A run's final snapshot has all its inputs, so it must cease to be final before the run is amended.
#pragma once

#include "os/files.hpp"

namespace tickgrid::data {

/// For `up`, so that its --snapshots can be found while it is down. Does nothing if that is empty.
void note_snapshots_folder(const Path& run_folder, const Path& snapshots);

/// Removes the links that say that this run has ended. Throws unless it is sure.
void remove_final_link(const Path& run_folder, const std::string& run);

}  // namespace tickgrid::data
