// Tells whether a set of files has changed, without reading them.
#pragma once

#include <chrono>
#include <span>

#include "os/files.hpp"

namespace tickgrid::scenario {

struct SourceStamp {
  /// Differs once any of the files has been written, replaced, added or removed, even if it keeps its size and its
  /// modification time.
  u64 hash = 0;
  /// Of the file that changed last, or of a link or a renamed folder on the way to one.
  std::chrono::system_clock::time_point changed_at;
};

/// Covers the sources, the files under a source that is a folder, and the files beside a source that share its stem. A
/// reader looks for those, so one that appears matters although it was never read. Nothing if a source does not exist.
std::optional<SourceStamp> stamp_sources(std::span<const Path> sources);

/// Whether the stamp of the sources shows a change to any of these files.
bool stamp_covers(std::span<const Path> sources, std::span<const Path> files);

}  // namespace tickgrid::scenario
