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

/// How long the saving stops once a worker whose link was slow loses its chunks, and perhaps its probes.
double pause_in_saving_ms(bool carries_probes) {
  Plan plan = steady_plan(6, 10);
  plan.stores = 3;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(4, 160'000);
  ensure(run.world().timeline.run_until(run.now() + 60s, [&] { return run.named.contains("node4"); }),
         "it is not named");
  run.cap(4, 1e8);
  run.world().network.should_drop = [=](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker4") && send.to.starts_with("store") && send.lane == Lane::bulk &&
           !(carries_probes && std::holds_alternative<PathProbe>(send.message));
  };
  const Duration began = run.now();
  ensure(run.saves_beyond(std::ssize(run.ticks) + 10, 3 * kLongestWithoutSaving), "it never saves");
  return in_ms(run.now() - began);
}

TEST(KnownIssue, APathThatCarriesProbesButNoChunksStopsTheSavingNoLongerThanACutOne) {
  EXPECT_LT(pause_in_saving_ms(true), pause_in_saving_ms(false) + 3000);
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

/// The `saved` checker objects if it is given up.
TEST(LateThirdCopy, ARollbackResumesFromTheCheckpointThatAwaitsIt) {
  Plan plan = steady_plan(1, 4);
  plan.stores = 5;
  plan.clients = false;
  CappedRun run(plan);
  run.allow_rollbacks();
  const auto is_third = [](const Address& one) { return one.starts_with("store") && one >= "store2"; };
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    return send.lane == Lane::bulk && is_third(send.to);
  };
  const RunState& state = run.checker().state();
  ASSERT_TRUE(run.saves_soon());
  run.run_ticks(10);
  const Tick pending = state.saved_tick();
  ASSERT_LT(state.metadata().witnessed.saved_tick, pending);
  const Generation generation = state.schedule().generation();
  run.cluster().worker(WorkerId{0}).process.kill();
  ASSERT_TRUE(
      run.world().timeline.run_until(run.now() + 60s, [&] { return state.schedule().generation() > generation; }));
  EXPECT_EQ(state.schedule().generation_first_tick(), pending + 1);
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
