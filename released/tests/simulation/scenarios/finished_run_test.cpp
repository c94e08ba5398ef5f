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
  EXPECT_THAT(status.reason.text, testing::HasSubstr("0 of 2 workers are here"));
}

TEST(FinishedRun, ALaunchThatWouldEndSoonerStartsNoGeneration) {
  Plan plan = steady_plan(2, 4);
  plan.run.ticks = 10;
  plan.stores = 3;
  WatchedRun run(plan);
  run.world().timeline.run_until(10s, [] { return false; });

  run.plan().run.ticks = 5;
  for (const Role role : {Role::coordinator, Role::worker}) {
    for (Post* post : run.cluster().posts_of(role)) post->process.kill(true);
  }
  run.world().timeline.run_until(30s, [] { return false; });
  const gateway::Overview overview = run.cluster().posts_of(Role::gateway).front()->gateway->overview();
  EXPECT_EQ(overview.status.reason.kind, HaltReason::Kind::past_last_tick);
  EXPECT_EQ(overview.generation, Generation{1});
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
    run.world().network.should_drop = [](const Endpoint&, const Send& send) {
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
  EXPECT_NE(status_after(20s).reason.text, "");
}

TEST_F(FinishedRunThatCannotAnswer, SaysWhyForAsLongAsItsLoadingStalls) {
  lose_requests_for_chunks();
  kill_a_worker();
  const Status status = status_after(10s);
  EXPECT_EQ(status.phase, RunPhase::finished);
  EXPECT_THAT(status.reason.text, testing::HasSubstr("waiting for the stores"));
  run.world().network.should_drop = nullptr;
  EXPECT_EQ(status_after(10s).reason.text, "");
}

TEST_F(FinishedRunThatCannotAnswer, SaysWhyAtTheLimitOfRollbacks) {
  lose_requests_for_chunks();
  for (int death = 0; death < 6; ++death) {
    kill_a_worker();
    status_after(4s);
  }
  EXPECT_THAT(status_after(1s).reason.text, testing::HasSubstr("rolled back 5 times"));
}

}  // namespace
}  // namespace tickgrid::sim
