#include "data/start.hpp"

#include <fmt/format.h>

#include <set>

#include "data/replay.hpp"
#include "data/snapshot_index.hpp"
#include "grid/large_input.hpp"
#include "protocol/memory/inputs.hpp"
#include "scenario/input_log.hpp"

namespace tickgrid::data {
namespace {

Scenario scenario_of_branch(const cluster::StartArguments& arguments, const Scenario& of_snapshot,
                            scenario::Models models) {
  if (arguments.scenario.empty()) return of_snapshot;
  Scenario given = scenario::load_scenario(arguments.scenario, models, Acceptance::accepted);
  // The added ticks are new, so the model may refuse what happens in them.
  if (given.ticks > of_snapshot.ticks)
    scenario::load_scenario(arguments.scenario, models, Acceptance::offered, scenario::Notes::skip);
  return given;
}

/// A file's inputs, each in a form that fits the log.
std::vector<protocol::Input> as_logged(std::vector<protocol::Input> given, const Scenario& scenario, const Path& file) {
  std::vector<protocol::Input> inputs;
  for (protocol::Input& input : given) {
    if (input.json.size() <= protocol::kMaxInputBytes) {
      inputs.push_back(std::move(input));
      continue;
    }
    const std::vector<std::string> parts =
        grid::condense_input(*scenario.kernel, input.json, protocol::kMaxInputBytes, Acceptance::accepted);
    if (parts.empty())
      throw UserError(fmt::format("{}: the `input` of tick {} has more than {} bytes; split it", file.string(),
                                  input.tick, protocol::kMaxInputBytes));
    for (const std::string& part : parts) inputs.push_back({.tick = input.tick, .json = part});
  }
  return inputs;
}

/// Adds those of the file. It may repeat the snapshot's own, as a log does to which lines have been added.
void add_further_inputs(const Scenario& scenario, const Path& file, Acceptance acceptance, Tick past,
                        std::vector<protocol::Input>& inputs) {
  const std::unique_ptr<Kernel> model = scenario.kernel->clone();
  std::multiset<std::pair<Tick, std::string>> known;
  for (const protocol::Input& input : inputs) {
    grid::add_input(*model, input.json, input.tick);
    known.emplace(input.tick, input.json);
  }
  for (protocol::Input& input : as_logged(
           scenario::add_inputs(*model, scenario, file, os::read_required_file(file), acceptance), scenario, file)) {
    if (known.extract({input.tick, input.json})) continue;
    if (input.tick <= past) {
      throw UserError(
          fmt::format("{}: an input's `tick` is {}, but the snapshot is of tick {}; bind it to a later tick, or take a "
                      "snapshot of an earlier --tick",
                      file.string(), input.tick, past));
    }
    inputs.push_back(std::move(input));
  }
  u64 bytes = 0;
  for (const protocol::Input& input : protocol::plan_inputs(inputs)) bytes += logged_bytes(input);
  if (bytes > protocol::kMostInputLogBytes)
    throw UserError(fmt::format("{}: a run's inputs may take {} MiB in all; put some in the scenario", file.string(),
                                protocol::kMostInputLogBytes / MiB));
}

}  // namespace

Start Start::read(const cluster::StartArguments& arguments, const Path& run_folder, std::optional<Tick> ticks,
                  scenario::Models models) {
  if (arguments.scenario.empty() && arguments.from.empty())
    throw UserError("SCENARIO is required, unless --from names a snapshot");
  if (!run_folder.empty() && is_snapshot(run_folder))
    throw UserError(fmt::format("{}: is a snapshot; name it with --from, and use another --dir", run_folder.string()));
  Start start;
  if (!arguments.from.empty()) start.snapshot = std::make_unique<SnapshotSource>(arguments.from, models);
  if (start.snapshot && !arguments.accept_incomplete) start.snapshot->require_complete();
  const bool resumes = !run_folder.empty() && scenario::acceptance_in(run_folder) == Acceptance::accepted;
  start.scenario = start.snapshot && (!resumes || arguments.scenario.empty())
                       ? scenario_of_branch(arguments, start.snapshot->scenario(), models)
                       : scenario::load_scenario_for(run_folder, arguments.scenario, models);
  const Tick end = cluster::ticks_to_run(start.scenario, ticks);
  if (!start.snapshot && arguments.inputs.empty()) return start;

  if (start.snapshot && !scenario::differs_only_in_ticks(start.scenario, start.snapshot->scenario())) {
    throw UserError(
        fmt::format("{}: differs from the scenario of the snapshot {} in more than `ticks`; leave it out, and make "
                    "changes with --inputs",
                    arguments.scenario.string(), arguments.from.string()));
  }
  protocol::Excerpt excerpt = start.snapshot ? start.snapshot->excerpt(protocol::kAnyTick) : protocol::Excerpt{};
  const Tick past = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  if (end <= past)
    throw UserError(fmt::format("{}: is of tick {}, so the run must have at least {} ticks; raise `ticks` or --ticks",
                                arguments.from.string(), past, past + 1));
  if (!arguments.inputs.empty())
    add_further_inputs(start.scenario, arguments.inputs,
                       start.snapshot && !resumes ? Acceptance::offered : start.scenario.acceptance, past,
                       excerpt.inputs);
  excerpt.inputs = protocol::plan_inputs(std::move(excerpt.inputs));
  if (!resumes && !arguments.force_upgrade) require_same_model(start.scenario, excerpt, "--force-upgrade");

  start.offered = {{{.planned_inputs = std::move(excerpt.inputs)}, std::move(excerpt.checkpoint)}};
  if (!start.snapshot) return start;
  start.offered->beginning.founding.origin = {excerpt.run, past};
  start.offered->chunks = start.snapshot->chunks_folder();
  return start;
}

}  // namespace tickgrid::data
