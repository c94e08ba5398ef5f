// The executable and the shared libraries in this process, as the dynamic linker has mapped them.
#pragma once

#include <string>
#include <vector>

#include "os/files.hpp"

namespace tickgrid::os {

struct LoadedObject {
  /// Empty for the executable.
  Path path;
  /// The linker's hash of the object, in hex. Empty if it was linked without one.
  std::string gnu_build_id;
  /// Its DT_SONAME, or else the name of its file.
  std::string name;
  /// The names or paths of the libraries that it was linked against.
  std::vector<std::string> needed;
  /// The symbols that it defines. They are listed only if it was preloaded.
  std::vector<std::string> preloaded_symbols;

  bool satisfies(const std::string& need) const { return need == name || need == path || need == path.filename(); }
};

/// In the order of loading: the executable is first, and each dependency comes after the object that brought it in.
std::vector<LoadedObject> loaded_objects();

/// Changes whenever an object is loaded or unloaded, or its GNU build id is overwritten. It allocates nothing.
u64 hash_loaded_objects();

}  // namespace tickgrid::os
