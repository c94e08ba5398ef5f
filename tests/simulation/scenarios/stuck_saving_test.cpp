// Whole simulated clusters in which a bad link meets a second fault, and which must go on saving.
#include <gmock/gmock.h>

#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

void cut_from_stores(CappedRun& run, std::string worker) {
  run.world().network.should_drop = [worker = std::move(worker)](const Endpoint& from, const Send& send) {
    return from.address.starts_with(worker) && send.to.starts_with("store") && send.lane == Lane::bulk;
  };
}

TEST(StuckWriter, IsEvictedWhileItsLinkIsSlow) {
  Plan plan = steady_plan(6, 40);
  plan.stores = 3;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(4, 160'000);
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 60s, [&] { return run.named.contains("node4"); }));
  cut_from_stores(run, "worker4");
  EXPECT_TRUE(run.saves_soon());
}

TEST(StuckWriter, IsNotExcusedByALinkThatWasSlow) {
  Plan plan = steady_plan(6, 40);
  plan.stores = 3;
  CappedRun run(plan);
  run.cap(4, 160'000);
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 60s, [&] { return run.named.contains("node4"); }));
  run.cap(4, 1e8);
  cut_from_stores(run, "worker4");
  run.allow_rollbacks();
  EXPECT_TRUE(run.saves_soon());
  EXPECT_EQ(run.events["worker_evicted"], 1);
}

TEST(StuckWriter, StaysEvictedUntilItReachesTheStores) {
  CappedRun run(steady_plan(6, 10));
  cut_from_stores(run, "worker4");
  run.run_ticks(900);
  EXPECT_EQ(run.events["worker_evicted"], 1);
  EXPECT_EQ(run.events["quarantine_eased"], 0);
  cut_from_stores(run, "nobody");
  run.run_ticks(50);
  EXPECT_EQ(run.events["quarantine_eased"], 1);
}

/// A checkpoint takes longer than the store stays up.
TEST(CrashingStore, DoesNotStopTheSaving) {
  Plan plan = steady_plan(4, 200, 50);
  plan.stores = 3;
  plan.run.balance = false;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(3, 1.5e6);
  const Tick wanted = std::ssize(run.ticks) + 10;
  for (int crash = 0; crash < 15 && !run.saves_beyond(wanted, 4s); ++crash)
    run.cluster().posts_of(Role::store).front()->process.kill();
  EXPECT_GT(run.checker().state().saved_tick(), wanted);
  EXPECT_LE(run.events["checkpoint_abandoned"], 2);
}

TEST(LateThirdCopy, TakesBackNothingThatIsWitnessed) {
  CappedRun run(steady_plan(5, 4));
  run.allow_rollbacks();
  for (Post* store : run.cluster().posts_of(Role::store)) store->drive->added_delay = 30ms;
  std::map<ChunkName, std::set<Address>> homes;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part == nullptr) return false;
    if (homes[part->name].size() < kQuorum) homes[part->name].insert(send.to);
    return !homes[part->name].contains(send.to);
  };
  Tick highest = 0;
  const auto has_fallen = [&] {
    const Tick limit = run.checker().state().metadata().witnessed.seal_limit;
    return limit < std::exchange(highest, limit);
  };
  EXPECT_FALSE(run.world().timeline.run_until(run.now() + 100s, has_fallen));
}

TEST(KnownIssue, ANewPartnerHoldsUpNoTicksOfASlowReplica) {
  Plan plan = steady_plan(2, 100);
  plan.stores = 3;
  plan.run.replicas = 2;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(1, 300'000);
  run.cluster().worker(WorkerId{0}).process.kill();
  EXPECT_LT(run.run_ticks(40), 10'000);
}

TEST(StuckLoader, HoldsUpNoTicksOfItsSlowPartner) {
  Plan plan = steady_plan(2, 100);
  plan.stores = 3;
  plan.run.replicas = 2;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(1, 300'000);
  cut_from_stores(run, "worker0");
  run.cluster().worker(WorkerId{0}).process.kill();
  EXPECT_LT(run.run_ticks(400), 10'000);
  EXPECT_EQ(run.events["generation_over"], 0);
}

TEST(SlowPair, GetsNoSoundNeighbourEvicted) {
  Plan plan = steady_plan(8, 10);
  plan.stores = 3;
  plan.run.replicas = 2;
  CappedRun run(plan);
  run.allow_rollbacks();
  for (const NodeId node : {4, 5}) run.cap(node, 5'000);
  run.world().timeline.run_until(run.now() + 30s, [] { return false; });
  EXPECT_THAT(run.named, testing::ElementsAre("node4", "node5"));
}

}  // namespace
}  // namespace tickgrid::sim
