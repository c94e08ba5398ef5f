// Simulated clusters that show bugs which are still open.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr Duration kLongestWithoutSaving = 60s;

/// Whether a tick that has not been sealed yet is saved in time.
bool saves_soon(WatchedRun& run) {
  const Tick mark = std::ssize(run.ticks) + 10;
  const auto is_saved = [&] { return run.ticks.back().saved_tick > mark; };
  return run.world().timeline.run_until(run.now() + kLongestWithoutSaving, is_saved);
}

TEST(KnownIssue, AWorkerWhoseReportsAreLostHaltsTheRun) {
  WatchedRun run(steady_plan(4, 10));
  run.run_ticks(80);
  run.plan().weather = Weather::rough;
  run.world().network.swallows = [](const Endpoint& from, const Send& send) {
    const bool is_report = std::holds_alternative<Report>(send.message) || std::holds_alternative<Relay>(send.message);
    return is_report && from.address.starts_with("worker3");
  };
  EXPECT_TRUE(saves_soon(run));
}

TEST(KnownIssue, MostWorkersCannotLoadAndTheRestAreNotTried) {
  WatchedRun run(steady_plan(5, 10));
  run.run_ticks(80);
  run.plan().weather = Weather::rough;
  run.world().network.swallows = [](const Endpoint& from, const Send& send) {
    return from.node > 0 && from.address.starts_with("worker") && send.to.starts_with("store");
  };
  run.cluster().posts_of(Role::worker).back()->process.kill(true);
  EXPECT_TRUE(saves_soon(run));
}

TEST(KnownIssue, AFinishedRunWithNewCoordinatorsAndNoWorkersGivesNoReason) {
  Plan plan = steady_plan(2, 4);
  plan.run.ticks = 10;
  plan.stores = 3;
  WatchedRun run(plan);
  const auto pass = [&](Duration time) { run.world().timeline.run_until(run.now() + time, [] { return false; }); };
  pass(10s);
  for (Post* worker : run.cluster().posts_of(Role::worker)) {
    worker->retired = true;
    worker->process.kill(true);
  }
  for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) coordinator->process.kill(true);
  pass(20s);
  EXPECT_NE(run.cluster().posts_of(Role::gateway).front()->gateway->overview().status.reason, "");
}

}  // namespace
}  // namespace tickgrid::sim
