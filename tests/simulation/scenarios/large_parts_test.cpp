// Whole simulated clusters whose checkpoints need more of the links than the time between ticks gives.
#include <gtest/gtest.h>

#include <ranges>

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

TEST(LargeParts, TakeOnlyTheirEvenPaceFromLateTicks) {
  LargePartsRun run(4);
  ASSERT_GT(run.ticks.back().lag, run.plan().run.period);
  Timeline& timeline = run.world().timeline;
  const Duration began = run.now();
  // The quorum needs half of the bytes that leave a machine, and the link could carry those in 3 s.
  const auto is_saved = [&] { return run.log().saved_tick() == run.first.tick; };
  EXPECT_FALSE(timeline.run_until(began + kSaveWithin * 45 / 100, is_saved));
  EXPECT_FALSE(timeline.run_until(began + kSaveWithin * 2 / 3, [&] { return run.status().saved_age_s < 2; }));
  EXPECT_EQ(run.status().saving, Status::Saving::ticks);
  EXPECT_NEAR(run.status().saved_age_s, in_ms(run.now()) / 1000, 2);
  ASSERT_TRUE(timeline.run_until(began + kSaveWithin, is_saved));
  const auto is_ordered_again = [&] { return run.log().schedule().checkpoint().value().id != run.first.id; };
  EXPECT_FALSE(timeline.run_until(began + kSaveWithin * 9 / 10, is_ordered_again));
  EXPECT_TRUE(timeline.run_until(began + kSaveWithin + 5s, is_ordered_again));
  EXPECT_EQ(run.repaired_bytes, 0);
}

/// Round trips that vary by this much look like a queue, and the run has no reserve with which to afford one.
TEST(LargeParts, KeepTheSavedTickYoungInARunThatIsBehindThoughRoundTripsVary) {
  Plan plan = steady_plan(3, 1000, 50);
  plan.least_threads = plan.most_threads = 8;
  plan.slowest_step *= 8 * 4;
  plan.network.jitter = 10ms;
  plan.run.balance = false;
  WatchedRun run(plan);
  run.run_ticks(10);
  while (run.now() < 40s) {
    run.run_ticks(1);
    ASSERT_GT(run.ticks.back().lag, plan.run.period);
    ASSERT_LT(in_ms(run.now() - run.ticks.at(std::max<Tick>(run.ticks.back().saved_tick, 0)).at), 18'000);
  }
}

/// The tick's frames would wait behind a burst.
TEST(LargeParts, TrickleOutOfAnUnpacedRun) {
  Plan plan = steady_plan(3, 1000, 50);
  plan.least_threads = plan.most_threads = 8;
  plan.slowest_step *= 8 * 4;
  plan.run.period = {};
  plan.run.balance = false;
  WatchedRun run(plan);
  run.run_ticks(1);
  const Address remote_store = run.cluster().posts_of(Role::store).at(1)->process.endpoint().address;
  std::map<i64, u64> bytes_in_period;
  run.watch_sends([&](const Process& process, const Send& send) {
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part != nullptr && process.node() == 0 && send.to == remote_store)
      bytes_in_period[run.now() / 10ms] += part->bytes.size();
  });
  ASSERT_TRUE(
      run.world().timeline.run_until(11s, [&] { return !run.ticks.empty() && run.ticks.back().saved_tick > 0; }));
  const u64 most = std::ranges::max(bytes_in_period | std::views::values);
  EXPECT_GT(most, 0);
  EXPECT_LT(most, 1 * MiB);
}

TEST(LargeParts, AreGivenTimeForTheirLastCopiesBeforeTheNextOrder) {
  LargePartsRun run(4.0 / 3);
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 30s, [&] { return run.log().saved_tick() > run.first.tick; }));
  EXPECT_LT(run.repaired_bytes, run.log().metadata().saved.value().bytes() / 3);
}

}  // namespace
}  // namespace tickgrid::sim
