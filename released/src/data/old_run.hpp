// Reads the folders of storage formats 2 to 6, so that they can become snapshots. Nothing else knows those formats.
#pragma once

#include "data/run_source.hpp"

namespace tickgrid::data {

/// Each folder is that of an `up` or of a `node`, and stays as it is. Returns null unless they are in an old format.
/// `scenario` may be empty for the folder of an `up`, which has a copy.
std::unique_ptr<RunSource> open_old_run(std::span<const Path> folders, const Path& scenario, scenario::Models models);

}  // namespace tickgrid::data
