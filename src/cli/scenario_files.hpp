// A scenario on disk: the user's TOML file, or the copy that a run keeps so that no edit can split it.
#pragma once

#include "grid/scenario.hpp"
#include "io/process/files.hpp"

namespace tickgrid {

using Models = std::span<const ModelEntry>;

/// `path` is a TOML file, or the folder of a copy.
Scenario load_scenario(const Path& path, Models models);

/// Where a run's folder, or a cluster's, has its copy.
Path scenario_copy_in(const Path& folder);

/// Whether `folder` has a copy. Throws a UserError if that is of another scenario.
bool holds_scenario(const Path& folder, const Scenario& scenario);

void copy_scenario(const Scenario& scenario, const Path& folder);

}  // namespace tickgrid
