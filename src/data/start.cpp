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
  for (const protocol::Input& input : inputs) bytes += logged_bytes(input);
  if (bytes > protocol::kMostInputLogBytes)
    throw UserError(fmt::format("{}: a run's inputs may take {} MiB in all; put some in the scenario", file.string(),
                                protocol::kMostInputLogBytes / MiB));
}

/// In the order in which scenario::add_inputs() takes them.
std::vector<InputOrder::Line> lines_of(const Scenario& scenario, const Path& file, const std::string& text,
                                       const scenario::UsualTick& usual_tick) {
  std::vector<InputOrder::Line> lines;
  const auto note = [&](const protocol::Input& input, bool names_tick) {
    lines.push_back({input.tick, parts_in_log(scenario, input.json), names_tick});
    if (lines.back().parts.empty())
      throw UserError(fmt::format("the `input` has more than {} bytes; split it", protocol::kMaxInputBytes));
    return true;
  };
  scenario::add_inputs(*scenario.kernel->clone(), scenario, file, text, Acceptance::accepted, note, usual_tick);
  return lines;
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

/// What the model cannot read is refused later, with its line.
bool changes_weather(const Scenario& scenario, const Settings& input) try {
  const Forecasting* const forecasting = extras_of(*scenario.kernel).forecasting;
  return forecasting != nullptr && forecasting->changes_weather(input);
} catch (const UserError&) {
  return false;
}

/// A run binds an input some ticks ahead, so weather that was sent just now would overrule any that applied sooner.
/// An amended run and a branch have it among their planned inputs.
Tick tick_of_pending_weather(const Scenario& scenario, const protocol::Excerpt& excerpt, Tick now) {
  const Tick last_live = last_live_input_tick(excerpt);
  Tick last = now;
  for (const protocol::Input& input : excerpt.inputs) {
    if (last < input.tick && input.tick <= last_live && !protocol::clients_key(input).empty() &&
        changes_weather(scenario, Document::from_json("input", input.json).root(Acceptance::accepted)))
      last = input.tick;
  }
  return last;
}

/// Whether it is an AmendedRun's.
bool supersedes_its_run(const protocol::Excerpt& excerpt) {
  return excerpt.origin && excerpt.origin->run == excerpt.run;
}

/// The builds that computed the snapshot's tick, and then the one that goes on from it.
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

/// An amended run vouches for ticks that it has yet to compute again, so only the build that published them may.
void require_amending_build(const cluster::StartArguments& arguments, protocol::Excerpt& amended) {
  if (amended.builds.empty() || amended.builds.back().id == os::build_id()) return;
  if (!arguments.force_upgrade) {
    throw UserError(
        fmt::format("{}: was amended with build {}; start it with that one and upgrade it then, or say --force-upgrade",
                    arguments.from.string(), amended.builds.back().id));
  }
  Tick& first_changed = amended.origin.value().superseded.back().first_changed_tick;
  first_changed = std::min(first_changed, amended.origin.value().tick + 1);
}

}  // namespace

void tell_of_later_inputs(std::string_view source, const std::vector<protocol::Input>& inputs, Tick past) {
  const auto first = std::ranges::find_if(inputs, [&](const protocol::Input& input) { return input.tick > past; });
  if (first == inputs.end()) return;
  fmt::print(stderr, "{}: has inputs for later ticks, from tick {} on. They apply here too, whatever --inputs has\n",
             source, first->tick);
}

void add_further_inputs(const Scenario& scenario, const cluster::StartArguments& arguments, Acceptance acceptance,
                        Tick past, const scenario::UsualTick& usual_tick, InputOrder& order) {
  const Path& file = arguments.inputs;
  const std::string text = arguments.inputs_text ? *arguments.inputs_text : os::read_required_file(file);
  const std::size_t own_inputs = order.lines().size();
  // A later release may refuse weather that it still replays, and that must not stop a drop from being undone.
  order.add(lines_of(scenario, file, text, usual_tick), [&](const std::string& json) {
    return changes_weather(scenario, Document::from_json("input", json).root(Acceptance::accepted));
  });
  const std::vector<protocol::Input> inputs = order.inputs();
  const std::vector<std::optional<std::size_t>> lines = order.lines();
  std::map<std::size_t, std::size_t> place_of_line;
  for (std::size_t n = 0; n < inputs.size(); ++n) {
    if (lines[n]) place_of_line[*lines[n]] = n;
    if (!lines[n] || inputs[n].tick > past) continue;
    throw UserError(
        fmt::format("{}: an input's `tick` is {}, but the snapshot is of tick {}; bind it to a later tick, or leave "
                    "`tick` out to bind it to the next, or start from an earlier --tick",
                    file.string(), inputs[n].tick, past));
  }
  if (inputs.size() > own_inputs) require_room_in_log(inputs, file);

  // The model takes both kinds in the order in which the run will.
  const std::unique_ptr<Kernel> model = scenario.kernel->clone();
  std::size_t next = 0;
  const auto inherit_before = [&](std::size_t end) {
    try {
      for (; next < end; ++next) {
        if (!lines[next]) grid::add_input(*model, inputs[next].json, inputs[next].tick);
      }
    } catch (const UserError& error) {
      throw UserError(fmt::format("{}: with these, the run's own input of tick {} is refused: {}", file.string(),
                                  inputs[next].tick, error.what()));
    }
  };
  const auto is_repeat = [&, line = std::size_t{0}](const protocol::Input&, bool /*names_tick*/) mutable {
    const auto place = place_of_line.find(line++);
    if (place != place_of_line.end()) inherit_before(place->second);
    return place == place_of_line.end();
  };
  scenario::add_inputs(*model, scenario, file, text, acceptance, is_repeat, usual_tick);
  inherit_before(inputs.size());
}

void weigh_added_inputs(const Scenario& scenario, RunSource* source,
                        const std::optional<protocol::Manifest>& checkpoint, const Path& file,
                        const InputOrder& order) {
  const std::unique_ptr<Kernel> model = scenario.kernel->clone();
  if (extras_of(*model).weighing == nullptr) return;
  const std::vector<protocol::Input> inputs = order.inputs();
  std::set<Tick> ticks;
  for (auto input = inputs.begin(); const std::optional<std::size_t>& line : order.lines()) {
    grid::add_input(*model, input->json, input->tick);
    if (line) ticks.insert(input->tick);
    ++input;
  }
  std::optional<Replay> replay;
  for (const Tick tick : ticks) {
    const auto survey = [&] {
      fmt::print(stderr, "{}: the input of tick {} could undo much of the run, so it is tried first\n", file.string(),
                 tick);
      if (!replay) {
        replay.emplace(scenario, inputs, os::usable_cores());
        if (checkpoint) replay->load(*source, *checkpoint);
      }
      replay->step_through(tick - 1, source);
      return grid::survey_of(replay->shard().tiles(), replay->summary().cells, *model, tick - 1);
    };
    if (const auto doubt = tick < scenario.ticks ? grid::weigh_inputs(*model, tick, survey) : std::nullopt)
      throw UserError(fmt::format("{}: the input of tick {}: {}", file.string(), tick, *doubt));
  }
}

void plan_branch(const Scenario& scenario, RunSource* source, const cluster::StartArguments& arguments, bool resumes,
                 protocol::Excerpt& excerpt, bool is_present) {
  const Tick past = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  // An amended snapshot's checkpoint may be of long ago.
  const bool is_amended = supersedes_its_run(excerpt);
  const Tick present = is_amended ? excerpt.origin->superseded.back().last_tick : past;
  const Tick now = std::max(past, present) + 1;
  const Tick for_weather = is_present ? tick_of_pending_weather(scenario, excerpt, now) : now;
  bool is_put_off = for_weather > now && !arguments.weather.empty();
  const scenario::UsualTick usual_tick = [&](const Settings& input) {
    const bool waits = for_weather > now && changes_weather(scenario, input);
    is_put_off |= waits;
    return waits ? for_weather : now;
  };
  const std::vector<protocol::Input> before = excerpt.inputs;
  const Acceptance acceptance = source != nullptr && !resumes ? Acceptance::offered : scenario.acceptance;
  if (!arguments.weather.empty()) add_weather(scenario, arguments.weather, for_weather, excerpt.inputs);
  InputOrder order(std::move(excerpt.inputs));
  if (!arguments.inputs.empty())
    add_further_inputs(scenario, arguments, acceptance, past, now > 0 ? usual_tick : nullptr, order);
  if (acceptance == Acceptance::offered && order.lines().size() > before.size())
    grid::require_weather_to_stand(*scenario.kernel, before, *scenario.kernel, order.inputs());
  if (is_put_off) {
    fmt::print(stderr,
               "warning: the what-if changes the weather only from tick {} on, since weather that the run has "
               "been sent would overrule it then\n",
               for_weather);
  }
  excerpt.inputs = protocol::plan_inputs(order.inputs());
  if (const std::optional<Tick> changed = is_amended ? first_difference(before, excerpt.inputs) : std::nullopt) {
    Tick& first_changed = excerpt.origin->superseded.back().first_changed_tick;
    first_changed = std::min(first_changed, *changed);
  }
  const bool is_forced = arguments.force_upgrade || was_forced(excerpt.builds, past);
  if (!resumes && !is_forced) require_same_model(scenario, excerpt, "--force-upgrade");
  if (acceptance == Acceptance::offered)
    weigh_added_inputs(scenario, source, excerpt.checkpoint, arguments.inputs, order);
}

Tick last_live_input_tick(const protocol::Excerpt& excerpt) {
  Tick last = excerpt.origin ? excerpt.origin->last_input_tick : kNoTick;
  for (const protocol::Input& input : excerpt.inputs) {
    if (!input.key.empty() && !protocol::is_planned(input)) last = std::max(last, input.tick);
  }
  return excerpt.checkpoint && last <= excerpt.checkpoint->tick ? kNoTick : last;
}

protocol::Beginning beginning_of_branch(protocol::Excerpt excerpt, const cluster::StartArguments& arguments) {
  const Tick past = excerpt.checkpoint ? excerpt.checkpoint->tick : kNoTick;
  const bool supersedes = supersedes_its_run(excerpt);
  const bool is_forced = arguments.force_upgrade || was_forced(excerpt.builds, past);
  std::vector<protocol::Build> builds = builds_of_branch(std::move(excerpt.builds), past, is_forced);
  // Otherwise any build that founded it would pass for its first.
  if (supersedes && builds.empty()) builds = {{os::build_id()}};
  return {.founding = {.origin = supersedes ? excerpt.origin : protocol::Origin{excerpt.run, past},
                       .planned_inputs = std::move(excerpt.inputs),
                       .builds = std::move(builds),
                       .refused_inputs = std::move(excerpt.refused_inputs)},
          .checkpoint = std::move(excerpt.checkpoint),
          .is_paused = (arguments.keep_pause || supersedes) && excerpt.is_paused,
          .past = std::move(excerpt.past)};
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
  if (!resumes && !run_folder.empty() && supersedes_its_run(excerpt)) require_amending_build(arguments, excerpt);
  const Tick last_input_tick = last_live_input_tick(excerpt);
  plan_branch(start.scenario, start.snapshot.get(), arguments, resumes, excerpt);

  if (start.snapshot) {
    start.offered = {beginning_of_branch(std::move(excerpt), arguments), start.snapshot->chunks_folder()};
    start.offered->beginning.founding.origin.value().last_input_tick = last_input_tick;
  } else {
    start.offered = {{{.planned_inputs = std::move(excerpt.inputs)}}};
  }
  return start;
}

}  // namespace tickgrid::data
