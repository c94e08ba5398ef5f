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

class FinishedRunThatCannotAnswer : public testing::Test {
 protected:
  static Plan short_plan() {
    Plan plan = steady_plan(2, 4);
    plan.run.ticks = 10;
    plan.stores = 3;
    return plan;
  }

  void SetUp() override { ASSERT_EQ(status_after(10s).phase, RunPhase::finished); }

  Status status_after(Duration time) {
    run.world().timeline.run_until(run.now() + time, [] { return false; });
    return run.cluster().posts_of(Role::gateway).front()->gateway->overview().status;
  }
  void lose_requests_for_chunks() {
    run.world().network.swallows = [](const Endpoint&, const Send& send) {
      return std::holds_alternative<ChunkRequest>(send.message);
    };
  }
  void kill_a_worker() { run.cluster().posts_of(Role::worker).back()->process.kill(true); }

  WatchedRun run{short_plan()};
};

TEST_F(FinishedRunThatCannotAnswer, SaysWhyWithNewCoordinatorsAndNoWorkers) {
  for (Post* worker : run.cluster().posts_of(Role::worker)) {
    worker->retired = true;
    worker->process.kill(true);
  }
  for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) coordinator->process.kill(true);
  EXPECT_NE(status_after(20s).reason, "");
}

TEST_F(FinishedRunThatCannotAnswer, SaysWhyForAsLongAsItsLoadingStalls) {
  lose_requests_for_chunks();
  kill_a_worker();
  const Status status = status_after(10s);
  EXPECT_EQ(status.phase, RunPhase::finished);
  EXPECT_THAT(status.reason, testing::HasSubstr("waiting for the stores"));
  run.world().network.swallows = nullptr;
  EXPECT_EQ(status_after(10s).reason, "");
}

TEST_F(FinishedRunThatCannotAnswer, SaysWhyAtTheLimitOfRollbacks) {
  lose_requests_for_chunks();
  for (int death = 0; death < 6; ++death) {
    kill_a_worker();
    status_after(4s);
  }
  EXPECT_THAT(status_after(1s).reason, testing::HasSubstr("rolled back 5 times"));
}

}  // namespace
}  // namespace tickgrid::sim
