// Amending the run in the folder of an `up`, while none of its coordinators and stores runs.
#pragma once

#include "data/amendments/amendment.hpp"

namespace tickgrid::data {

/// What the run's log had just before, and its stores may lack.
struct LastWords {
  static LastWords of(RunSource& run);

  protocol::Excerpt excerpt;
  std::string records;
};

/// Commits an amendment that has been vetted, and leaves the rest to cluster::finish_amendment(). The inputs are taken
/// from the stores, which have witnessed every one that was acknowledged, however late. The caller holds the lock.
protocol::Superseded amend_folder(const Path& dir, const Amendment& amendment, LastWords log, scenario::Models models);

}  // namespace tickgrid::data
