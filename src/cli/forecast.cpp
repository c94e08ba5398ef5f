// tickgrid forecast: a run's next hours, computed in this process from its present.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json.hpp>
#include <future>

#include "cli/ensemble.hpp"
#include "cli/run_sources.hpp"
#include "data/forecasts/ensemble.hpp"
#include "data/forecasts/held_tick.hpp"
#include "data/progress.hpp"
#include "data/rasters/chunk_painter.hpp"
#include "data/rasters/model_text.hpp"
#include "data/start.hpp"
#include "grid/model/weather.hpp"
#include "http/formats/input_log_text.hpp"
#include "http/formats/record_json.hpp"
#include "http/formats/views.hpp"
#include "os/resources.hpp"
#include "scenario/run_clock.hpp"

namespace tickgrid::cli {
namespace {

namespace json = boost::json;

constexpr double kHour_s = 3600;
constexpr const char* kFactsFile = "forecast.json";

/// A snapshot cannot move on with the clock, or the parts of an ensemble would begin at different ticks.
void require_recent(data::SnapshotSource& snapshot, const Path& name) {
  constexpr double kOldest_s = 600;
  const protocol::Excerpt run = snapshot.excerpt(protocol::kAnyTick);
  const Tick behind = data::tick_by_clock(snapshot.scenario(), run) - snapshot.present();
  const double behind_s = double(behind) * snapshot.scenario().kernel->describe().tick_s.value_or(0);
  if (behind <= 1 || behind_s <= kOldest_s) return;
  throw UserError(fmt::format(
      "{}: is {:.0f} minutes behind the clock that its run follows; forecast from the run or a newer snapshot{}",
      name.string(), behind_s / 60,
      run.checkpoint ? fmt::format(", or say --tick {} to count from then", run.checkpoint->tick) : ""));
}

std::unique_ptr<data::RunSource> source_of(const ForecastArguments& arguments, scenario::Models models) {
  if (arguments.start.from.empty()) return source_at(arguments.where, {}, models);
  auto snapshot = std::make_unique<data::SnapshotSource>(arguments.start.from, models);
  if (!arguments.start.accept_incomplete) snapshot->require_complete();
  if (!arguments.tick) require_recent(*snapshot, arguments.start.from);
  return snapshot;
}

/// It is the first tick that shows a time no earlier than was asked for.
Tick end_of(const ForecastArguments& arguments, std::optional<double> tick_s, Tick first) {
  if (arguments.ticks) {
    if (*arguments.ticks > first) return *arguments.ticks;
    throw UserError(fmt::format("--ticks: the run has {} ticks already; ask for more", first));
  }
  if (!tick_s) throw UserError("--hours: this model's ticks have no length; say --ticks");
  constexpr double kRounding = 1e-6;
  const double ticks = std::ceil(arguments.hours.value() * kHour_s / *tick_s - kRounding);
  if (ticks < 1) throw UserError("--hours: must be more than 0; `export` gives the present");
  if (ticks + double(first) > std::numeric_limits<std::int32_t>::max())
    throw UserError("--hours: that is more ticks than a run can have; ask for fewer");
  return first + Tick(ticks);
}

/// Empty unless the model has a date at which it starts.
std::string dates_of(const data::Future& future) {
  const std::optional<scenario::RunClock> clock = scenario::RunClock::of(future.scenario);
  if (!clock) return {};
  const auto date_of = [&](Tick tick) {
    const std::time_t time = clock->start.time.time_since_epoch().count() + std::llround(double(tick) * clock->tick_s);
    return fmt::format("{:%Y-%m-%dT%H:%M}{}", fmt::gmtime(time), clock->start.has_zone ? "Z" : "");
  };
  return fmt::format(", from {} to {}", date_of(future.first()), date_of(future.end));
}

/// The latest first. One that was over before the forecast begins can no longer be mended by --weather.
void tell_of_lapses(const Kernel& model, const data::Future& future, double tick_s) {
  const double first_s = double(future.first()) * tick_s;
  for (Tick end = future.end; end > 0;) {
    const WeatherReport report = grid::weather_in(model, end - 1).value_or(WeatherReport{});
    if (!report.lapsed_s) return;
    if (report.resumed_s && *report.resumed_s <= first_s) {
      fmt::print(stderr, "warning: the run had no weather for {:.1f} hours, until {:.1f} hours before the forecast\n",
                 (*report.resumed_s - *report.lapsed_s) / kHour_s, (first_s - *report.resumed_s) / kHour_s);
      return;
    }
    fmt::print(
        stderr, "warning: the weather runs out {:.1f} hours before the forecast ends{}; give more with --weather\n",
        (double(future.end) * tick_s - *report.lapsed_s) / kHour_s,
        report.resumed_s ? fmt::format(", for {:.1f} hours", (*report.resumed_s - *report.lapsed_s) / kHour_s) : "");
    end = std::min(end - 1, Tick(*report.lapsed_s / tick_s));
  }
}

/// Said before the wait, so that the user can stop and give better weather.
void tell_of_weather(const data::Future& future, double tick_s) {
  const auto kernel = grid::with_weather_inputs(*future.scenario.kernel, future.inputs);
  const std::optional<WeatherReport> last = grid::weather_in(*kernel, future.end - 1);
  if (last) tell_of_lapses(*kernel, future, tick_s);
  if (last && last->live_share > 0) {
    fmt::print(
        stderr,
        "warning: a live wind still blows when the forecast ends, and no member varies it; to lift it, put {} in "
        "--inputs\n",
        R"({"input": {"kind": "lift_wind"}})");
  }
}

/// A what-if that is wholly beyond the end would equal its baseline, as if it were of no use.
void tell_of_late_inputs(const data::Future& future, std::span<const protocol::Input> own_inputs, bool is_compared) {
  const auto is_late = [&](const protocol::Input& input) { return input.tick >= future.end; };
  const auto late = std::ranges::count_if(future.inputs, is_late) - std::ranges::count_if(own_inputs, is_late);
  if (late <= 0) return;
  if (is_compared && std::ssize(future.inputs) == std::ssize(own_inputs) + late)
    throw UserError("--inputs: the what-if begins after the forecast ends; ask for more hours");
  fmt::print(stderr, "warning: the forecast ends before {} of the added inputs\n", late);
}

/// What it takes to compute the same again with `reference`.
json::object tables_of(const data::Future& future, protocol::RunId run) {
  const json::object facts{{"run", http::name_of(run)}, {"first_tick", future.first()}, {"tick", future.end - 1}};
  return {{kFactsFile, json::serialize(facts) + '\n'},
          {"forecast_inputs.jsonl", http::InputLogText().of(future.inputs).text()}};
}

void run_one(const data::Future& future, const FutureArguments& arguments, const data::Places& places,
             json::object tables) {
  const std::string model = model_at_end(future);
  const grid::Window whole = data::whole_grid(model, 1);
  if (!places.names.empty()) data::require_room_for_places(arguments.out);
  data::RasterWriter writer(model, future.end - 1, 1, arguments.out);
  data::Progress progress("forecasting", future.end - future.first());
  data::Replay last =
      future.compute(future.scenario, arguments.threads.value_or(os::usable_cores()), [&] { progress.add(1); });

  const Kernel& kernel = *future.scenario.kernel;
  data::ChunkPainter(writer, kernel.schema(), whole, {}).add(last.shard().tiles());
  json::array odds;
  if (!places.names.empty()) {
    const data::Measure outlined = data::measures_of(future.scenario, {}).front();
    for (const float first : firsts_in(places, outlined, kernel, last))
      odds.push_back(data::odds_of({first}, outlined.kind));
  }
  json::object facts = json::parse(tables.at(kFactsFile).as_string()).as_object();
  const json::value record = json::parse(http::summary_json(kernel.schema(), last.tick(), last.summary()));
  facts.insert(record.as_object().begin(), record.as_object().end());
  tables[kFactsFile] = json::serialize(facts) + '\n';
  writer.finish(json::serialize(
      json::object{{"tables", std::move(tables)}, {"places", places.names}, {"place_odds", std::move(odds)}}));
  fmt::print("wrote tick {} to {}\n", last.tick(), arguments.out.string());
}

}  // namespace

int run(const ForecastArguments& arguments, scenario::Models models) {
  prepare_for_background_work();
  const auto resolved = [](const Path& folder) { return weakly_canonical(absolute(folder) / "name"); };
  if (!arguments.baseline.empty() && resolved(arguments.baseline) == resolved(arguments.future.out))
    throw UserError("--baseline: is the same folder as --out; give another");
  std::unique_ptr<data::RunSource> source = source_of(arguments, models);
  const Scenario of_run = source->scenario();
  const std::shared_future<data::Places> places =
      std::async(std::launch::async, [&] { return places_for(arguments.future, of_run); });
  data::HeldTick start(*source, arguments.tick);
  source.reset();

  protocol::Excerpt excerpt = start.excerpt(protocol::kAnyTick);
  data::Future future{.scenario = of_run, .checkpoint = excerpt.checkpoint, .source = &start};
  const std::optional<double> tick_s = of_run.kernel->describe().tick_s;
  future.end = end_of(arguments, tick_s, future.first());
  if (future.end > of_run.ticks) {
    future.scenario =
        scenario::changed(of_run, arguments.hours ? "--hours" : "--ticks", of_run.text, future.end, models);
  }
  const Path& snapshot = arguments.start.from;
  const bool is_from_now = snapshot.empty() && !arguments.tick;
  if (!is_from_now)
    data::tell_of_later_inputs(snapshot.empty() ? "the run" : snapshot.string(), excerpt.inputs, future.first() - 1);
  std::vector<protocol::Input> own_inputs = excerpt.inputs;
  data::plan_branch(future.scenario, &start, arguments.start, false, excerpt, is_from_now);
  future.inputs = std::move(excerpt.inputs);
  tell_of_late_inputs(future, own_inputs, !arguments.baseline.empty());

  fmt::print(stderr, "forecasting ticks {} to {}{}\n", future.first(), future.end - 1, dates_of(future));
  if (tick_s) tell_of_weather(future, *tick_s);
  const auto write_to = [&](const Path& out) {
    FutureArguments wanted = arguments.future;
    wanted.out = out;
    if (wanted.draw.members == 0) return run_one(future, wanted, places.get(), tables_of(future, excerpt.run));
    run_members(future, wanted, places.get(), tables_of(future, excerpt.run), models);
  };
  write_to(arguments.future.out);
  if (arguments.baseline.empty()) return 0;
  fmt::print(stderr, "forecasting the baseline\n");
  future.inputs = protocol::plan_inputs(std::move(own_inputs));
  if (tick_s) tell_of_weather(future, *tick_s);
  write_to(arguments.baseline);
  return 0;
}

}  // namespace tickgrid::cli
