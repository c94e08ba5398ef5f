// Folders that no other user can change, or swap for another.
//
// Every folder and link on the way to one belongs to this user or to root, and nobody else may rename what is in those
// folders. Whoever can replace the running program is trusted too, since refusing them would protect nothing.
// Failures are UserErrors that name the folder at fault.
#pragma once

#include <filesystem>

namespace tickgrid {

using Path = std::filesystem::path;

/// These return the canonical path.
Path require_own_folder(const Path& path);
/// Whatever the umask, nobody else may write in the folders that it creates.
Path create_writable_folder(const Path& path);
/// Nobody else may open this one, or lock it.
Path create_private_folder(const Path& path);
/// Others may add files of their own to this one, as they may to /tmp.
Path create_output_folder(const Path& path);

}  // namespace tickgrid
