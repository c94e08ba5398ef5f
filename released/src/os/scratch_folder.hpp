#pragma once

#include <memory>

#include "os/files.hpp"

namespace tickgrid::os {

/// A folder that only its owner can enter, among the temporary files. It goes with this object, or with the process if
/// SIGINT, SIGTERM, SIGHUP or SIGPIPE ends that. After any other death the next ScratchFolder removes it.
/// A process may have one at a time.
class ScratchFolder {
 public:
  ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder();

  const Path& path() const { return path_; }
  const FolderLock& lock() const { return *lock_; }

 private:
  Path path_;
  std::unique_ptr<FolderLock> lock_;
};

}  // namespace tickgrid::os
