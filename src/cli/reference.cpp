#include "grid/reference.hpp"

#include <fmt/format.h>

#include "cli/commands.hpp"
#include "http/record_json.hpp"
#include "os/process.hpp"
#include "runtime/thread_pool.hpp"
#include "scenario/input_log.hpp"

namespace tickgrid::cli {

int run(const ReferenceArguments& reference, scenario::Models models) {
  os::tune_allocator();
  const Scenario scenario = scenario::load_scenario(reference.scenario, models);
  const Tick ticks = cluster::ticks_to_run(scenario, reference.ticks);
  grid::Reference grid(*scenario::model_with_inputs(scenario, reference.inputs),
                       runtime::blocking_pool(reference.threads));
  for (Tick tick = 0; tick < ticks; ++tick) {
    fmt::print("{}\n", http::summary_json(scenario.kernel->schema(), tick, grid.step()));
    if (std::fflush(stdout) != 0) throw std::system_error(errno, std::system_category(), "cannot write to stdout");
  }
  return 0;
}

}  // namespace tickgrid::cli
