#pragma once

#include <atomic>

#include "os/loaded_objects.hpp"

namespace tickgrid::os {

/// Of an executable or a library. Stripping the file does not change it.
u64 hash_loaded_parts(const UniqueFd& file);

/// The file of a loaded library. Its GNU build id is not enough, since a file can change and keep that.
class LibraryFile {
 public:
  explicit LibraryFile(const LoadedObject& library);

  const Path& path() const { return path_; }
  /// It covers the parts that are loaded, so stripping the file does not change it.
  std::string id() const;
  /// Whether it has been overwritten in place. That costs a system call, and a reading only if its times are new.
  bool has_changed() const;

 private:
  const Path path_;
  const std::string gnu_build_id_;
  const UniqueFd file_;
  mutable std::atomic<u64> stamp_;
  const u64 hash_;
};

}  // namespace tickgrid::os
