#pragma once

#include <memory>

#include "os/files.hpp"

namespace tickgrid::os {

/// A folder that only its owner can enter, among the temporary files. It goes with this object, or with the process if
/// SIGINT, SIGTERM, SIGHUP or SIGPIPE ends that. After any other death the next ScratchFolder removes it.
class ScratchFolder {
 public:
  /// A process may have one at a time that takes the signals. One that has its own use for them leaves them alone.
  enum class Signals : bool { left_alone, taken };

  explicit ScratchFolder(Signals signals = Signals::taken);
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder();

  const Path& path() const { return path_; }
  const FolderLock& lock() const { return *lock_; }

 private:
  Signals signals_;
  Path path_;
  std::unique_ptr<FolderLock> lock_;
};

}  // namespace tickgrid::os
