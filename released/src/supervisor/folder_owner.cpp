#include "supervisor/folder_owner.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/hash.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::supervisor {
namespace {

constexpr std::array kOwnerFiles{"owner", "owner-copy"};
constexpr std::string_view kMarkPrefix = "belongs-to-";

std::string file_contents(const FolderOwner& owner) {
  const std::string lines =
      fmt::format("role: {}\nrun: {}\nscenario: {:016x}\n", owner.role, owner.run.name, owner.run.scenario);
  return fmt::format("{}checksum: {:016x}\n", lines, hash_text(lines));
}

std::optional<FolderOwner> parse_owner(const std::string& contents) {
  std::istringstream lines(contents);
  const auto next_value = [&] {
    std::string value;
    std::getline(lines, value, ' ');
    std::getline(lines, value);
    return value;
  };
  const FolderOwner owner{next_value(), {next_value(), std::strtoull(next_value().c_str(), nullptr, 16)}};
  return file_contents(owner) == contents ? std::optional(owner) : std::nullopt;
}

/// An empty file whose name stands for the owner. What takes the contents of both owner files, as a power cut does
/// after they were copied, leaves the names in a folder.
Path mark_of(const Path& folder, const FolderOwner& owner) {
  return folder / fmt::format("{}{:016x}", kMarkPrefix, hash_text(file_contents(owner)));
}

std::vector<Path> marks_in(const Path& folder) {
  std::vector<Path> marks;
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(folder, absent)) {
    if (entry.path().filename().string().starts_with(kMarkPrefix)) marks.push_back(entry.path());
  }
  return marks;
}

bool is_marked_for(const Path& folder, const FolderOwner& owner) {
  return marks_in(folder) == std::vector{mark_of(folder, owner)};
}

void leave_mark(const Path& folder, const FolderOwner& owner) try {
  const Path mark = mark_of(folder, owner);
  for (const Path& other : marks_in(folder)) {
    if (other != mark) std::filesystem::remove(other);
  }
  if (!std::filesystem::exists(mark)) os::replace_file(mark, "", os::Durability::durable);
} catch (const std::exception&) {
  // The disk may be full, and the owner files are enough to start.
}

/// A store's or an etcd member's.
bool holds_data(const Path& folder) {
  std::error_code absent;
  const std::filesystem::directory_iterator entries(folder, absent);
  return std::any_of(begin(entries), end(entries), [](const Path& path) {
    return path.extension() == ".chunk" || path.filename() == "witness" || path.filename() == "member";
  });
}

std::string describe(const FolderOwner& owner) {
  return fmt::format("{} of run {} (scenario {:016x})", owner.role, owner.run.name, owner.run.scenario);
}

}  // namespace

RunIdentity RunIdentity::of_cluster(std::string_view cluster, u64 scenario) {
  return {std::string(cluster.substr(0, cluster.find('/'))), scenario};
}

std::optional<FolderOwner> read_owner(const Path& folder) {
  for (const char* name : kOwnerFiles) {
    if (auto owner = parse_owner(os::read_file(folder / name).value_or(""))) return owner;
  }
  // A file that cannot be read is not a damaged one.
  for (const char* name : kOwnerFiles) {
    std::error_code unknown;
    if (std::filesystem::exists(folder / name, unknown) || unknown) os::read_required_file(folder / name);
  }
  return std::nullopt;
}

std::vector<Path> find_damaged_owner_files(const Path& folder) {
  std::vector<Path> files;
  for (const char* name : kOwnerFiles) {
    if (const auto contents = os::read_file(folder / name); contents && !parse_owner(*contents))
      files.push_back(folder / name);
  }
  return files;
}

bool is_nameless(const Path& folder, const FolderOwner& owner) {
  // The owner is written before any data, so this order is safe while the folder is being claimed.
  return holds_data(folder) && !read_owner(folder) && !is_marked_for(folder, owner);
}

void refuse_other_owner(const Path& folder, const FolderOwner& owner) {
  if (is_nameless(folder, owner)) {
    throw UserError(
        fmt::format("{}: holds data, but neither `owner` nor `owner-copy` says whose; put one of them back, or give "
                    "{} an empty folder",
                    folder.string(), describe(owner)));
  }
  const std::optional<FolderOwner> found = read_owner(folder);
  if (!found || *found == owner) return;
  throw UserError(fmt::format("{}: belongs to {}, not to {}; give each its own folder, or an empty one",
                              folder.string(), describe(*found), describe(owner)));
}

void claim_folder(const Path& folder, const FolderOwner& owner, const Notify& notify) {
  refuse_other_owner(folder, owner);
  const std::string contents = file_contents(owner);
  for (const char* name : kOwnerFiles) {
    if (os::read_file(folder / name) == contents) {
      // Both may just have been put back by hand, and one power cut would then take both.
      ::fsync(os::open_to_read(folder / name).get());
      continue;
    }
    if (std::error_code unknown; std::filesystem::exists(folder / name, unknown))
      notify(fmt::format("{} is damaged, and is written anew for {}", (folder / name).string(), describe(owner)));
    try {
      os::replace_file(os::create_writable_folder(folder) / name, contents, os::Durability::durable);
    } catch (const UserError&) {
      // One of them is enough to start on a disk that is full.
      if (read_owner(folder) != owner && !is_marked_for(folder, owner)) throw;
    }
  }
  leave_mark(folder, owner);
}

}  // namespace tickgrid::supervisor
