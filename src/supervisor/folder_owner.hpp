// Every data folder has a file that names its owner, so that no process uses or deletes the data of another run, or of
// another process of the same run.
#pragma once

#include "supervisor/supervisor.hpp"

namespace tickgrid::supervisor {

/// Tells one run from every other, for as long as its data lasts.
struct RunIdentity {
  std::string name;
  u64 scenario = 0;  ///< its fingerprint

  /// A cluster's name is its run's name, which may be followed by a slash and something that differs between launches.
  static RunIdentity of_cluster(std::string_view cluster, u64 scenario);
  friend auto operator<=>(const RunIdentity&, const RunIdentity&) = default;
};

struct FolderOwner {
  /// Such as "store 2".
  std::string role;
  RunIdentity run;

  friend bool operator==(const FolderOwner&, const FolderOwner&) = default;
};

/// From the folder's file `owner`. Nothing if that is missing or damaged. Throws a UserError if it cannot be read.
std::optional<FolderOwner> read_owner(const Path& folder);

/// Throws a UserError if the folder says that it is somebody else's. Changes nothing.
void refuse_other_owner(const Path& folder, const FolderOwner& owner);

/// Does the same, and then makes sure that the folder exists and names this owner. A damaged `owner` file is rewritten,
/// since one bad sector must not take a whole store out of service. The caller must have locked the folder.
void claim_folder(const Path& folder, const FolderOwner& owner, const Notify& notify);

}  // namespace tickgrid::supervisor
