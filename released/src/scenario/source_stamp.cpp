#include "scenario/source_stamp.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.hpp"

namespace tickgrid::scenario {
namespace {

namespace fs = std::filesystem;

std::string lower_case(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return char(std::tolower(c)); });
  return text;
}

/// Whether the name is one of the stems, or one of them followed by a dot and anything else.
bool has_stem(const std::string& name, const std::set<std::string>& stems) {
  for (std::size_t dot = name.find('.'); dot != std::string::npos; dot = name.find('.', dot + 1)) {
    if (stems.contains(name.substr(0, dot))) return true;
  }
  return stems.contains(name);
}

/// Each folder is listed once, however many of a mosaic's rasters lie in it.
std::set<Path> with_companions(std::span<const Path> sources) {
  std::set<Path> files(sources.begin(), sources.end());
  std::map<Path, std::set<std::string>> stems_by_folder;
  std::error_code ignored;
  for (const Path& source : sources) {
    stems_by_folder[source.parent_path()].insert(lower_case(source.stem()));
    if (!fs::is_directory(source, ignored)) continue;
    for (const auto& inner :
         fs::recursive_directory_iterator(source, fs::directory_options::follow_directory_symlink)) {
      if (inner.is_regular_file(ignored)) files.insert(inner);
    }
  }
  for (const auto& [folder, stems] : stems_by_folder) {
    for (const auto& sibling : fs::directory_iterator(folder, ignored)) {
      if (has_stem(lower_case(sibling.path().filename()), stems) && sibling.is_regular_file(ignored))
        files.insert(sibling);
    }
  }
  return files;
}

std::chrono::nanoseconds since_epoch(timespec time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// When the path may last have come to lead elsewhere: when a link on the way was made, or a folder was renamed.
std::chrono::nanoseconds redirected_at(const Path& path, std::set<Path>& visited) {
  struct stat status {};
  if (!path.has_relative_path() || !visited.insert(path).second || ::lstat(path.c_str(), &status) != 0) return {};
  std::chrono::nanoseconds latest = redirected_at(path.parent_path(), visited);
  const std::chrono::nanoseconds changed = since_epoch(status.st_ctim);
  if (S_ISLNK(status.st_mode))
    return std::max({latest, changed, redirected_at(path.parent_path() / fs::read_symlink(path), visited)});
  // A change to a folder's entries, which is of no concern here, sets both of its times.
  return S_ISDIR(status.st_mode) && changed != since_epoch(status.st_mtim) ? std::max(latest, changed) : latest;
}

}  // namespace

std::optional<SourceStamp> stamp_sources(std::span<const Path> sources) try {
  SourceStamp stamp;
  std::set<Path> visited;
  for (const Path& file : with_companions(sources)) {
    struct stat status {};
    if (::stat(file.c_str(), &status) != 0) return std::nullopt;
    // `cp -p` and `rsync` restore a modification time. Nobody can set the time of the last status change.
    const std::chrono::nanoseconds changed = since_epoch(status.st_ctim);
    stamp.hash =
        hash_pair(stamp.hash, hash_text(fmt::format("{} {} {} {} {}", file.string(), status.st_ino, status.st_size,
                                                    since_epoch(status.st_mtim).count(), changed.count())));
    const std::chrono::system_clock::time_point latest(std::max(changed, redirected_at(file, visited)));
    stamp.changed_at = std::max(stamp.changed_at, latest);
  }
  return stamp;
} catch (const fs::filesystem_error&) {
  return std::nullopt;
}

bool stamp_covers(std::span<const Path> sources, std::span<const Path> files) {
  std::error_code absent;
  std::set<Path> stamped;
  for (const Path& file : with_companions(sources)) stamped.insert(fs::weakly_canonical(file, absent));
  return std::ranges::all_of(files,
                             [&](const Path& file) { return stamped.contains(fs::weakly_canonical(file, absent)); });
}

}  // namespace tickgrid::scenario
