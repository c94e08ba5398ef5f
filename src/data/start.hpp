#pragma once

#include "cluster/folders/beginning_folder.hpp"
#include "cluster/settings/arguments.hpp"
#include "data/input_order.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "scenario/input_log.hpp"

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

/// Adds those of `--inputs`, which may repeat the run's own, as a log does to which lines have been added. All must be
/// after the tick `past`, and what names no tick is bound to `usual_tick`, if that is set. Throws a UserError.
void add_further_inputs(const Scenario& scenario, const cluster::StartArguments& arguments, Acceptance acceptance,
                        Tick past, const scenario::UsualTick& usual_tick, InputOrder& order);

/// Only the run's cells show some inputs to be a mistake, so it is computed here as far as the last that may be one.
/// Throws a UserError.
void weigh_added_inputs(const Scenario& scenario, RunSource* source,
                        const std::optional<protocol::Manifest>& checkpoint, const Path& file, const InputOrder& order);

/// Adds the arguments' inputs to the excerpt's, and checks that this build may go on from its checkpoint. `source` has
/// the chunks of that, and is null if there is none. What names no tick is bound to the next. But if the
/// checkpoint `is_present`, a change of the weather follows those that the run has just been sent. Throws a UserError.
void plan_branch(const Scenario& scenario, RunSource* source, const cluster::StartArguments& arguments, bool resumes,
                 protocol::Excerpt& excerpt, bool is_present = false);

/// As in Origin, for a run that goes on from the excerpt's checkpoint. Call it before the inputs are planned.
Tick last_live_input_tick(const protocol::Excerpt& excerpt);

/// For an excerpt that has been planned. If its origin names its own run, it is an AmendedRun's, and supersedes that.
protocol::Beginning beginning_of_branch(protocol::Excerpt excerpt, const cluster::StartArguments& arguments);

/// Whoever goes back to an earlier tick may mean to do without them, and leaving them out of `--inputs` does not.
void tell_of_later_inputs(std::string_view source, const std::vector<protocol::Input>& inputs, Tick past);

}  // namespace tickgrid::data
