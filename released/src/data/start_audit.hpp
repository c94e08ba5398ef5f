// Checks the files that a restart reads, other than the stores' contents. The run may be up or down.
#pragma once

#include <span>

#include "data/audit.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::data {

void audit_owner_files(const Path& folder, AuditReport& report);
/// Also whether this owner would be let into the folder.
void audit_owner(const Path& folder, const supervisor::FolderOwner& owner, AuditReport& report);
void audit_etcd_folder(const Path& folder, AuditReport& report);
/// What the run is to start from, unless one of the marks says that it has begun.
void audit_beginning(const Path& run_folder, std::span<const Path> begun_marks, AuditReport& report);

}  // namespace tickgrid::data
