// Whole simulated clusters that have more work than they can do on time.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// The `balance` checker makes the assertion.
TEST(BusyCluster, NoWorkerRunsAwayWhileFiresSpreadFast) {
  const Plan plan = crowded_growth_plan();
  WatchedRun run(plan);
  run.run_ticks(plan.run.ticks);
}

/// Uploads give way to ticks, but the only worker of a run has no neighbour to wait for. If it is unpaced or behind, it
/// goes from each tick straight into the next.
TEST(BusyCluster, AWorkerThatNeverWaitsAsksItsStoresBeforeItCallsThemSilent) {
  for (const Duration period : {0ms, 100ms}) {
    SCOPED_TRACE(fmt::format("at a period of {} ms", in_ms(period)));
    Plan plan = steady_plan(1, 400);
    plan.stores = 3;
    plan.slowest_step *= 12;
    plan.run.period = period;
    plan.run.checkpoint_every = 60s;
    WatchedRun run(plan);
    bool called_silent = false;
    run.watch_sends([&](const Process&, const Send& send) {
      if (const auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message))
        called_silent |= heartbeat->stuck_order != LogIndex{};
    });
    run.run_ticks(1);
    while (run.ticks.back().saved_tick <= 0 && run.now() < 2 * plan.run.checkpoint_every) {
      ASSERT_GT(run.run_ticks(1), in_ms(period)) << "the worker has time to spare";
      ASSERT_FALSE(called_silent);
    }
    EXPECT_GT(run.ticks.back().saved_tick, 0);
  }
}

}  // namespace
}  // namespace tickgrid::sim
