#include "data/start.hpp"

#include <fmt/format.h>

#include <set>

#include "data/replay.hpp"
#include "data/snapshots/snapshot_index.hpp"
#include "grid/model/judge_input.hpp"
#include "grid/model/large_input.hpp"
#include "grid/model/weather.hpp"
#include "grid/windows/survey.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"
#include "protocol/memory/inputs.hpp"
#include "scenario/input_log.hpp"
#include "scenario/weather_input.hpp"
#include "tickgrid/extras.hpp"

namespace tickgrid::data {
namespace {

Scenario scenario_of_branch(const cluster::StartArguments& arguments, const Scenario& of_snapshot,
                            scenario::Models models) {
  if (arguments.scenario.empty()) return of_snapshot;
  const Path copy = scenario::scenario_copy_in(arguments.from);
  Scenario given =
      scenario::load_scenario(arguments.scenario, models, Acceptance::accepted, scenario::Notes::show, copy);
  if (given.ticks > of_snapshot.ticks)
    scenario::vet_change(of_snapshot.waived, given.waived, arguments.scenario.string());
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

void require_room_in_log(const std::vector<protocol::Input>& inputs, const Path& file) {
  u64 bytes = 0;
  for (const protocol::Input& input : protocol::plan_inputs(inputs)) bytes += logged_bytes(input);
  if (bytes > protocol::kMostInputLogBytes)
    throw UserError(fmt::format("{}: a run's inputs may take {} MiB in all; put some in the scenario", file.string(),
                                protocol::kMostInputLogBytes / MiB));
}

/// Adds those of the file. It may repeat the snapshot's own, as a log does to which lines have been added.
void add_further_inputs(const Scenario& scenario, const cluster::StartArguments& arguments, Acceptance acceptance,
                        Tick past, Tick now, std::vector<protocol::Input>& inputs) {
  const Path& file = arguments.inputs;
  const std::string text = arguments.inputs_text ? *arguments.inputs_text : os::read_required_file(file);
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
      throw UserError(fmt::format("{}: with these, the run's own input of tick {} is refused: {}", file.string(),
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
  for (protocol::Input& input : as_logged(scenario::add_inputs(*model, scenario, file, text, acceptance, is_repeat,
                                                               past != kNoTick ? std::optional(now) : std::nullopt),
                                          scenario, file)) {
    if (known.extract({input.tick, input.json})) continue;
    if (input.tick <= past) {
      throw UserError(
          fmt::format("{}: an input's `tick` is {}, but the snapshot is of tick {}; bind it to a later tick, or leave "
                      "`tick` out to bind it to the next, or start from an earlier --tick",
                      file.string(), input.tick, past));
    }
    inputs.push_back(std::move(input));
  }
  inherit_through(std::numeric_limits<Tick>::max());
  if (inputs.size() > inherited) require_room_in_log(inputs, file);
}

/// Binds it to the tick `now`, and again after each later forecast, which then holds only where this weather does not.
/// The inputs ascend by tick.
void add_weather(const Scenario& scenario, std::span<const Path> files, Tick now,
                 std::vector<protocol::Input>& inputs) {
  const std::string json = scenario::weather_input(scenario, files, now);
  std::set<Tick> ticks{now};
  for (const protocol::Input& input : inputs) {
    if (input.tick > now &&
        extras_of(*scenario.kernel).forecasting->is_forecast(Document::from_json("input", input.json).root()))
      ticks.insert(input.tick);
  }
  if (ticks.size() > 1)
    fmt::print(stderr, "{}: from its beginning on, replaces the forecasts that the run has for later ticks\n",
               files.front().string());
  std::unique_ptr<Kernel> model = scenario.kernel->clone();
  std::ptrdiff_t added = 0;
  for (const Tick tick : ticks) {
    const auto later = std::ranges::upper_bound(inputs, tick, {}, &protocol::Input::tick);
    model = grid::with_weather_inputs(*model, std::span(inputs.begin() + added, later));
    added = later - inputs.begin();
    try {
      grid::add_input(*model->clone(), json, tick, Acceptance::offered);
    } catch (const UserError& error) {
      if (tick == now) throw UserError(fmt::format("{}: {}", files.front().string(), error.what()));
      fmt::print(stderr, "{}: gives way to the run's forecast of tick {}: {}\n", files.front().string(), tick,
                 error.what());
      continue;
    }
    const std::vector<protocol::Input> parts = as_logged({{.tick = tick, .json = json}}, scenario, files.front());
    inputs.insert(later, parts.begin(), parts.end());
  }
  require_room_in_log(inputs, files.front());
}

/// Only the run's cells show some inputs to be a mistake, so it is computed here as far as the last that may be one.
/// The excerpt's inputs are sorted, and `ticks` are those of the new ones.
void weigh_planned_inputs(const Scenario& scenario, RunSource* source, const protocol::Excerpt& excerpt,
                          const Path& file, const std::set<Tick>& ticks) {
  const std::unique_ptr<Kernel> model = scenario.kernel->clone();
  if (extras_of(*model).weighing == nullptr) return;
  for (const protocol::Input& input : excerpt.inputs) grid::add_input(*model, input.json, input.tick);
  std::optional<Replay> replay;
  for (const Tick tick : ticks) {
    const auto survey = [&] {
      fmt::print(stderr, "{}: the input of tick {} could undo much of the run, so it is tried first\n", file.string(),
                 tick);
      if (!replay) {
        replay.emplace(scenario, excerpt.inputs, os::usable_cores());
        if (excerpt.checkpoint) replay->load(*source, *excerpt.checkpoint);
      }
      replay->step_through(tick - 1);
      return grid::survey_of(replay->shard().tiles(), replay->summary().cells, *model, tick - 1);
    };
    if (const auto doubt = tick < scenario.ticks ? grid::weigh_inputs(*model, tick, survey) : std::nullopt)
      throw UserError(fmt::format("{}: the input of tick {}: {}", file.string(), tick, *doubt));
  }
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

void tell_of_later_inputs(std::string_view source, const std::vector<protocol::Input>& inputs, Tick past) {
  const auto first = std::ranges::find_if(inputs, [&](const protocol::Input& input) { return input.tick > past; });
  if (first == inputs.end()) return;
  fmt::print(stderr, "{}: has inputs for later ticks, from tick {} on. They apply here too, whatever --inputs has\n",
             source, first->tick);
}

void plan_branch(const Scenario& scenario, RunSource* source, const cluster::StartArguments& arguments, bool resumes,
                 protocol::Excerpt& excerpt, Tick not_before) {
  const Tick past = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  const Tick now = std::max(past + 1, not_before);
  const Acceptance acceptance = source != nullptr && !resumes ? Acceptance::offered : scenario.acceptance;
  if (!arguments.weather.empty()) add_weather(scenario, arguments.weather, now, excerpt.inputs);
  const std::size_t inherited = excerpt.inputs.size();
  if (!arguments.inputs.empty()) add_further_inputs(scenario, arguments, acceptance, past, now, excerpt.inputs);
  std::set<Tick> new_ticks;
  for (const protocol::Input& input : std::span(excerpt.inputs).subspan(inherited)) new_ticks.insert(input.tick);
  excerpt.inputs = protocol::plan_inputs(std::move(excerpt.inputs));
  const bool is_forced = arguments.force_upgrade || was_forced(excerpt.builds, past);
  if (!resumes && !is_forced) require_same_model(scenario, excerpt, "--force-upgrade");
  if (acceptance == Acceptance::offered) weigh_planned_inputs(scenario, source, excerpt, arguments.inputs, new_ticks);
}

protocol::Beginning beginning_of_branch(protocol::Excerpt excerpt, const cluster::StartArguments& arguments) {
  const Tick past = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  protocol::Origin origin{excerpt.run, past};
  if (excerpt.origin && excerpt.origin->run == excerpt.run) origin.superseded = excerpt.origin->superseded;
  const bool is_forced = arguments.force_upgrade || was_forced(excerpt.builds, past);
  return {.founding = {.origin = std::move(origin),
                       .planned_inputs = std::move(excerpt.inputs),
                       .builds = builds_of_branch(std::move(excerpt.builds), past, is_forced),
                       .refused_inputs = std::move(excerpt.refused_inputs)},
          .checkpoint = std::move(excerpt.checkpoint),
          .is_paused = arguments.keep_pause && excerpt.is_paused};
}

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
  start.scenario = scenario::given_ticks(std::move(start.scenario), arguments.scenario, ticks, models);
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
  if (!resumes) tell_of_later_inputs(arguments.from.string(), excerpt.inputs, past);
  plan_branch(start.scenario, start.snapshot.get(), arguments, resumes, excerpt);

  if (start.snapshot) {
    start.offered = {beginning_of_branch(std::move(excerpt), arguments), start.snapshot->chunks_folder()};
  } else {
    start.offered = {{{.planned_inputs = std::move(excerpt.inputs)}}};
  }
  return start;
}

}  // namespace tickgrid::data
