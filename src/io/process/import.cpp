#include "io/process/import.hpp"

#include <fmt/format.h>
#include <sys/mman.h>

#include <set>

#include "base/hash.hpp"
#include "io/process/python.hpp"

namespace tickgrid {
namespace {

namespace fs = std::filesystem;

Path with_suffix(const Path& stem, std::string_view suffix) { return fmt::format("{}.{}", stem.string(), suffix); }

/// Nothing for a user with no home.
std::optional<Path> cache_folder() {
  const char* cache = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  if (cache == nullptr && home == nullptr) return std::nullopt;
  return (cache != nullptr ? Path(cache) : Path(home) / ".cache") / "tickgrid";
}

/// The sources count with the files beside them that share their names, where rasters keep their projections.
u64 fingerprint_of(const Import& import, const Path& folder) {
  u64 fingerprint = hash_text(import.program);
  for (const std::string& argument : import.arguments) fingerprint = hash_pair(fingerprint, hash_text(argument));
  std::set<std::string> stamps;
  for (const std::string& source : import.sources) {
    const Path path = fs::absolute(folder / source).lexically_normal();
    std::error_code ignored;
    for (const auto& file : fs::directory_iterator(path.parent_path(), ignored)) {
      if (!file.path().filename().string().starts_with(path.stem().string())) continue;
      stamps.insert(fmt::format("{} {} {}", file.path().string(), file.file_size(ignored),
                                file.last_write_time(ignored).time_since_epoch().count()));
    }
  }
  for (const std::string& stamp : stamps) fingerprint = hash_pair(fingerprint, hash_text(stamp));
  return fingerprint;
}

}  // namespace

std::optional<ImportFiles> find_import(const Path& stem) {
  std::optional<std::string> index = read_file(with_suffix(stem, "index"));
  if (!index) return std::nullopt;
  return ImportFiles{stem, std::move(*index), map_file(open_to_read(with_suffix(stem, "pages")))};
}

void keep_import(const ImportFiles& files, const Path& stem) {
  replace_file(with_suffix(stem, "pages"), files.pages.text(), Keeping::durable);
  replace_file(with_suffix(stem, "index"), files.index, Keeping::durable);
}

ImportFiles run_import(const Import& import, const Path& folder, const std::string& table) {
  const std::optional<Path> cache = cache_folder();
  const Path stem = cache.value_or("") / fmt::format("import-{:016x}", fingerprint_of(import, folder));
  if (auto known = cache ? find_import(stem) : std::nullopt; known && fs::exists(with_suffix(stem, "pages")))
    return std::move(*known);

  const UniqueFd records(::memfd_create("import", MFD_CLOEXEC));
  Python(import.program, import.arguments, folder, records.get()).finish(table + ".");
  ImportFiles files = pack_import(stem, map_file(records).span());
  if (!cache) return files;
  try {
    create_writable_folder(*cache);
    keep_import(files, stem);
  } catch (const UserError& error) {
    fmt::print(stderr, "the import will be run again next time: {}\n", error.what());
  }
  return files;
}

}  // namespace tickgrid
