// Whole simulated clusters whose checkpoints need more of the links than the time between ticks gives.
#include <gtest/gtest.h>

#include "protocol/timing/storage.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// One copy of a part takes nearly 3 s of its link. Steps take 30 ms for each `step_length`.
class LargePartsRun : public WatchedRun {
 public:
  explicit LargePartsRun(double step_length) : WatchedRun(plan_with(step_length)) {
    watch_sends([this](const Process&, const Send& send) {
      if (const auto* part = std::get_if<ChunkPart>(&send.message)) sent_bytes += part->bytes.size();
      if (const auto* request = std::get_if<ChunkRequest>(&send.message)) repaired_bytes += request->length;
    });
    while (!log().schedule().checkpoint()) run_ticks(1);
    first = log().schedule().checkpoint().value();
    run_ticks(first.tick + 1 - ticks.size());
  }

  Status status() { return cluster().posts_of(Role::gateway).front()->gateway->overview().status; }
  const RunState& log() { return checker().state(); }

  /// It has just reached this order's tick.
  CheckpointOrder first;
  u64 sent_bytes = 0;
  u64 repaired_bytes = 0;

 private:
  static Plan plan_with(double step_length) {
    constexpr u32 kThreads = 8;
    Plan plan = steady_plan(3, 1000, 50);
    plan.least_threads = plan.most_threads = kThreads;
    plan.slowest_step = Duration(i64(double(plan.slowest_step.count()) * kThreads * step_length));
    plan.network.node_bytes_per_s = 12e6;
    plan.run.balance = false;
    return plan;
  }
};

/// Round trips that vary by this much look like a queue, and would shut the windows.
TEST(LargeParts, GoAtFullSpeedWhileTheRunIsAheadThoughRoundTripsVary) {
  Plan plan = steady_plan(3, 600, 50);
  plan.least_threads = plan.most_threads = 8;
  plan.network.jitter = 10ms;
  plan.run.balance = false;
  WatchedRun run(plan);
  run.run_ticks(30);
  // The first shows that the links have room.
  for (const Duration limit : {4s, 1s}) {
    const Tick before = run.ticks.back().saved_tick;
    while (run.ticks.back().saved_tick == before) {
      run.run_ticks(1);
      ASSERT_LT(run.ticks.back().lag, plan.run.period);
    }
    EXPECT_LT(in_ms(run.now() - run.ticks.at(run.ticks.back().saved_tick).at), in_ms(limit));
  }
}

/// Between the ticks alone, it would take over 8 s.
TEST(LargeParts, OverlapTicksThatHaveSlackAndMakeNoneLate) {
  LargePartsRun run(4.0 / 3);
  for (int tick = 0; tick < 70; ++tick) {
    run.run_ticks(1);
    ASSERT_LT(run.ticks.back().lag, run.plan().run.period);
  }
  EXPECT_EQ(run.log().saved_tick(), run.first.tick);
}

TEST(LargeParts, TakeNothingFromLateTicksUntilTheirSpreadIsOverAndThenOnlyTheirFloor) {
  LargePartsRun run(4);
  ASSERT_GT(run.ticks.back().lag, run.plan().run.period);
  Timeline& timeline = run.world().timeline;
  const Duration floor_begins = run.now() + run.first.spread;
  EXPECT_FALSE(timeline.run_until(floor_begins - 200ms, [&] { return run.sent_bytes > 0; }));
  // The quorum needs half of the bytes that leave a machine, and the link could carry those in 3 s.
  const auto is_saved = [&] { return run.log().saved_tick() == run.first.tick; };
  EXPECT_FALSE(timeline.run_until(floor_begins + kLongestYield / 3, is_saved));
  EXPECT_EQ(run.status().saving, Status::Saving::ticks);
  EXPECT_NEAR(run.status().saved_age_s, in_ms(run.now()) / 1000, 2);
  ASSERT_TRUE(timeline.run_until(floor_begins + kLongestYield, is_saved));
  const auto is_ordered_again = [&] { return run.log().schedule().checkpoint().value().id != run.first.id; };
  EXPECT_TRUE(timeline.run_until(floor_begins + kLongestYield + 5s, is_ordered_again));
  EXPECT_EQ(run.repaired_bytes, 0);
}

TEST(LargeParts, AreGivenTimeForTheirLastCopiesBeforeTheNextOrder) {
  LargePartsRun run(4.0 / 3);
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 30s, [&] { return run.log().saved_tick() > run.first.tick; }));
  EXPECT_LT(run.repaired_bytes, run.log().metadata().saved.value().bytes() / 3);
}

}  // namespace
}  // namespace tickgrid::sim
