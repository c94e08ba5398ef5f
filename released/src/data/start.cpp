#include "data/start.hpp"

#include <fmt/format.h>

#include <set>

#include "data/replay.hpp"
#include "data/snapshot_index.hpp"
#include "grid/large_input.hpp"
#include "os/build.hpp"
#include "protocol/memory/inputs.hpp"
#include "scenario/input_log.hpp"

namespace tickgrid::data {
namespace {

Scenario scenario_of_branch(const cluster::StartArguments& arguments, const Scenario& of_snapshot,
                            scenario::Models models) {
  if (arguments.scenario.empty()) return of_snapshot;
  const Path copy = scenario::scenario_copy_in(arguments.from);
  Scenario given =
      scenario::load_scenario(arguments.scenario, models, Acceptance::accepted, scenario::Notes::show, copy);
  if (given.ticks > of_snapshot.ticks) scenario::vet_added_ticks(given, of_snapshot, arguments.scenario);
  return given;
}

/// None if it is too large, and the model cannot condense it.
std::vector<std::string> parts_in_log(const Scenario& scenario, const std::string& json) {
  if (json.size() <= protocol::kMaxInputBytes) return {json};
  return grid::condense_input(*scenario.kernel, json, protocol::kMaxInputBytes, Acceptance::accepted);
}

/// A file's inputs, each in a form that fits the log.
std::vector<protocol::Input> as_logged(const std::vector<protocol::Input>& given, const Scenario& scenario,
                                       const Path& file) {
  std::vector<protocol::Input> inputs;
  for (const protocol::Input& input : given) {
    const std::vector<std::string> parts = parts_in_log(scenario, input.json);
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
  const std::size_t inherited = inputs.size();
  std::multiset<std::pair<Tick, std::string>> known;
  for (const protocol::Input& input : inputs) known.emplace(input.tick, input.json);
  // The model takes both kinds in the order of their ticks, as the run will.
  std::size_t added = 0;
  const auto inherit_through = [&](Tick tick) {
    try {
      for (; added < inherited && inputs[added].tick <= tick; ++added)
        grid::add_input(*model, inputs[added].json, inputs[added].tick);
    } catch (const UserError& error) {
      throw UserError(fmt::format("{}: with these, the snapshot's input of tick {} is refused: {}", file.string(),
                                  inputs[added].tick, error.what()));
    }
  };
  const auto is_repeat = [&](const protocol::Input& input) {
    inherit_through(input.tick);
    const std::vector<std::string> parts = parts_in_log(scenario, input.json);
    const auto is_known = [&](const std::string& part) { return known.contains({input.tick, part}); };
    if (parts.empty() || !std::ranges::all_of(parts, is_known)) return false;
    for (const std::string& part : parts) known.extract({input.tick, part});
    return true;
  };
  for (protocol::Input& input :
       as_logged(scenario::add_inputs(*model, scenario, file, os::read_required_file(file), acceptance, is_repeat),
                 scenario, file)) {
    if (known.extract({input.tick, input.json})) continue;
    if (input.tick <= past) {
      throw UserError(
          fmt::format("{}: an input's `tick` is {}, but the snapshot is of tick {}; bind it to a later tick, or take a "
                      "snapshot of an earlier --tick",
                      file.string(), input.tick, past));
    }
    inputs.push_back(std::move(input));
  }
  inherit_through(std::numeric_limits<Tick>::max());
  u64 bytes = 0;
  for (const protocol::Input& input : protocol::plan_inputs(inputs)) bytes += logged_bytes(input);
  if (inputs.size() > inherited && bytes > protocol::kMostInputLogBytes)
    throw UserError(fmt::format("{}: a run's inputs may take {} MiB in all; put some in the scenario", file.string(),
                                protocol::kMostInputLogBytes / MiB));
}

/// Whether the snapshot's run was forced to go on with this build, after that tick at the latest.
bool was_forced(std::span<const protocol::Build> builds, Tick tick) {
  return !builds.empty() && builds.back().first_tick <= tick + 1 && builds.back().id == os::build_id() &&
         builds.back().basis == protocol::Build::Basis::forced;
}

/// The builds that computed the snapshot's tick, and then this one.
std::vector<protocol::Build> builds_of_branch(std::vector<protocol::Build> builds, Tick tick, bool is_forced) {
  using enum protocol::Build::Basis;
  const bool is_known = std::ranges::count(builds_of_tick(builds, tick), os::build_id()) > 0;
  std::erase_if(builds, [&](const protocol::Build& build) { return build.first_tick > tick; });
  if (builds.empty() && tick != kNoTick) builds = {{cluster::kUnknownBuild}};
  // That names an entry of the other run's log.
  for (protocol::Build& build : builds) build.forced_at = {};
  if (!builds.empty() && builds.back().id != os::build_id())
    builds.push_back({os::build_id(), tick + 1, is_forced && !is_known ? forced : verified});
  return builds;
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
  const bool is_forced = arguments.force_upgrade || was_forced(excerpt.builds, past);
  if (!resumes && !is_forced) require_same_model(start.scenario, excerpt, "--force-upgrade");

  start.offered = {{{.planned_inputs = std::move(excerpt.inputs)}, std::move(excerpt.checkpoint)}};
  if (!start.snapshot) return start;
  protocol::Beginning& beginning = start.offered->beginning;
  beginning.founding.origin = {excerpt.run, past};
  beginning.founding.builds = builds_of_branch(std::move(excerpt.builds), past, is_forced);
  beginning.founding.refused_inputs = std::move(excerpt.refused_inputs);
  beginning.is_paused = arguments.keep_pause && excerpt.is_paused;
  start.offered->chunks = start.snapshot->chunks_folder();
  return start;
}

}  // namespace tickgrid::data
