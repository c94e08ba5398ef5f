// Whole simulated clusters whose checkpoints need more of the links than the time between ticks gives.
#include <gtest/gtest.h>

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

/// Between the ticks alone, it would take over 8 s.
TEST(LargeParts, OverlapTicksThatHaveSlackAndMakeNoneLate) {
  LargePartsRun run(4.0 / 3);
  for (int tick = 0; tick < 70; ++tick) {
    run.run_ticks(1);
    ASSERT_LT(run.ticks.back().lag, run.plan().run.period);
  }
  EXPECT_EQ(run.log().saved_tick(), run.first.tick);
}

TEST(LargeParts, LeaveTicksThatHaveNoSlackAloneUntilTheyAreOverdue) {
  LargePartsRun run(4);
  ASSERT_GT(run.ticks.back().lag, run.plan().run.period);
  run.run_ticks(30);
  EXPECT_EQ(run.sent_bytes, 0);
  EXPECT_TRUE(run.world().timeline.run_until(run.now() + 2 * run.first.spread, [&] { return run.sent_bytes > 0; }));
}

TEST(LargeParts, AreGivenTimeForTheirLastCopiesBeforeTheNextOrder) {
  LargePartsRun run(4.0 / 3);
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 30s, [&] { return run.log().saved_tick() > run.first.tick; }));
  EXPECT_LT(run.repaired_bytes, run.log().metadata().saved.value().bytes() / 3);
}

}  // namespace
}  // namespace tickgrid::sim
