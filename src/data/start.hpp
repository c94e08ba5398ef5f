#pragma once

#include "cluster/folders/beginning_folder.hpp"
#include "cluster/settings/arguments.hpp"
#include "data/snapshots/snapshot_source.hpp"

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

/// Adds the arguments' inputs to the excerpt's, and checks that this build may go on from its checkpoint. `source` has
/// the chunks of that, and is null if there is none. What names no tick is bound to the next. But if the
/// checkpoint `is_present`, a change of the weather follows those that the run has just been sent. Throws a UserError.
void plan_branch(const Scenario& scenario, RunSource* source, const cluster::StartArguments& arguments, bool resumes,
                 protocol::Excerpt& excerpt, bool is_present = false);

/// For an excerpt that has been planned. If its origin names its own run, it is an AmendedRun's, and supersedes that.
protocol::Beginning beginning_of_branch(protocol::Excerpt excerpt, const cluster::StartArguments& arguments);

/// Whoever goes back to an earlier tick may mean to do without them, and leaving them out of `--inputs` does not.
void tell_of_later_inputs(std::string_view source, const std::vector<protocol::Input>& inputs, Tick past);

}  // namespace tickgrid::data
