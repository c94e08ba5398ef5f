// What an amended run takes over from before the checkpoint from which it starts.
#pragma once

#include <map>

#include "data/run_source.hpp"

namespace tickgrid::data {

struct InheritedPast {
  /// The run's kept checkpoints before this tick, within a budget, and its records through it, from their last gap on.
  static InheritedPast of(RunSource& run, std::span<const protocol::Build> builds, Tick tick, u64 room_bytes);

  protocol::Past past;
  Tick records = 0;
  /// The bytes of the archives, by their hashes. The run has the other chunks.
  std::map<u64, Bytes> archives;
};

}  // namespace tickgrid::data
