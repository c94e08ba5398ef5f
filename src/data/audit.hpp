// Compares what a run's log says is saved with what lies in the stores' folders.
#pragma once

#include <map>

#include "base/bytes.hpp"
#include "grid/model/scenario.hpp"
#include "os/files.hpp"
#include "protocol/excerpt.hpp"

namespace tickgrid::data {

/// Stores' folders, by the name of their machine.
using StoreFolders = std::map<std::string, Path>;

struct AuditReport {
  std::vector<std::string> lines;
  /// False if something is known to be damaged or lost.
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

/// Gives nothing if there is no sound copy.
using ChunkReader = std::function<std::optional<Bytes>(const protocol::ChunkRef&)>;

/// Checks that the chunks add up to the tick that was published. The report calls it "`kind` tick T".
void audit_checkpoint(std::string_view kind, const protocol::Manifest& manifest, const Kernel& model,
                      const ChunkReader& read, AuditReport& report);

/// If some tick up to the excerpt's checkpoint has been computed by a lone replica only, computes them all again.
void audit_unchecked_tick(const Scenario& scenario, const protocol::Excerpt& excerpt, AuditReport& report);

class Audit {
 public:
  /// Opens every file at once, because a live run soon deletes a checkpoint. Stores that are not among `folders` are
  /// out of sight, and the report is then not complete.
  Audit(const protocol::RunState& log, const StoreFolders& folders);

  AuditReport report(const Kernel& model) const;

 private:
  struct Copy {
    Path path;
    os::UniqueFd file;
  };

  void open(const protocol::ChunkRef& chunk, const StoreFolders& folders);
  /// Returns the chunk's bytes, if any of the folders has a sound copy. If the chunk is `needed`, it is a failure for
  /// fewer than a quorum of its copies to be left.
  std::optional<Bytes> check_chunk(const protocol::ChunkRef& chunk, bool needed, AuditReport& report) const;

  protocol::RunMetadata metadata_;
  std::map<protocol::ChunkName, std::vector<Copy>> copies_;
};

/// Checks each file against its own checksum, for when the log is not available. This cannot find a missing file.
AuditReport audit_files(const StoreFolders& folders);

}  // namespace tickgrid::data
