// Whole simulated clusters that rebuild lost shards, in which an idle worker is behind a slow link.
#include <gmock/gmock.h>

#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr u32 kWorkers = 9;

Plan plan_with_spares() {
  Plan plan = steady_plan(kWorkers, 24);
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.use_all_workers = false;
  plan.run.always_used_workers = 6;
  plan.stores = 3;
  return plan;
}

const Roster& roster_of(CappedRun& run) { return *run.checker().state().schedule().newest().roster; }

void destroy(CappedRun& run, WorkerId worker) {
  Post& post = run.cluster().worker(worker);
  post.retired = true;
  post.process.kill(true);
}

TEST(SlowSpare, IsNamedOnceItHasBeenReplacedAndIsNotInTheNextCrew) {
  for (const double bytes_per_s : {2'000, 5'000, 15'000}) {
    SCOPED_TRACE(bytes_per_s);
    CappedRun run(plan_with_spares());
    const Member victim = roster_of(run).at(4);
    run.cap(raw(victim.id), bytes_per_s);
    run.world().network.stall_node(raw(victim.id), 1500ms);
    run.run_ticks(300);
    ASSERT_EQ(run.events["shard_rebuilt"], 1);
    EXPECT_THAT(run.named, ElementsAre(victim.machine));
    destroy(run, roster_of(run).at(3).id);
    EXPECT_LT(run.run_ticks(100), 2000);
  }
}

TEST(SlowSpare, CostsNoRollbackIfItIsInTheCrew) {
  for (const double bytes_per_s : {2'000, 5'000, 15'000}) {
    SCOPED_TRACE(bytes_per_s);
    // So light a load leaves one worker spare.
    Plan plan = plan_with_spares();
    plan.run.always_used_workers = kWorkers - 1;
    plan.slowest_step /= 20;
    CappedRun run(plan);
    NodeId spare = 0;
    while (find_member(roster_of(run), WorkerId{spare}) != nullptr) ++spare;
    ASSERT_LT(spare, kWorkers);
    run.cap(spare, bytes_per_s);
    destroy(run, roster_of(run).at(4).id);
    EXPECT_LT(run.run_ticks(300), 4000);
    EXPECT_EQ(run.events["generation_over"], 0);
    EXPECT_THAT(run.named, ElementsAre(fmt::format("node{}", spare)));
  }
}

TEST(SoundSpare, IsNotNamedForHavingBeenFrozenAndRejoins) {
  Plan plan = plan_with_spares();
  plan.run.always_used_workers = kWorkers;
  CappedRun run(plan);
  for (int round = 1; round <= 3; ++round) {
    run.cluster().worker(roster_of(run).at(4).id).process.pause(2s);
    EXPECT_LT(run.run_ticks(30), 2000);
    EXPECT_EQ(run.events["shard_rebuilt"], round);
  }
  EXPECT_THAT(run.named, IsEmpty());
}

TEST(SoundSpare, IsNotNamedIfAllTheLeadersProbesFail) {
  CappedRun run(plan_with_spares());
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<Probe>(send.message);
  };
  run.cluster().worker(roster_of(run).at(4).id).process.pause(2s);
  run.run_ticks(400);
  EXPECT_EQ(run.events["shard_rebuilt"], 1);
  EXPECT_THAT(run.named, IsEmpty());
}

TEST(SoundSpare, IsNotNamedIfTheLeadersLinkHealsJustAfterItsTest) {
  CappedRun run(plan_with_spares());
  const Member victim = roster_of(run).at(4);
  bool has_healed = false;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    if (!std::holds_alternative<Probe>(send.message)) return false;
    has_healed |= send.to != victim.address;
    return !has_healed;
  };
  run.cluster().worker(victim.id).process.pause(2s);
  run.run_ticks(400);
  EXPECT_TRUE(has_healed);
  EXPECT_THAT(run.named, IsEmpty());
}

TEST(SlowSpare, IsNamedThoughAnotherMachineFailsItsTestToo) {
  CappedRun run(plan_with_spares());
  const Member victim = roster_of(run).at(4);
  int others_to_lose = 10;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    return std::holds_alternative<Probe>(send.message) && (send.to == victim.address || others_to_lose-- > 0);
  };
  run.checker().slow_nodes.insert(raw(victim.id));
  run.cluster().worker(victim.id).process.pause(2s);
  run.run_ticks(500);
  EXPECT_THAT(run.named, ElementsAre(victim.machine));
}

TEST(SlowWorker, ThatKeepsAnsweringJustInTimeIsReplaced) {
  CappedRun run(plan_with_spares());
  run.cap(raw(roster_of(run).at(5).id), 5'000);
  EXPECT_LT(run.run_ticks(50), 10'000);
  EXPECT_LT(run.events["rebuild_abandoned"], 15);
}

}  // namespace
}  // namespace tickgrid::sim
