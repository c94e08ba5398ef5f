// Whose data a store's folder holds, and whether this build can read it.
#pragma once

#include "scenario/scenario_files.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::cluster {

inline supervisor::FolderOwner store_owner(u32 id, const supervisor::RunIdentity& run) {
  return {"store " + std::to_string(id), run};
}

/// Throws a UserError if the folder is another owner's, or in another storage format. Changes nothing.
void check_store_folder(const Path& folder, const supervisor::FolderOwner& owner);
void require_readable_format(const Path& folder);

/// This folder and, if it is a store's, those that may be the folder of its `node` or `up`, nearest first.
std::vector<Path> with_holders(const Path& folder);

/// A store's folder has the files of a scenario's copy under this prefix, so that stores' folders alone give a
/// snapshot.
inline constexpr std::string_view kScenarioPrefix = "scenario-";

/// Writes those files, and mends them until it is stopped.
void keep_scenario_in_store(const Path& folder, const supervisor::FolderOwner& owner, bool with_pages,
                            const Scenario& scenario, const std::stop_token& stop);

}  // namespace tickgrid::cluster
