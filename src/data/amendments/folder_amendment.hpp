// Amending the run in the folder of an `up`.
#pragma once

#include "data/amendments/amended_run.hpp"

namespace tickgrid::data {

/// As vet(), against the folder's workers. It also refuses a folder that could not take the new run.
void vet_in_folder(const Path& dir, RunSource& run, const Amendment& amendment);

/// Commits an amendment that has been vetted, and leaves the rest to cluster::finish_amendment(). The run is taken
/// from the stores, which have witnessed all that was confirmed, however late. `log` is what the vetting saw. The
/// caller holds the lock, and has ended the coordinators and the stores.
protocol::Superseded amend_folder(const Path& dir, const Amendment& amendment, const protocol::Excerpt& log,
                                  scenario::Models models);

}  // namespace tickgrid::data
