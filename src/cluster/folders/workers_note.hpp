// What workers an `up` has, or had last, so that an amendment can be weighed against them while it is down too.
#pragma once

#include "os/files.hpp"

namespace tickgrid::cluster {

struct WorkersNote {
  /// A shard's replicas count as one.
  u32 count = 0;
  u32 threads = 0;
  u64 memory_bytes = 0;  ///< of each
};

/// A folder that cannot be written stops nothing.
void note_workers(const Path& run_folder, const WorkersNote& workers);
/// Nothing for any other folder, or if the note is damaged.
std::optional<WorkersNote> workers_noted_in(const Path& run_folder);

}  // namespace tickgrid::cluster
