#include "os/own_folder.hpp"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <set>
#include <sstream>

#include "os/files.hpp"
#include "os/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::os {
namespace {

namespace fs = std::filesystem;
using Status = struct stat;

constexpr int kMostLinks = 40;

/// Many systems give each user a group of the same name, and a umask that lets it write.
bool is_own_group(gid_t id) {
  std::array<char, 4096> user_text, group_text;
  passwd user{}, *found_user = nullptr;
  group named{}, *found_group = nullptr;
  ::getpwuid_r(::geteuid(), &user, user_text.data(), user_text.size(), &found_user);
  ::getgrgid_r(id, &named, group_text.data(), group_text.size(), &found_group);
  if (found_user == nullptr || found_group == nullptr) return false;
  const std::string_view name = user.pw_name;
  for (char** member = named.gr_mem; *member != nullptr; ++member) {
    if (*member != name) return false;
  }
  return user.pw_gid == id && named.gr_name == name;
}

/// With an access list, the group's bits are the most that the list grants to anybody.
bool lets_others(const Path& folder, const Status& status, mode_t as_group, mode_t as_anybody) {
  if ((status.st_mode & as_anybody) != 0) return true;
  if ((status.st_mode & as_group) == 0) return false;
  return ::getxattr(folder.c_str(), "system.posix_acl_access", nullptr, 0) > 0 || !is_own_group(status.st_gid);
}

/// The operator says that no stranger can reach it, whatever its mode, as is so of a container's own volume.
bool is_on_trusted_volume(const Path& folder) {
  const char* named = std::getenv("TICKGRID_TRUSTED_VOLUMES");
  std::istringstream volumes(named != nullptr ? named : "");
  for (std::string each; std::getline(volumes, each, ':');) {
    std::error_code absent;
    const Path volume = fs::canonical(each, absent);
    if (!absent && std::ranges::mismatch(volume, folder).in1 == volume.end()) return true;
  }
  return false;
}

/// Follows a path as the kernel would, and checks each step before it takes the next.
class Walk {
 public:
  /// With a `mode`, it creates what is missing.
  Walk(const Path& path, std::optional<mode_t> mode) : wanted_(path), mode_(mode) {
    for (Path above = own_executable(); above.has_relative_path();) {
      if (Status status{}; ::stat(above.c_str(), &status) == 0) trusted_.insert(status.st_uid);
      above_program_.insert(above = above.parent_path());
    }
    trusted_.insert(status_of("/").st_uid);
    if (path.empty()) fail(ENOENT);
    follow(fs::absolute(path));
  }

  const Path& end() const { return at_; }

  /// In a sticky folder others can add names, but can take none away.
  void require_closed(bool may_be_sticky) const {
    const Status status = status_of(at_);
    if (may_be_sticky && ((status.st_mode & S_ISVTX) != 0 || above_program_.contains(at_))) return;
    if (!lets_others(at_, status, S_IWGRP, S_IWOTH) || is_on_trusted_volume(at_)) return;
    for (Path above = at_.parent_path(); above.has_relative_path(); above = above.parent_path()) {
      if (!lets_others(above, status_of(above), S_IXGRP, S_IXOTH)) return;
    }
    throw UserError(
        fmt::format("{0}: other users may write in {1}; use another folder, or run `chmod go-w {1}`, or if it is a "
                    "container's own volume, name it in TICKGRID_TRUSTED_VOLUMES",
                    wanted_.string(), at_.string()));
  }

 private:
  void follow(const Path& path) {
    for (const Path& name : path) {
      if (name == "/") {
        at_ = name;
      } else if (name == "..") {
        at_ = at_.parent_path();
      } else if (name != "." && !name.empty()) {
        enter(at_ / name);
      }
    }
  }

  void enter(const Path& next) {
    require_closed(true);
    if (Status status{}; mode_ && ::lstat(next.c_str(), &status) != 0) create(next, *mode_);
    const Status status = status_of(next);
    if (!trusted_.contains(status.st_uid)) {
      throw UserError(fmt::format("{}: {} belongs to another user (uid {}); use a folder of your own", wanted_.string(),
                                  next.string(), status.st_uid));
    }
    if (S_ISLNK(status.st_mode)) {
      if (++links_ > kMostLinks) fail(ELOOP);
      // A link to nowhere may be to a disk that is not mounted.
      const std::optional<mode_t> mode = std::exchange(mode_, std::nullopt);
      follow(fs::read_symlink(next));
      mode_ = mode;
    } else {
      if (!S_ISDIR(status.st_mode)) fail(ENOTDIR);
      at_ = next;
    }
  }

  void create(const Path& folder, mode_t mode) const {
    if (::mkdir(folder.c_str(), mode) != 0 && errno != EEXIST) fail(errno);
    ::fsync(open_to_read(folder.parent_path()).get());
  }

  Status status_of(const Path& path) const {
    Status status{};
    if (::lstat(path.c_str(), &status) != 0) fail(errno);
    return status;
  }

  [[noreturn]] void fail(int error) const {
    refuse_path(wanted_, mode_ ? "create the folder" : "open the folder", error);
  }

  Path wanted_;
  std::optional<mode_t> mode_;
  std::set<uid_t> trusted_{0, ::geteuid()};
  std::set<Path> above_program_;
  Path at_;
  int links_ = 0;
};

Path create_folder(const Path& path, mode_t mode, bool may_be_sticky) {
  const Walk walk(path, mode);
  walk.require_closed(may_be_sticky);
  if (::access(walk.end().c_str(), W_OK | X_OK) != 0) {
    throw UserError(
        fmt::format("{}: cannot write in the folder: {}", path.string(), std::system_category().message(errno)));
  }
  return walk.end();
}

}  // namespace

void refuse_path(const Path& path, std::string_view action, int error) {
  const std::string message =
      fmt::format("{}: cannot {}: {}", path.string(), action, std::system_category().message(error));
  if (error == ENOSPC || error == EDQUOT || error == EIO) throw DiskError(message);
  throw UserError(message);
}

Path require_own_folder(const Path& path) {
  const Walk walk(path, std::nullopt);
  walk.require_closed(false);
  return walk.end();
}

Path create_writable_folder(const Path& path) { return create_folder(path, 0755, false); }

Path create_private_folder_if_absent(const Path& path) { return create_folder(path, 0700, false); }

Path create_private_folder(const Path& path) {
  Path folder = create_private_folder_if_absent(path);
  std::error_code not_ours;
  fs::permissions(folder, fs::perms::group_all | fs::perms::others_all, fs::perm_options::remove, not_ours);
  return folder;
}

Path create_output_folder(const Path& path) { return create_folder(path, 0755, true); }

}  // namespace tickgrid::os
