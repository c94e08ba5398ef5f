// Whole simulated clusters that have more work than they can do on time.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// The `balance` checker makes the assertion. Too little relief does not show with every seed.
TEST(BusyCluster, NoWorkerRunsAwayWhileFiresSpreadFast) {
  const Plan plan = crowded_growth_plan();
  for (const u64 seed : {seed_asked_for(), seed_asked_for() + 1}) WatchedRun(plan, seed).run_ticks(plan.run.ticks);
}

TEST(BusyCluster, ARunThatGotAheadUnpacedDoesNotWaitForItsOldPace) {
  Plan plan = steady_plan(3, 4);
  plan.slowest_step /= 10;
  WatchedRun run(plan);
  const auto restart_coordinators_with = [&](Duration period) {
    run.plan().run.period = period;
    for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) coordinator->process.kill(true);
  };
  run.run_ticks(10);
  restart_coordinators_with(0ms);
  run.run_ticks(500);
  restart_coordinators_with(100ms);
  EXPECT_LT(run.run_ticks(100), 5000);
}

/// A stall that is taken for work does the same to a small fire.
TEST(BusyCluster, SparesThatJoinedForAPassingLoadLeaveAgain) {
  Plan plan = steady_plan(12, 10);
  plan.run.use_all_workers = false;
  WatchedRun run(plan);
  run.run_ticks(50);
  const u32 heirs = run.plan().run.rebuilds() ? 1 : 0;
  ASSERT_EQ(run.ticks.back().workers, 12 - heirs);
  for (Post* worker : run.cluster().posts_of(Role::worker)) worker->process.slowest_step /= 20;
  run.run_ticks(400);
  EXPECT_EQ(run.ticks.back().workers, plan.run.always_used_workers);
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
