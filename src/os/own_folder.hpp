// Folders that no other user can change, or swap for another.
//
// Every folder and link on the way to one belongs to this user or to root, and nobody else may rename what is in those
// folders. Whoever can replace the running program is trusted too, since refusing them would protect nothing.
// Failures are UserErrors that name the folder at fault.
#pragma once

#include <filesystem>
#include <string_view>

#include "tickgrid/settings.hpp"

namespace tickgrid::os {

using Path = std::filesystem::path;

/// A disk is full or failing. That is no mistake in what was asked for, and trying again later may work.
class DiskError : public UserError {
 public:
  using UserError::UserError;
};

/// Throws a UserError, or a DiskError, that says what could not be done with the path. `error` is an errno.
[[noreturn]] void refuse_path(const Path& path, std::string_view action, int error);

/// These return the canonical path.
Path require_own_folder(const Path& path);
/// Whatever the umask, nobody else may write in the folders that it creates.
Path create_writable_folder(const Path& path);
/// Nobody else may open this one, or lock it.
Path create_private_folder(const Path& path);
/// Likewise, but one that is there keeps its mode.
Path create_private_folder_if_absent(const Path& path);
/// Others may add files of their own to this one, as they may to /tmp.
Path create_output_folder(const Path& path);

}  // namespace tickgrid::os
