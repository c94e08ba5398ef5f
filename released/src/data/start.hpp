#pragma once

#include "cluster/arguments.hpp"
#include "cluster/beginning_folder.hpp"
#include "data/snapshot_source.hpp"

namespace tickgrid::data {

/// What `up`, `init` or `reference` starts from, once it has been read and found to fit together.
struct Start {
  /// `run_folder` is where the run is kept, if anywhere. `ticks` is the option of that name. Throws a UserError.
  static Start read(const cluster::StartArguments& arguments, const Path& run_folder, std::optional<Tick> ticks,
                    scenario::Models models);

  Scenario scenario;
  /// Null without `--from`.
  std::unique_ptr<SnapshotSource> snapshot;
  /// Nothing without `--from` and `--inputs`.
  std::optional<cluster::OfferedBeginning> offered;
};

}  // namespace tickgrid::data
