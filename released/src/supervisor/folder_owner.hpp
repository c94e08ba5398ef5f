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

/// From the folder's file `owner`, or else `owner-copy`. Nothing if both are missing or damaged. Throws a UserError if
/// neither is sound and one cannot be read.
std::optional<FolderOwner> read_owner(const Path& folder);

/// Those of the two that are there and damaged.
std::vector<Path> find_damaged_owner_files(const Path& folder);

/// Whether the folder holds data, and neither its owner files say whose, nor its mark that it is this owner's.
bool is_nameless(const Path& folder, const FolderOwner& owner);

/// Throws a UserError if the folder says that it is somebody else's, or is nameless. Changes nothing.
void refuse_other_owner(const Path& folder, const FolderOwner& owner);

/// Does the same, and then makes sure that the folder exists and names this owner. A file that is damaged
/// is written anew, since one rotten sector must not take a replica out of service. The caller must have the folder
/// to itself.
void claim_folder(const Path& folder, const FolderOwner& owner, const Notify& notify);

}  // namespace tickgrid::supervisor
