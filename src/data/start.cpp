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
                        Tick past, const scenario::UsualTick& usual_tick, std::vector<protocol::Input>& inputs) {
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
  // The parts that the snapshot has of larger inputs, whose other parts it lacks.
  std::multiset<std::pair<Tick, std::string>> begun;
  const auto is_repeat = [&](const protocol::Input& input, bool names_tick) {
    inherit_through(input.tick);
    if (!names_tick) return false;
    const std::vector<std::string> parts = parts_in_log(scenario, input.json);
    const auto is_known = [&](const std::string& part) { return known.contains({input.tick, part}); };
    const bool is_whole = !parts.empty() && std::ranges::all_of(parts, is_known);
    for (const std::string& part : parts) {
      if (known.extract({input.tick, part}) && !is_whole) begun.emplace(input.tick, part);
    }
    return is_whole;
  };
  for (protocol::Input& input : as_logged(scenario::add_inputs(*model, scenario, file, text, acceptance, is_repeat,
                                                               past != kNoTick ? usual_tick : nullptr),
                                          scenario, file)) {
    if (begun.extract({input.tick, input.json})) continue;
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

/// Binds it to the tick `now`, in place of the forecasts of later ticks. The inputs ascend by tick.
void add_weather(const Scenario& scenario, std::span<const Path> files, Tick now,
                 std::vector<protocol::Input>& inputs) {
  const protocol::Input weather{.tick = now, .json = scenario::weather_input(scenario, files, now)};
  const auto is_replaced = [&](const protocol::Input& input) {
    return input.tick > weather.tick &&
           extras_of(*scenario.kernel).forecasting->is_forecast(Document::from_json("input", input.json).root());
  };
  if (std::erase_if(inputs, is_replaced) > 0)
    fmt::print(stderr, "{}: replaces the forecasts that the run has for later ticks\n", files.front().string());
  const auto later = std::ranges::upper_bound(inputs, weather.tick, {}, &protocol::Input::tick);
  try {
    grid::add_input(*grid::with_weather_inputs(*scenario.kernel, std::span(inputs.begin(), later)), weather.json,
                    weather.tick, Acceptance::offered);
  } catch (const UserError& error) {
    throw UserError(fmt::format("{}: {}", files.front().string(), error.what()));
  }
  const std::vector<protocol::Input> parts = as_logged({weather}, scenario, files.front());
  inputs.insert(later, parts.begin(), parts.end());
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

/// What the model cannot read is refused later, with its line.
bool changes_weather(const Scenario& scenario, const Settings& input) try {
  const Forecasting* const forecasting = extras_of(*scenario.kernel).forecasting;
  return forecasting != nullptr && forecasting->changes_weather(input);
} catch (const UserError&) {
  return false;
}

/// A run binds an input some ticks ahead, so weather that was sent just now would overrule any that applied sooner.
Tick tick_of_last_live_weather(const Scenario& scenario, std::span<const protocol::Input> inputs, Tick past) {
  // An amended run and a branch have those among their planned inputs, where much later ones were not just sent.
  constexpr Tick kMostTicksAhead = 64;
  Tick last = past;
  for (const protocol::Input& input : inputs) {
    const bool is_inherited = !protocol::clients_key(input).empty() && input.tick <= last + kMostTicksAhead;
    if (input.tick > last && (!protocol::is_planned(input) || is_inherited) &&
        changes_weather(scenario, Document::from_json("input", input.json).root(Acceptance::accepted)))
      last = input.tick;
  }
  return last;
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
                 protocol::Excerpt& excerpt, bool is_present) {
  const Tick past = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  const Tick pending = is_present ? tick_of_last_live_weather(scenario, excerpt.inputs, past) : past;
  bool is_put_off = !arguments.weather.empty();
  const Tick for_weather = std::max(past + 1, pending);
  const auto usual_tick = [&](const Settings& input) {
    const bool is_weather = for_weather > past + 1 && changes_weather(scenario, input);
    is_put_off |= is_weather;
    return is_weather ? for_weather : past + 1;
  };
  const Acceptance acceptance = source != nullptr && !resumes ? Acceptance::offered : scenario.acceptance;
  if (!arguments.weather.empty()) add_weather(scenario, arguments.weather, for_weather, excerpt.inputs);
  const std::size_t inherited = excerpt.inputs.size();
  if (!arguments.inputs.empty()) add_further_inputs(scenario, arguments, acceptance, past, usual_tick, excerpt.inputs);
  if (is_put_off && for_weather > past + 1) {
    fmt::print(stderr,
               "warning: the what-if changes the weather only from tick {} on, since weather that the run has "
               "been sent would overrule it then\n",
               for_weather);
  }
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
  // A copy cannot be edited, so the option raises its ticks.
  if (std::error_code absent; ticks > start.scenario.ticks && std::filesystem::is_directory(arguments.scenario, absent))
    start.scenario = scenario::changed(start.scenario, "--ticks", start.scenario.text, ticks.value(), models);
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
