// What workers keep in order to compute ahead, and when they keep nothing.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// The median of the next ticks' reserves.
Duration usual_reserve(WatchedRun& run, std::size_t ticks = 21) {
  run.ticks.clear();
  run.run_ticks(ticks);
  std::ranges::sort(run.ticks, {}, &WatchedRun::PublishedTick::reserve);
  return run.ticks[run.ticks.size() / 2].reserve;
}

TEST(Versions, AnswerForThePublishedTickAtOnce) {
  Plan plan = steady_plan(4, 10);
  plan.clients = true;
  plan.slowest_step = 100us;  // Their inputs make the fire grow.
  WatchedRun run(plan);
  run.run_ticks(30);
  int of_published_tick = 0;
  int late = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    if (const auto* query = std::get_if<Query>(&send.message))
      of_published_tick += query->tick <= run.checker().highest_published() ? 1 : 0;
    if (const auto* part = std::get_if<QueryPart>(&send.message))
      late += part->outcome == QueryPart::Outcome::late ? 1 : 0;
  });
  EXPECT_GT(usual_reserve(run, 200), 600ms);
  EXPECT_GT(of_published_tick, 20);
  EXPECT_LE(late, of_published_tick / 10);
}

TEST(Versions, ShortenTheLeadToFitInTheMemory) {
  const auto reserve_with = [](u64 memory_bytes) {
    Plan plan = steady_plan(2, 30);
    plan.scarce_memory_bytes = memory_bytes;
    WatchedRun run(plan);
    run.run_ticks(30);
    const Duration reserve = usual_reserve(run);
    EXPECT_EQ(run.checker().state().schedule().generation(), Generation{1});
    return reserve;
  };
  EXPECT_GT(reserve_with(40 * MiB), 600ms);
  const Duration shortened = reserve_with(14 * MiB);
  EXPECT_GT(shortened, 100ms);
  EXPECT_LT(shortened, 500ms);
  EXPECT_LT(reserve_with(4500 * KiB), 0ms);
}

TEST(Versions, GiveWayToAFireThatGrows) {
  Plan plan = brief_growth_plan();
  plan.scarce_memory_bytes = 14 * MiB;
  WatchedRun run(plan);
  run.run_ticks(15);
  EXPECT_GT(usual_reserve(run), 100ms);
  run.run_ticks(60);
  EXPECT_LT(usual_reserve(run), 0ms);
  EXPECT_EQ(run.checker().state().schedule().generation(), Generation{1});
}

TEST(Versions, AreNotMadeByARunThatCanOnlyJustKeepThePace) {
  Plan plan = steady_plan(1, 100);
  plan.stores = 3;
  WatchedRun run(plan);
  Duration& slowest_step = run.cluster().posts_of(Role::worker).front()->process.slowest_step;
  slowest_step = 700us;
  run.run_ticks(40);
  ASSERT_LT(usual_reserve(run, 3), -100ms);
  slowest_step = 450us;
  run.run_ticks(200);
  const Duration reserve = usual_reserve(run, 100);
  EXPECT_LT(reserve, -80ms);
  EXPECT_GT(reserve, -100ms);
  slowest_step = 350us;
  run.run_ticks(50);
  EXPECT_GT(usual_reserve(run), 600ms);
}

}  // namespace
}  // namespace tickgrid::sim
