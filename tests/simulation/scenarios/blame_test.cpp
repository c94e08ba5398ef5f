// Whole simulated clusters in which checkpoints fail, and the leader must tell whose fault that is.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

TEST(Blame, AWorkerIsEvictedIfOneStoreIsFullAndItCannotReachAnother) {
  Plan plan = steady_plan(4, 10);
  plan.stores = 3;
  WatchedRun run(plan);
  run.run_ticks(80);
  run.cluster().posts_of(Role::store).at(0)->drive->health = Drive::Health::full;
  run.world().network.swallows = [](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker3") && send.to.starts_with("store1");
  };
  run.run_ticks(30);
  const Tick saved = run.ticks.back().saved_tick;
  run.run_ticks(300);
  EXPECT_GT(run.ticks.back().saved_tick, saved);
}

}  // namespace
}  // namespace tickgrid::sim
