// Whole simulated clusters that compute ahead: what the reserve hides, and what it must not change.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr double kWorstGapMs = 110;

Plan plan_with(Duration lead, u32 replicas = 1) {
  Plan plan = steady_plan(4 * replicas, 10);
  plan.run.lead = lead;
  plan.run.replicas = replicas;
  return plan;
}

/// What the client of the first gateway sees. The leader's own gaps do not count, since it may be the victim.
class Watcher {
 public:
  explicit Watcher(WatchedRun& run) : run_(run) { run.run_ticks(30); }

  /// Runs until the gateway has published so many more ticks, and returns the longest gap.
  double worst_gap_ms(int ticks) {
    double worst = 0;
    for (int seen = 0; seen <= ticks; ++seen) {
      const Tick before = tick();
      const Duration since = run_.now();
      ensure(run_.world().timeline.run_until(since + 60s, [&] { return tick() > before; }), "the run is stuck");
      worst = std::max(worst, in_ms(run_.now() - since));
    }
    return worst;
  }

  gateway::Gateway& gateway() { return *run_.cluster().posts_of(Role::gateway).front()->gateway; }
  Tick tick() { return gateway().stream_head().value().published; }
  Duration reserve() { return gateway().timings().latest()->reserve.value(); }

 private:
  WatchedRun& run_;
};

TEST(Reserve, HidesAFreezeOfAnyOneProcess) {
  for (const u32 replicas : {1u, 2u}) {
    WatchedRun run(plan_with(700ms, replicas));
    run.plan().severity = Severity::gentle;
    Watcher client(run);
    for (const Role role : {Role::worker, Role::coordinator, Role::store}) {
      for (Post* post : run.cluster().posts_of(role)) {
        EXPECT_GT(client.reserve(), 600ms) << "before " << post->process.name();
        post->process.pause(500ms);
        EXPECT_LE(client.worst_gap_ms(50), kWorstGapMs) << post->process.name();
      }
    }
  }
}

TEST(Reserve, IsEmptyWithoutALead) {
  WatchedRun run(plan_with(0ms));
  run.plan().severity = Severity::gentle;
  Watcher client(run);
  EXPECT_LT(client.reserve(), 0ms);
  run.cluster().posts_of(Role::worker).front()->process.pause(500ms);
  EXPECT_GT(client.worst_gap_ms(20), 400);
}

TEST(Reserve, IsNoLongerThanTheLeadAndHidesAsMuch) {
  for (const Duration lead : {300ms, 2000ms}) {
    WatchedRun run(plan_with(lead));
    run.plan().severity = Severity::gentle;
    Watcher client(run);
    EXPECT_GT(client.reserve(), lead - 100ms);
    EXPECT_LT(client.reserve(), lead);
    run.cluster().posts_of(Role::worker).front()->process.pause(lead - 150ms);
    EXPECT_LE(client.worst_gap_ms(60), kWorstGapMs);
  }
}

TEST(Reserve, IsNotSpentSlowlyToEvenOutALongStall) {
  WatchedRun run(plan_with(700ms));
  run.plan().severity = Severity::gentle;
  Watcher client(run);
  // A rebuild would hide the stall of only one.
  for (Post* worker : run.cluster().posts_of(Role::worker)) {
    worker->process.pause(950ms);
    if (!run.plan().run.rebuilds()) break;
  }
  run.ticks.clear();
  run.run_ticks(30);
  EXPECT_LT(std::ranges::min(run.ticks, {}, &WatchedRun::PublishedTick::reserve).reserve, -100ms);
  for (const WatchedRun::PublishedTick& tick : run.ticks) EXPECT_LT(tick.lag, std::max(-tick.reserve, 0ns) + 1ms);
}

TEST(Reserve, OfTheDefaultLeadSealsNoFurtherAhead) {
  const auto furthest_sealed = [](Duration lead) {
    WatchedRun run(plan_with(lead));
    run.run_ticks(30);
    Tick furthest = 0;
    run.world().timeline.run_until(run.now() + 3s, [&] {
      furthest = std::max(furthest, run.checker().state().schedule().horizon() - run.checker().highest_published());
      return false;
    });
    return furthest;
  };
  EXPECT_EQ(furthest_sealed(CoordinatorOptions().lead), furthest_sealed(0ms));
}

TEST(Reserve, HidesAQuickRebuild) {
  Plan plan = plan_with(700ms);
  plan.workers = plan.run.expected_workers = 5;
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.use_all_workers = false;
  plan.run.checkpoint_every = 1s;
  WatchedRun run(plan);
  run.plan().severity = Severity::rough;
  Watcher client(run);
  const Schedule& schedule = run.checker().state().schedule();
  const WorkerId lost = schedule.newest().roster->front().id;
  Post& post = *run.cluster().posts_of(Role::worker).at(raw(lost));
  post.retired = true;
  post.process.kill(false);
  EXPECT_LE(client.worst_gap_ms(40), kWorstGapMs);
  EXPECT_EQ(schedule.generation(), Generation{1});
  EXPECT_EQ(find_member(*schedule.newest().roster, lost), nullptr);
}

TEST(Reserve, ComesBackAfterTheLeadersClockHasStoodStill) {
  Plan plan = plan_with(700ms);
  plan.coordinators = 1;
  WatchedRun run(plan);
  run.plan().severity = Severity::gentle;
  Watcher client(run);
  // One pause in three stops the clock.
  for (int pauses = 0; pauses < 10; ++pauses) {
    run.cluster().posts_of(Role::coordinator).front()->process.pause(400ms);
    EXPECT_LE(client.worst_gap_ms(20), kWorstGapMs);
    EXPECT_GT(client.reserve(), 600ms);
  }
}

}  // namespace
}  // namespace tickgrid::sim
