#pragma once

#include "os/files.hpp"
#include "protocol/messages.hpp"

namespace tickgrid::cluster {

/// Word of a run's end, which the machines leave in the cluster's folder as they exit. Where that folder is shared, it
/// reaches one that was frozen or cut off until they had gone.
class Farewell {
 public:
  /// Removes that of the launch before.
  Farewell(const Path& cluster_folder, Tick last_tick);

  /// Says that the run goes on unless a machine has exited since.
  protocol::Ending read() const;
  /// Does nothing if the folder cannot be written.
  void write(const protocol::Ending& ending) const;

 private:
  Path file_;
  Tick last_tick_;
  bool is_stale_;
};

}  // namespace tickgrid::cluster
