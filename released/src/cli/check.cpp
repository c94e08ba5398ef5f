#include "grid/check.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "cli/commands.hpp"
#include "os/build.hpp"
#include "runtime/thread_pool.hpp"
#include "scenario/input_log.hpp"
#include "tickgrid/simd.hpp"

namespace tickgrid::cli {

namespace {

constexpr Duration kProgressInterval = 2s;

}  // namespace

int run(const CheckArguments& check, scenario::Models models) {
  const Scenario scenario = scenario::load_scenario(check.scenario, models);
  const Tick ticks = cluster::ticks_to_run(scenario, check.ticks);
  const std::shared_ptr<const Kernel> model = scenario::model_with_inputs(scenario, check.inputs);

  std::vector<grid::Check::Variant> variants;
  for (const u32 threads : {2, 7})
    variants.push_back({fmt::format("on {} threads", threads), model, runtime::blocking_pool(threads)});
  if (!check.inputs.empty()) {
    Scenario learning = scenario;
    learning.kernel = grid::Check::learning_at_each_tick(scenario.kernel);
    variants.push_back(
        {"when it learns of each input only at its tick", scenario::model_with_inputs(learning, check.inputs)});
  }
  const simd::Level best = simd::level();
  for (const auto& [level, name] : {std::pair(simd::Level::avx2, "avx2"), std::pair(simd::Level::sse2, "sse2")}) {
    if (level >= best) continue;
    ::setenv("TICKGRID_SIMD", name, 1);  // A model chooses its instruction set when it is constructed.
    variants.push_back({fmt::format("with {} instructions", name),
                        scenario::model_with_inputs(
                            scenario::load_scenario(check.scenario, models, Acceptance::offered, scenario::Notes::skip),
                            check.inputs)});
  }

  grid::Check checker(model, variants);
  auto next_report = std::chrono::steady_clock::now();
  for (Tick tick = 0; tick < ticks; ++tick) {
    if (const auto fault = checker.step()) {
      fmt::print("{} fails in {}\n", scenario.model, *fault);
      return 1;
    }
    os::require_unchanged_build();
    if (const auto now = std::chrono::steady_clock::now(); now >= next_report) {
      fmt::print(stderr, "checked {} of {} ticks\n", tick + 1, ticks);
      next_report = now + kProgressInterval;
    }
  }
  fmt::print(
      "{} passes. For {} ticks it kept to its reach, left zero in inactive cells, and gave the same cells,\n"
      "messages and totals on one worker as\n  {}\n",
      scenario.model, ticks, fmt::join(checker.configurations(), "\n  "));
  const std::vector<std::string_view>& absent = model->schema().absent_hooks;
  if (!absent.empty()) {
    fmt::print("It has none of these optional functions; if you wrote one, check its spelling: {}\n",
               fmt::join(absent, ", "));
  }
  if (check.inputs.empty() && std::ranges::count(absent, "add_input") == 0) {
    fmt::print("Its live inputs were not checked; give some with --inputs.\n");
  }
  return 0;
}

}  // namespace tickgrid::cli
