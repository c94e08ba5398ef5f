// A scenario on disk is either the user's TOML file, or the copy that a run keeps. The copy ensures that all processes
// read the same scenario, even if the user edits the original.
#pragma once

#include "grid/model/scenario.hpp"
#include "os/files.hpp"
#include "scenario/import.hpp"

namespace tickgrid::scenario {

using Models = std::span<const ModelEntry>;

/// `path` is a TOML file, or the folder of a copy. For a TOML file it prints the import's notes and the model's
/// warnings. `runs_copy` is that of the run which the file is to carry on. Reading says when its data are kept.
/// `edition` counts only if there is neither copy.
Scenario load_scenario(const Path& path, Models models, Acceptance acceptance = Acceptance::offered,
                       Notes notes = Notes::show, const Path& runs_copy = {}, int edition = kEdition);

/// A copy whose files have this prefix to their names.
Scenario read_copy(const Path& path, std::string_view prefix, Models models);

/// What a run has accepted stays accepted, but a change to it is new. So this throws the first refusal that has been
/// waived after the change, and not before it.
void vet_change(const std::set<std::string>& before, const std::set<std::string>& after, std::string_view source);

/// The scenario with another text or other ticks, once that change has been vetted. It reads no file again.
Scenario changed(const Scenario& scenario, const std::string& source, std::string text, Tick ticks, Models models);

/// Where a run's folder, or a cluster's, has its copy.
Path scenario_copy_in(const Path& folder);

/// That of a scenario for the run in `folder`, which holds_scenario() must then find to be the run's own.
Acceptance acceptance_in(const Path& folder);

/// Whether `folder` has a copy. Throws a UserError if that is of another scenario, or has more ticks.
bool holds_scenario(const Path& folder, const Scenario& scenario);

/// Whether the two are the same, but perhaps for `ticks`.
bool differs_only_in_ticks(const Scenario& one, const Scenario& other);

/// Loads a scenario for the run in `folder`. If it is the run's own with more ticks, it gets the run's fingerprint, so
/// that the run can go on with it.
Scenario load_scenario_for(const Path& folder, const Path& path, Models models);

/// The names and contents of the files in a copy, in the order in which they must be written.
std::vector<std::pair<std::string, Bytes>> files_of_copy(const Scenario& scenario);

/// Which file of the imported data is damaged or missing, if any.
std::string find_import_damage(const Scenario& scenario);

void copy_scenario(const Scenario& scenario, const Path& folder);

/// A copy cannot be edited, so --ticks raises its ticks. `path` is what the scenario was read from.
Scenario given_ticks(Scenario scenario, const Path& path, std::optional<Tick> ticks, Models models);

}  // namespace tickgrid::scenario
