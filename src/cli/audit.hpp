// Compares what a run's log says is saved with what lies in the stores' folders.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "grid/scenario.hpp"
#include "protocol/log.hpp"
#include "runtime/process/files.hpp"

namespace tickgrid::cli {

/// Stores' folders, by the name of their machine.
using StoreFolders = std::map<std::string, Path>;

struct AuditReport {
  std::vector<std::string> lines;
  /// False if something is known to be damaged or lost.
  bool sound = true;
  /// False if the log was not available, so that a missing chunk would have gone unnoticed.
  bool complete = true;

  void fail(std::string line) {
    lines.push_back(std::move(line));
    sound = false;
  }
};

class Audit {
 public:
  /// Opens every file at once, because a live run soon deletes a checkpoint. Copies on stores that are not among
  /// `folders` cannot be checked, and are assumed to be sound.
  Audit(const protocol::RunState& log, const StoreFolders& folders);

  AuditReport report(const Kernel& model) const;
  /// Reads a chunk that the log refers to. Throws if none of the folders has a sound copy.
  Bytes read(const protocol::ChunkRef& chunk) const;

 private:
  struct Copy {
    Path path;
    runtime::UniqueFd file;
  };

  void open(const protocol::ChunkRef& chunk, const StoreFolders& folders);
  void check_checkpoint(const protocol::Manifest& manifest, bool needed, const Kernel& model,
                        AuditReport& report) const;
  /// Returns the chunk's bytes, if any of the folders has a sound copy. If the chunk is `needed`, it is a failure for
  /// fewer than a quorum of its copies to be left.
  std::optional<Bytes> check_chunk(const protocol::ChunkRef& chunk, bool needed, AuditReport& report) const;

  protocol::RunMetadata metadata_;
  std::map<protocol::ChunkName, std::vector<Copy>> copies_;
};

/// Checks each file against its own checksum, for when the log is not available. This cannot find a missing file.
AuditReport audit_files(const StoreFolders& folders);

}  // namespace tickgrid::cli
