#include "grid/step/reference.hpp"

#include <fmt/format.h>

#include "cli/commands.hpp"
#include "data/replay.hpp"
#include "data/start.hpp"
#include "grid/model/weather.hpp"
#include "http/formats/record_json.hpp"
#include "os/process.hpp"
#include "runtime/thread_pool.hpp"
#include "scenario/input_log.hpp"

namespace tickgrid::cli {
namespace {

void print_ticks(auto& grid, const Scenario& scenario, Tick first, std::optional<Tick> ticks) {
  for (Tick tick = first, end = cluster::ticks_to_run(scenario, ticks); tick < end; ++tick) {
    fmt::print("{}\n", http::summary_json(scenario.kernel->schema(), tick, grid.step()));
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::system_category(), "cannot write to stdout");
  }
}

}  // namespace

int run(const ReferenceArguments& reference, scenario::Models models) {
  os::tune_allocator();
  if (reference.start.from.empty() && !reference.start.scenario.empty()) {
    const Scenario scenario = scenario::given_ticks(scenario::load_scenario(reference.start.scenario, models),
                                                    reference.start.scenario, reference.ticks, models);
    const std::unique_ptr<Kernel> model = scenario::model_with_inputs(scenario, reference.start.inputs);
    grid::require_weather(scenario, *model, cluster::ticks_to_run(scenario, reference.ticks));
    grid::Reference grid(*model, runtime::blocking_pool(reference.threads), scenario.acceptance);
    print_ticks(grid, scenario, 0, reference.ticks);
    return 0;
  }
  const data::Start start = data::Start::read(reference.start, {}, reference.ticks, models);
  const auto& [founding, checkpoint, is_paused, past] = start.offered.value().beginning;
  data::Replay grid(start.scenario, founding.planned_inputs, reference.threads);
  if (checkpoint) grid.load(*start.snapshot, *checkpoint);
  print_ticks(grid, start.scenario, grid.tick() + 1, reference.ticks);
  return 0;
}

}  // namespace tickgrid::cli
