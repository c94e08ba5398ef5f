// A scenario on disk is either the user's TOML file, or the copy that a run keeps. The copy ensures that all processes
// read the same scenario, even if the user edits the original.
#pragma once

#include "grid/scenario.hpp"
#include "runtime/process/files.hpp"

namespace tickgrid::cli {

using Models = std::span<const ModelEntry>;

/// `path` is a TOML file, or the folder of a copy. For a TOML file it prints the import's notes and the model's
/// warnings, unless they are skipped.
Scenario load_scenario(const Path& path, Models models, grid::Warnings warnings = grid::Warnings::collect);

/// Where a run's folder, or a cluster's, has its copy.
Path scenario_copy_in(const Path& folder);

/// Whether `folder` has a copy. Throws a UserError if that is of another scenario.
bool holds_scenario(const Path& folder, const Scenario& scenario);

void copy_scenario(const Scenario& scenario, const Path& folder);

}  // namespace tickgrid::cli
