#include "scenario/import.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <sstream>

#include "base/hash.hpp"
#include "os/python.hpp"
#include "scenario/source_stamp.hpp"

namespace tickgrid::scenario {
namespace {

namespace fs = std::filesystem;

Path with_suffix(const Path& stem, std::string_view suffix) { return fmt::format("{}.{}", stem.string(), suffix); }

/// A variable that is empty or relative counts as unset, as the XDG specification asks.
std::optional<Path> folder_in(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr && Path(value).is_absolute() ? std::optional<Path>(value) : std::nullopt;
}

/// Nothing for a user with no home.
std::optional<Path> cache_folder() {
  if (const auto cache = folder_in("XDG_CACHE_HOME")) return *cache / "tickgrid";
  if (const auto home = folder_in("HOME")) return *home / ".cache" / "tickgrid";
  return std::nullopt;
}

/// The name of the import's files in the cache, which keeps only the output for the latest version of the sources.
std::string cache_name(const Import& import, const Path& folder) {
  u64 key = hash_pair(hash_text(import.program), hash_text(folder.string()));
  for (const std::string& argument : import.arguments) key = hash_pair(key, hash_text(argument));
  return fmt::format("import-{:016x}", key);
}

/// `listed` is an import's first record.
std::vector<Path> paths_listed(const Path& folder, const std::string& listed) {
  std::vector<Path> sources;
  std::istringstream paths(listed);
  for (std::string path; std::getline(paths, path, '\0');) sources.push_back(folder / path);
  return sources;
}

/// The file `.sources`: a line that ties the output and its notes to the state of its sources, and then their list.
std::string sources_file(const grid::ImportFiles& files, const std::string& printed, const SourceStamp& stamp,
                         const std::string& listed) {
  const u64 output = hash_pair(hash_text(files.index), hash_text(printed));
  return fmt::format("{:016x}\n{}", hash_pair(output, stamp.hash), listed);
}

/// What the import of this entry in the cache has read.
std::vector<Path> sources_of(const Path& stem, const Path& folder) {
  const std::string recorded = os::read_file(with_suffix(stem, "sources")).value_or("");
  return paths_listed(folder, recorded.substr(recorded.find('\n') + 1));
}

/// Whether the cache's entry says that the sources in `folder`, as they are now, gave these files.
bool vouches_for(const Path& stem, const grid::ImportFiles& files, const Path& folder) {
  const std::optional<std::string> recorded = os::read_file(with_suffix(stem, "sources"));
  if (!recorded) return false;
  const std::string listed = recorded->substr(recorded->find('\n') + 1);
  const std::optional<SourceStamp> stamp = stamp_sources(paths_listed(folder, listed));
  const std::string printed = os::read_file(with_suffix(stem, "notes")).value_or("");
  return stamp && sources_file(files, printed, *stamp, listed) == recorded;
}

std::optional<grid::ImportFiles> find_in_cache(const Path& stem, const Path& folder, Notes notes) {
  try {
    os::require_own_folder(stem.parent_path());
  } catch (const UserError&) {
    return std::nullopt;  // Keeping the import there will fail too, and say why.
  }
  std::optional<grid::ImportFiles> files = find_import(stem);
  if (!files || !vouches_for(stem, *files, folder)) return std::nullopt;
  if (const std::string damage = grid::find_damage(*files); !damage.empty()) {
    fmt::print(stderr, "{}, so the import is run again\n", damage);
    return std::nullopt;
  }
  if (notes == Notes::show) fmt::print(stderr, "{}", os::read_file(with_suffix(stem, "notes")).value_or(""));
  return files;
}

}  // namespace

std::optional<grid::ImportFiles> find_import(const Path& stem) {
  std::optional<std::string> index = os::read_file(with_suffix(stem, "index"));
  if (!index) return std::nullopt;
  return grid::ImportFiles{stem, std::move(*index), os::map_file(os::open_to_read(with_suffix(stem, "pages")))};
}

void keep_import(const grid::ImportFiles& files, const Path& stem) {
  if (const auto kept = find_import(stem); kept && kept->index == files.index && grid::find_damage(*kept).empty())
    return;
  if (const std::string damage = grid::find_damage(files); !damage.empty())
    throw UserError(damage + "; name the scenario's own TOML file, so that its files are imported again");
  os::replace_file(with_suffix(stem, "pages"), files.pages.text(), os::Durability::durable);
  os::replace_file(with_suffix(stem, "index"), files.index, os::Durability::durable);
}

bool was_imported_from(const grid::ImportFiles& files, const Import& import, const Path& folder) {
  const Path real_folder = fs::canonical(folder / ".");
  const Path cache = cache_folder().value_or("");
  // Only the importer knows which files a name stands for. Another scenario's entry may be about others.
  const std::vector<Path> read = sources_of(cache / cache_name(import, real_folder), real_folder);
  std::error_code absent;
  return !read.empty() && std::ranges::any_of(fs::directory_iterator(cache, absent), [&](Path entry) {
    return entry.extension() == ".sources" && vouches_for(entry.replace_extension(), files, real_folder) &&
           stamp_covers(sources_of(entry, real_folder), read);
  });
}

grid::ImportFiles run_import(const Import& import, const Path& folder, const std::string& table, Notes notes) {
  const Path real_folder = fs::canonical(folder / ".");
  const std::optional<Path> cache = cache_folder();
  const Path stem = cache.value_or("") / cache_name(import, real_folder);
  if (auto known = cache ? find_in_cache(stem, real_folder, notes) : std::nullopt) return std::move(*known);

  const auto began = std::chrono::system_clock::now();
  const os::UniqueFd output(::memfd_create("import", MFD_CLOEXEC));
  const std::string printed = os::Python(import.program, import.arguments, folder, output.get()).finish(table + ".");
  if (notes == Notes::show) fmt::print(stderr, "{}", printed);
  const Bytes written = os::map_file(output);
  std::span<const std::byte> records = written.span();
  const std::string listed = grid::take_source_list(records);
  grid::ImportFiles files = grid::pack_import(stem, records);

  // The output is not cached if a source is not a local file, or if one changed while the program was reading it.
  const std::optional<SourceStamp> stamp = stamp_sources(paths_listed(real_folder, listed));
  if (!cache || !stamp || stamp->changed_at > began) return files;
  try {
    os::create_private_folder(*cache);
    keep_import(files, stem);
    os::replace_file(with_suffix(stem, "notes"), printed, os::Durability::durable);
    os::replace_file(with_suffix(stem, "sources"), sources_file(files, printed, *stamp, listed),
                     os::Durability::durable);
  } catch (const UserError& error) {
    fmt::print(stderr, "the import will be run again next time: {}\n", error.what());
  }
  return files;
}

}  // namespace tickgrid::scenario
