// tickgrid ensemble and merge: one future many times over, with other weather, settings and seeds.
#include "cli/ensemble.hpp"

#include <fmt/format.h>

#include <atomic>
#include <future>

#include "base/hash.hpp"
#include "cli/run_sources.hpp"
#include "data/forecasts/members.hpp"
#include "data/forecasts/parts.hpp"
#include "data/progress.hpp"
#include "data/rasters/model_text.hpp"
#include "data/start.hpp"
#include "grid/model/weather.hpp"
#include "os/build.hpp"
#include "os/resources.hpp"

namespace tickgrid::cli {
namespace {

constexpr std::string_view kSmokeField = "pm25";

/// Calls work(n) for each of the numbers in turn, on that many threads. After a failure it begins no more.
void in_parallel(std::span<const u32> numbers, u32 threads, const std::function<void(u32)>& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_turns = [&] {
    try {
      for (std::size_t n = next++; n < numbers.size(); n = next++) work(numbers[n]);
    } catch (...) {
      next = numbers.size();
      throw;
    }
  };
  std::vector<std::future<void>> running(std::min<std::size_t>(threads, numbers.size()));
  for (std::future<void>& thread : running) thread = std::async(std::launch::async, take_turns);
  for (std::future<void>& thread : running) thread.get();
}

/// One for each core, as far as memory allows. If the last few would leave most of the machine's cores idle, they run
/// beside the others.
u32 members_at_once(u32 members, u32 cores, const data::Future& future) {
  constexpr u64 kRoomToGrow = 4;
  const u64 each_bytes = 1 + kRoomToGrow * (future.checkpoint ? future.checkpoint->bytes() : 0);
  const u32 rounds = std::max<u32>(1, members / cores);
  const u32 wanted = cores < os::usable_cores() ? std::min(members, cores) : (members + rounds - 1) / rounds;
  return u32(std::max<u64>(1, std::min<u64>(wanted, os::process_memory_bytes() / each_bytes)));
}

/// All that the members' outcomes depend on, in the order in which a difference is best explained.
boost::json::object settings_of(const data::Future& future, const data::Draw& draw, std::span<const std::string> fields,
                                const data::Places& places) {
  const auto hex = [](u64 hash) { return fmt::format("{:016x}", hash); };
  u64 inputs = 0;
  for (const protocol::Input& input : future.inputs)
    inputs = hash_text(fmt::format("{} {} {}", inputs, input.tick, input.json));
  const grid::TickSummary start = future.checkpoint ? future.checkpoint->summary : grid::TickSummary{};
  return {{"build", os::build_id()},
          {"scenario's fingerprint", hex(future.scenario.fingerprint)},
          {"first tick", std::to_string(future.first())},
          {"last tick", std::to_string(future.end - 1)},
          {"inputs' hash", hex(inputs)},
          {"starting digest", hex(start.digest) + hex(start.sent.hash)},
          {"--members", std::to_string(draw.members)},
          {"--seed", std::to_string(draw.seed)},
          {"--wind-percent", fmt::to_string(draw.wind_percent)},
          {"--wind-degrees", fmt::to_string(draw.wind_degrees)},
          {"--moisture-percent", fmt::to_string(draw.moisture_percent)},
          {"--vary", fmt::to_string(fmt::join(draw.ranges, " "))},
          {"--fields", fmt::to_string(fmt::join(fields, ","))},
          {"places' hash", hex(places.fingerprint)}};
}

void write_results(const data::Ensemble& ensemble, std::span<const data::Outcome> outcomes, const Path& out,
                   u32 threads) {
  ensemble.write(outcomes, out, threads);
  std::string areas;
  if (std::ranges::count(ensemble.measures, data::Measure::Kind::arrival) > 0) {
    std::vector<double> hectares;
    for (const data::Outcome& one : outcomes)
      hectares.push_back(std::stod(std::string(one.row().substr(one.row().rfind(',') + 1))));
    areas = fmt::format("; they burn from {:.0f} to {:.0f} ha", std::ranges::min(hectares), std::ranges::max(hectares));
  }
  fmt::print("wrote tick {} of {} members to {}{}\n", ensemble.tick, ensemble.members, out.string(), areas);
}

}  // namespace

data::Places places_for(const FutureArguments& arguments, const Scenario& scenario) {
  if (!arguments.places.empty())
    return data::Places::parse(data::read_places(arguments.places, data::model_of(scenario)));
  const std::vector<data::Measure> measures = data::measures_of(scenario, {});
  const bool has_arrivals = std::ranges::count(measures, data::Measure::Kind::arrival, &data::Measure::kind) > 0;
  return has_arrivals ? data::Places::of_model(*scenario.kernel) : data::Places{};
}

std::string model_at_end(const data::Future& future) {
  return data::with_weather_of(*grid::with_weather_inputs(*future.scenario.kernel, future.inputs),
                               data::model_of(future.scenario), future.end - 1);
}

void run_members(const data::Future& future, const FutureArguments& arguments, const data::Places& places,
                 boost::json::object tables, scenario::Models models) {
  const data::Draw& draw = arguments.draw;
  if (arguments.part && arguments.part->count > draw.members)
    throw UserError(fmt::format("--part: there are only {} members; ask for no more parts than that", draw.members));
  std::vector<std::string> fields = arguments.fields;
  if (arguments.smoke) fields.emplace_back(kSmokeField);
  const data::Survey survey{data::measures_of(future.scenario, fields), future.scenario.kernel->describe().place,
                            places};
  const data::Members members(future, draw, std::ranges::count(fields, kSmokeField) > 0, models);
  const Schema& schema = future.scenario.kernel->schema();
  data::Ensemble ensemble{.settings = settings_of(future, draw, fields, places),
                          .members = draw.members,
                          .tick = future.end - 1,
                          .headings = members.headings() + data::Outcome::headings(schema, survey.measures),
                          .tables = std::move(tables)};
  ensemble.describe(model_at_end(future), schema, survey.measures, places);
  const u64 fingerprint = hash_text(ensemble.to_json());

  const u32 cores = arguments.threads.value_or(os::usable_cores());
  std::vector<u32> numbers = members.of(arguments.part.value_or(data::Part{}));
  // The model may refuse a member's weather, which must not take until that member's turn.
  in_parallel(numbers, cores, [&](u32 n) { members.vet(n); });
  const auto compute = [&](const std::function<void(u32, data::Outcome)>& keep) {
    data::Progress progress(fmt::format("running {} members", numbers.size()),
                            numbers.size() * (future.end - future.first()));
    const u32 at_once = members_at_once(u32(numbers.size()), cores, future);
    in_parallel(numbers, at_once, [&](u32 n) {
      const Scenario scenario = members.scenario_of(n);
      data::Replay last = future.compute(scenario, std::max<u32>(1, cores / at_once), [&] { progress.add(1); });
      keep(n,
           data::Outcome::of(ensemble.label_of(n, fingerprint), members.cells_of(n), survey, *scenario.kernel, last));
    });
  };

  if (const auto& part = arguments.part) {
    const data::PartFolder folder(arguments.out, ensemble, *part, numbers);
    const std::size_t all = numbers.size();
    std::erase_if(numbers, [&](u32 n) { return folder.has(ensemble.label_of(n, fingerprint)); });
    compute([&](u32 n, const data::Outcome& outcome) { folder.add(n, outcome); });
    fmt::print("wrote part {}/{} to {}: {} of {} members{}\n", part->index, part->count, arguments.out.string(), all,
               draw.members,
               all > numbers.size() ? fmt::format(", of which {} were there already", all - numbers.size()) : "");
    return;
  }
  ensemble.require_room(arguments.out);
  std::vector<data::Outcome> outcomes(draw.members);
  compute([&](u32 n, data::Outcome outcome) { outcomes[n] = std::move(outcome); });
  write_results(ensemble, outcomes, arguments.out, cores);
}

int run(const EnsembleArguments& arguments, scenario::Models models) {
  prepare_for_background_work();
  const data::Start start = data::Start::read(arguments.start, {}, arguments.ticks, models);
  const auto beginning = start.offered.value_or(cluster::OfferedBeginning{}).beginning;
  const data::Future future{start.scenario, beginning.founding.planned_inputs, beginning.checkpoint,
                            start.snapshot.get(), cluster::ticks_to_run(start.scenario, arguments.ticks)};
  if (start.snapshot && start.snapshot->present() >= future.first()) {
    throw UserError(
        fmt::format("{}: is of an amended run that is still behind; use `tickgrid forecast --from`, which "
                    "first catches up with tick {}",
                    arguments.start.from.string(), start.snapshot->present()));
  }
  if (future.first() == future.end)
    throw UserError(
        fmt::format("the snapshot is of tick {}, which is the last; raise `ticks` or --ticks", future.end - 1));
  grid::require_weather(future.scenario, *grid::with_weather_inputs(*future.scenario.kernel, future.inputs),
                        future.end);
  run_members(future, arguments.future, places_for(arguments.future, future.scenario), {}, models);
  return 0;
}

int run(const MergeArguments& arguments) {
  prepare_for_background_work();
  const auto [ensemble, outcomes] = data::join_parts(arguments.parts, os::usable_cores());
  ensemble.require_room(arguments.out);
  write_results(ensemble, outcomes, arguments.out, os::usable_cores());
  return 0;
}

}  // namespace tickgrid::cli
