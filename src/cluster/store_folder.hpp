// Whose data a store's folder holds, and whether this build can read it.
#pragma once

#include "supervisor/folder_owner.hpp"

namespace tickgrid::cluster {

inline supervisor::FolderOwner store_owner(u32 id, const supervisor::RunIdentity& run) {
  return {"store " + std::to_string(id), run};
}

/// Throws a UserError if the folder is another owner's, or in another storage format. Changes nothing.
void check_store_folder(const Path& folder, const supervisor::FolderOwner& owner);

}  // namespace tickgrid::cluster
