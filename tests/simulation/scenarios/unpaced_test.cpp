// Whole simulated clusters that run as fast as they can.
#include <gtest/gtest.h>

#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

TEST(UnpacedRun, WritesFewEntriesAndStillHasItsTicksSealed) {
  Plan plan = steady_plan(3, 60, 50);
  plan.slowest_step /= 5;
  plan.run.period = {};
  plan.clients = false;
  WatchedRun run(plan);
  run.run_ticks(50);
  int entries = 0;
  int waits = 0;
  run.world().on_effects = [&, others = run.world().on_effects](Process& process, Effects& effects) {
    if (others) others(process, effects);
    for (const Transaction& transaction : effects.transactions) entries += transaction.puts.size() > 1 ? 1 : 0;
  };
  run.watch_sends([&](const Process&, const Send& send) {
    if (const auto* tick = std::get_if<Published>(&send.message))
      waits += std::ranges::count(tick->workers, WorkerTick::Wait::seal, &WorkerTick::waited_for) > 0 ? 1 : 0;
  });
  const Duration began = run.now();
  run.run_ticks(200);
  const double took_ms = in_ms(run.now() - began);
  ASSERT_LT(took_ms / 200, 20) << "the ticks are too slow to share an entry";
  EXPECT_GT(took_ms / entries, 30);
  EXPECT_LE(waits, 2);
}

}  // namespace
}  // namespace tickgrid::sim
