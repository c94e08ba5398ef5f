#include "os/build.hpp"

#include <dlfcn.h>
#include <fmt/format.h>
#include <gnu/lib-names.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <set>

#include "base/hash.hpp"
#include "os/library_file.hpp"
#include "os/loaded_objects.hpp"

namespace tickgrid::os {
namespace {

using Objects = std::vector<LoadedObject>;

/// The machines of one cluster may have different releases of these.
bool is_part_of_c_library(const LoadedObject& object) {
  static const std::set<std::string> names{"linux-vdso.so.1", LD_SO,    LIBC_SO,      LIBANL_SO, LIBDL_SO,
                                           LIBPTHREAD_SO,     LIBRT_SO, LIBRESOLV_SO, LIBUTIL_SO};
  return names.contains(object.name);
}

/// The C library and OpenSSL load these at any time, as each machine's own configuration tells them to.
bool is_system_plugin(const LoadedObject& object) {
  const std::string folder = object.path.parent_path().filename();
  return object.name.starts_with("libnss_") || folder == "gconv" || folder == "ossl-modules" || folder == "engines-3";
}

/// A preloaded tracer, for instance, which is then no more a part of the build than the functions that it replaces.
bool only_replaces_c_functions(const LoadedObject& object) {
  static void* const libc = ::dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD);
  const auto is_in_libc = [](const std::string& symbol) { return ::dlsym(libc, symbol.c_str()) != nullptr; };
  return !object.preloaded_symbols.empty() && std::ranges::all_of(object.preloaded_symbols, is_in_libc);
}

bool needs(const LoadedObject& object, const LoadedObject& library) {
  return std::ranges::any_of(object.needed, [&](const std::string& need) { return library.satisfies(need); });
}

/// The executable, then whatever was preloaded or opened with dlopen, then all that those need.
Objects objects_of_build() {
  const Objects loaded = loaded_objects();
  Objects build;
  const auto add = [&](const LoadedObject& object) {
    if (!is_part_of_c_library(object) && std::ranges::count(build, object.path, &LoadedObject::path) == 0)
      build.push_back(object);
  };
  for (auto object = loaded.begin(); object != loaded.end(); ++object) {
    const bool is_dependency =
        std::any_of(loaded.begin(), object, [&](const LoadedObject& earlier) { return needs(earlier, *object); });
    if (!is_dependency && !is_system_plugin(*object) && !only_replaces_c_functions(*object)) add(*object);
  }
  // The runtime needs libm for its own estimates, so the executable's need of it says nothing about the model.
  std::erase(build.front().needed, LIBM_SO);
  for (std::size_t next = 0; next < build.size(); ++next) {
    for (const std::string& need : std::vector(build[next].needed)) {
      const auto found = std::ranges::find_if(loaded, [&](const LoadedObject& other) { return other.satisfies(need); });
      if (found != loaded.end()) add(*found);
    }
  }
  return build;
}

struct FixedBuild {
  FixedBuild() : objects(objects_of_build()), id(objects.front().gnu_build_id) {
    ensure(!id.empty(), "this program has no build id: link it with -Wl,--build-id");
    std::string library_ids;
    for (const LoadedObject& library : std::span(objects).subspan(1)) {
      const std::string library_id = files.emplace_back(library).id();
      library_ids += library_id + " ";
      library_list += fmt::format("\n  {} {}", library_id, library.path.string());
    }
    id += fmt::format("-{:016x}", hash_pair(hash_loaded_parts(open_to_read("/proc/self/exe")), hash_text(library_ids)));
  }

  Objects objects;
  std::string id;
  std::string library_list;
  std::deque<LibraryFile> files;
};

const FixedBuild& fixed_build() {
  static const FixedBuild build;
  return build;
}

[[noreturn]] void refuse_library(const Path& path) {
  throw std::runtime_error(
      fmt::format("the library {} was loaded or overwritten while the model was running, so the code is no longer "
                  "that of build {}; a model must load its libraries in its constructor",
                  path.string(), build_id()));
}

void require_all_among(const Objects& objects, const Objects& others) {
  for (const LoadedObject& object : objects) {
    const auto is_same = [&](const LoadedObject& other) {
      return other.path == object.path && other.gnu_build_id == object.gnu_build_id;
    };
    if (std::ranges::none_of(others, is_same)) refuse_library(object.path);
  }
}

}  // namespace

const std::string& build_id() { return fixed_build().id; }

std::string list_build_libraries() { return fixed_build().library_list; }

void require_unchanged_build() {
  for (const LibraryFile& file : fixed_build().files) {
    if (file.has_changed()) refuse_library(file.path());
  }
  static std::atomic<u64> accepted_hash = 0;
  const u64 hash = hash_loaded_objects();
  if (hash == accepted_hash) return;
  const Objects& fixed = fixed_build().objects;
  const Objects now = objects_of_build();
  require_all_among(now, fixed);
  require_all_among(fixed, now);
  accepted_hash = hash;
}

}  // namespace tickgrid::os
