// A simulated run that has finished, and goes on answering queries.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

TEST(FinishedRun, SaysWhyItCannotLoadItsLastTickAgain) {
  Plan plan = steady_plan(2, 4);
  plan.run.ticks = 10;
  plan.stores = 3;
  WatchedRun run(plan);
  const auto status_after = [&](Duration time) {
    run.world().timeline.run_until(run.now() + time, [] { return false; });
    return run.cluster().posts_of(Role::gateway).front()->gateway->overview().status;
  };
  ASSERT_EQ(status_after(10s).phase, RunPhase::finished);

  for (Post* worker : run.cluster().posts_of(Role::worker)) {
    worker->retired = true;
    worker->process.kill(true);
  }
  const Status status = status_after(10s);
  EXPECT_EQ(status.phase, RunPhase::finished);
  EXPECT_THAT(status.reason, testing::HasSubstr("0 of 2 workers are here"));
}

}  // namespace
}  // namespace tickgrid::sim
