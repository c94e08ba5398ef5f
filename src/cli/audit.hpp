// Compares what a run's log says is saved with what lies in the stores' folders.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "grid/scenario.hpp"
#include "io/process/files.hpp"
#include "protocol/log.hpp"

namespace tickgrid {

/// Stores' folders, by the name of their machine.
using StoreFolders = std::map<std::string, Path>;

struct AuditReport {
  std::vector<std::string> lines;
  bool sound = true;
  /// Whether it is known to be sound, if nothing has failed.
  bool decided = true;
  /// Whether everything that the run keeps was in sight.
  bool complete = true;
  /// The chunks that are needed, and of which no sound copy was in sight.
  std::size_t unseen_chunks = 0;

  void fail(std::string line) {
    lines.push_back(std::move(line));
    sound = false;
  }
  void doubt(std::string line) {
    lines.push_back(std::move(line));
    decided = false;
  }
};

class Audit {
 public:
  /// Opens every file at once, because a live run soon deletes a checkpoint. Stores that are not among `folders` are
  /// out of sight, and the report is then not complete.
  Audit(const RunState& log, const StoreFolders& folders);

  AuditReport report(const Kernel& model) const;
  /// One of the log's chunks. Throws if no copy in sight is sound.
  Bytes read(const ChunkRef& chunk) const;

 private:
  struct Copy {
    Path path;
    UniqueFd file;
  };

  void open(const ChunkRef& chunk, const StoreFolders& folders);
  void check_checkpoint(const Manifest& manifest, bool needed, const Kernel& model, AuditReport& report) const;
  /// The chunk's bytes, if any copy in sight is sound. If it is `needed`, fewer than a quorum is a failure.
  std::optional<Bytes> check_chunk(const ChunkRef& chunk, bool needed, AuditReport& report) const;

  Books books_;
  std::map<ChunkName, std::vector<Copy>> copies_;
};

/// Without the log: checks each file against its own checksum, which cannot show that one is missing.
AuditReport audit_files(const StoreFolders& folders);

}  // namespace tickgrid
