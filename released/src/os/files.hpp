// The small files with which commands describe a run. Failures are UserErrors that name the path.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "os/own_folder.hpp"
#include "os/unique_fd.hpp"

namespace tickgrid::os {

os::UniqueFd open_to_read(const Path& path);

/// Nothing if it is not a readable file.
std::optional<std::string> read_file(const os::UniqueFd& file);
std::optional<std::string> read_file(const Path& path);
std::string read_required_file(const Path& path);
/// The whole of an open file, which takes memory only as it is read. Empty if that cannot be done.
Bytes map_file(const os::UniqueFd& file);

/// Whether the file was made later than it was last written, as is one that was copied with its dates. False if the
/// file system cannot tell.
bool is_copy(const Path& file);

enum class Durability {
  transient,  ///< may be lost with the power
  durable,
  secret,  ///< durable, and never readable by anybody but its owner
};

/// A reader sees the old contents or the new, never a mixture.
void replace_file(const Path& path, std::string_view contents, Durability durability);

/// Replaces it durably, unless it has these contents already.
void update_file(const Path& path, std::string_view contents);

class FolderInUse : public UserError {
 public:
  using UserError::UserError;
};

/// Exclusive use of a folder. It lasts until this object, and every child that inherits descriptor(), is gone.
class FolderLock {
 public:
  /// Waits a moment, for the children of an owner that has just been killed. The folder must be this user's own.
  explicit FolderLock(const Path& folder);

  static bool is_held(const Path& folder);
  int descriptor() const { return file_.get(); }

 private:
  os::UniqueFd file_;
};

}  // namespace tickgrid::os

// Every layer above uses this name, so it needs no qualifier.
namespace tickgrid {
using os::Path;
}  // namespace tickgrid
