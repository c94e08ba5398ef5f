// Whole simulated clusters whose links are full, or far too slow, and which must go on saving.
#include <gmock/gmock.h>

#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(FullLinks, DoNotStarveTheSaving) {
  CappedRun run(steady_plan(4, 400));
  for (NodeId node = 0; node < 4; ++node) run.cap(node, 1e6);
  EXPECT_TRUE(run.saves_soon());
  EXPECT_THAT(run.named, IsEmpty());
}

TEST(FullLinks, MakeAnOrderWaitForANewerTickButNotBeyondItsSpread) {
  CappedRun run(steady_plan(4, 200));
  const std::optional<CheckpointOrder>& order = run.checker().state().schedule().checkpoint();
  const CheckpointOrder usual = order.value();
  for (NodeId node = 0; node < 4; ++node) run.cap(node, 250e3);
  const Duration owed_at = 2 * run.plan().run.checkpoint_every + usual.spread + 500ms;
  ASSERT_TRUE(run.world().timeline.run_until(owed_at, [&] { return order->id > usual.id; }));
  EXPECT_LT(order->spread, usual.spread / 4);
  EXPECT_LT(run.now() + order->spread, owed_at);
}

TEST(FullLinks, DoNotStarveTheSavingWhileTilesMove) {
  Plan plan = steady_plan(3, 200);
  plan.run.repartition_every = 1s;
  CappedRun run(plan);
  for (NodeId node = 0; node < 3; ++node) run.cap(node, 1e6);
  EXPECT_TRUE(run.saves_soon());
  EXPECT_TRUE(run.saves_soon());
  EXPECT_THAT(run.named, IsEmpty());
}

TEST(FullLinks, OfTheLastingMachinesAreSaidToBeTooFew) {
  Plan plan = steady_plan(9, 100, 50);
  plan.spot_stores = 6;
  plan.run.checkpoint_every = 1s;
  CappedRun run(plan);
  for (NodeId node = 0; node < 3; ++node) run.cap(node, 1e6);
  const auto says_so = [gateway = run.cluster().posts_of(Role::gateway).front()->gateway] {
    return gateway->overview().status.reason.text.starts_with("the saving is late; the lasting machines are too few");
  };
  EXPECT_FALSE(says_so());
  for (int tick = 0; tick < 300 && !says_so(); ++tick) run.run_ticks(1);
  EXPECT_TRUE(says_so());
}

TEST(FullLinks, OfTheStoresAreNotBlamedOnTheWorkers) {
  Plan plan = steady_plan(4, 40);
  plan.stores = 3;
  CappedRun run(plan);
  run.world().network.should_drop = [&run](const Endpoint& from, const Send& send) {
    return from.address.starts_with("store") && std::holds_alternative<ChunkAck>(send.message) &&
           !run.world().random.one_in(20);
  };
  run.run_ticks(600);
  for (const WatchedRun::PublishedTick& tick : run.ticks) ASSERT_EQ(tick.workers, 4);
}

/// Four machines of eight send to the stores that stall, and one of them needs some seconds more for its part.
TEST(FullLinks, GetNobodyEvictedForTheTimeInWhichSomeStoresStalled) {
  Plan plan = steady_plan(8, 200);
  plan.stores = 6;
  plan.run.balance = false;
  CappedRun run(plan);
  const auto delay_disks = [&](Duration delay) {
    for (const NodeId node : {0, 1, 2}) {
      run.checker().slow_nodes.insert(node);
      run.cluster().posts_of(Role::store).at(node)->drive->added_delay = delay;
    }
  };
  run.cap(6, 4e6);
  delay_disks(30s);
  run.world().timeline.after(5s, [&] { delay_disks(0s); });
  run.run_ticks(450);
  EXPECT_THAT(run.evicted, IsEmpty());
}

TEST(FarTooSlowLink, IsHandedOverWithNoRollbackIfThatCanEndInTime) {
  CappedRun run(steady_plan(10, 40));
  run.cap(5, 80'000);
  EXPECT_TRUE(run.saves_soon());
  EXPECT_THAT(run.named, ElementsAre("node5"));
}

/// Its tiles alone would take a minute and a half.
TEST(FarTooSlowLink, IsDroppedOtherwise) {
  CappedRun run(steady_plan(10, 40));
  run.allow_rollbacks();
  run.cap(5, 15'000);
  EXPECT_TRUE(run.saves_soon());
  EXPECT_THAT(run.named, ElementsAre("node5"));
}

TEST(FarTooSlowLink, IsDroppedFromASmallClusterThatDoesNotBalance) {
  Plan plan = steady_plan(4, 40);
  plan.run.balance = false;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(2, 15'000);
  EXPECT_TRUE(run.saves_soon());
  EXPECT_THAT(run.named, ElementsAre("node2"));
}

TEST(FarTooSlowLink, IsDroppedBesideAnother) {
  CappedRun run(steady_plan(10, 40));
  run.allow_rollbacks();
  for (const NodeId node : {4, 8}) run.cap(node, 15'000);
  EXPECT_TRUE(run.saves_soon());
  EXPECT_THAT(run.named, ElementsAre("node4", "node8"));
}

TEST(FarTooSlowLink, IsDroppedIfTheRunWaitsToSaveItsLastTick) {
  Plan plan = steady_plan(4, 40);
  plan.run.ticks = 83;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(2, 15'000);
  EXPECT_TRUE(run.saves_beyond(81));
}

/// The two ends have waited only for each other, so the waits do not show which of them is slow.
TEST(FarTooSlowLink, BetweenTheOnlyTwoWorkersIsDropped) {
  Plan plan = steady_plan(2, 400);
  plan.stores = 3;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(1, 3'000);
  EXPECT_TRUE(run.saves_soon());
}

TEST(FarTooSlowLink, BetweenTheOnlyTwoWorkersIsBlamedOnItsOwnEnd) {
  for (const NodeId slow : {0, 1}) {
    SCOPED_TRACE(slow);
    Plan plan = steady_plan(2, 400);
    plan.stores = 3;
    CappedRun run(plan);
    run.allow_rollbacks();
    run.cap(slow, 3'000);
    EXPECT_TRUE(run.saves_soon());
    EXPECT_LT(run.run_ticks(600), 5'000);
    EXPECT_THAT(run.evicted, ElementsAre(fmt::format("node{}", slow)));
  }
}

TEST(FarTooSlowLink, IsDroppedThoughNoCheckpointIsDue) {
  Plan plan = steady_plan(6, 400);
  plan.stores = 3;
  plan.run.checkpoint_every = 1000s;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(4, 2'000);
  EXPECT_TRUE(run.world().timeline.run_until(run.now() + 60s, [&] { return run.events["generation_over"] > 0; }));
}

TEST(FarTooSlowLink, IsDroppedIfItTakesLongOverEachPartOfALoad) {
  Plan plan = steady_plan(6, 40);
  plan.stores = 3;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(4, 2'000);
  run.cluster().posts_of(Role::worker).back()->process.kill(true);
  EXPECT_TRUE(run.saves_soon());
}

/// The rebuild's messages fill the link. Its heartbeats then trickle in, and tell of the old generation for minutes.
TEST(FarTooSlowLink, InACrewStopsNoSavingAndDeposesNoLeader) {
  for (const std::size_t ticks_before : {0, 1, 2, 3, 4, 5}) {
    SCOPED_TRACE(ticks_before);
    Plan plan = steady_plan(6, 40);
    plan.stores = 3;
    plan.run.recovery = RecoveryMode::rebuild;
    CappedRun run(plan);
    run.run_ticks(ticks_before);
    run.allow_rollbacks();
    run.cap(4, 2'000);
    run.cluster().posts_of(Role::worker).back()->process.kill(true);
    EXPECT_TRUE(run.saves_soon());
    EXPECT_EQ(run.events["deposed"], 0);
  }
}

TEST(SlowLink, CarriesEachByteOfALoadAboutOnce) {
  Plan plan = steady_plan(5, 400);
  plan.stores = 3;
  CappedRun run(plan);
  run.allow_rollbacks();
  u64 sent_bytes = 0;
  std::map<ChunkName, u64> chunks;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part == nullptr || !send.to.starts_with("worker3")) return;
    sent_bytes += part->bytes.size();
    chunks[part->name] = part->size;
  });
  run.cap(3, 500'000);
  run.cluster().posts_of(Role::worker).back()->process.kill(true);
  run.world().timeline.run_until(run.now() + 30s, [] { return false; });
  u64 needed_bytes = 0;
  for (const auto& [name, size] : chunks) needed_bytes += size;
  EXPECT_LE(sent_bytes, needed_bytes * 3 / 2);
}

TEST(FarTooSlowLink, ThatTheGridNeedsCarriesALoadToItsEnd) {
  Plan plan = steady_plan(4, 40);
  plan.scarce_memory_bytes = 6500 * KiB;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(2, 15'000);
  ASSERT_TRUE(run.saves_soon());
  const int loads = run.events["loaded"];
  u64 sent_bytes = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part != nullptr && send.to.starts_with("worker2")) sent_bytes += part->bytes.size();
  });
  Post& lost = run.cluster().worker(WorkerId{1});
  lost.retired = true;
  lost.process.kill();
  EXPECT_TRUE(run.world().timeline.run_until(run.now() + 1200s, [&] { return run.events["loaded"] == loads + 3; }));
  // A run that rebuilds first loads for its crew, and then again for the rollback.
  const u64 loadings = run.plan().run.recovery == RecoveryMode::rebuild ? 2 : 1;
  EXPECT_LT(sent_bytes, loadings * run.checker().state().metadata().saved->bytes()) << "it loads a third of that";
}

TEST(FarTooSlowLink, IsDroppedIfItHoldsUpALoad) {
  Plan plan = steady_plan(6, 40);
  plan.stores = 3;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(4, 5'000);
  run.cluster().posts_of(Role::worker).back()->process.kill(true);
  EXPECT_TRUE(run.saves_soon());
}

TEST(FarTooSlowLink, OfTheMachineWithMostWorkersDoesNotKeepTheLastTickFromBeingSaved) {
  Plan plan = steady_plan(5, 290);
  plan.workers_per_node = 4;
  plan.stores = 3;
  plan.run.checkpoint_every = 1s;
  plan.run.ticks = 110;
  CappedRun run(plan);
  run.allow_rollbacks();
  Post& store = *run.cluster().posts_of(Role::store).front();
  store.retired = true;
  store.process.kill(true);
  run.checker().slow_nodes.insert(0);
  run.world().network.impair(0, {.bytes_per_s = 1e6, .loss = 0.1});
  EXPECT_TRUE(run.saves_beyond(108));
}

/// The last tick takes a minute to save, and the run would take five to compute it again.
TEST(FarTooSlowLink, IsWaitedForIfARollbackWouldCostMore) {
  Plan plan = steady_plan(4, 40);
  plan.run.checkpoint_every = 0s;
  plan.run.ticks = 3000;
  CappedRun run(plan);
  run.run_ticks(2917);
  run.cap(2, 50'000);
  EXPECT_TRUE(run.saves_beyond(2998, 200s));
}

/// As if some tiles sent more messages than any link can carry.
TEST(FarTooSlowLink, ThatFollowsTheTilesIsGivenLongerAfterEachRollback) {
  Plan plan = steady_plan(10, 40);
  plan.run.balance = false;
  CappedRun run(plan);
  run.allow_rollbacks();
  std::optional<NodeId> capped;
  const Tick saved = run.checker().state().saved_tick() + 10;
  for (int second = 0; second < 180 && !run.saves_beyond(saved, 1s); ++second) {
    const Roster& roster = *run.checker().state().schedule().newest().roster;
    const NodeId node = raw(roster[roster.size() / 2].id);
    if (capped) run.world().network.impair(*capped, {});
    run.cap(*(capped = node), 15'000);
  }
  EXPECT_LE(run.events["generation_over"], 3);
}

/// Three workers have the memory for the grid, and two have not.
TEST(FarTooSlowLink, IsKeptIfTheGridWouldFitOnlyWithAnotherThatIsEvicted) {
  Plan plan = steady_plan(4, 40);
  plan.scarce_memory_bytes = 6500 * KiB;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(2, 15'000);
  ASSERT_TRUE(run.saves_soon());
  EXPECT_THAT(run.evicted, ElementsAre("node2"));
  const int rollbacks = run.events["generation_over"];
  run.cap(1, 60'000);
  EXPECT_TRUE(run.saves_beyond(run.checker().state().schedule().horizon(), 400s));
  EXPECT_EQ(run.events["generation_over"], rollbacks);
}

TEST(FarTooSlowLink, DoesNotTakeTurnsWithAnotherIfTheGridNeedsOneOfThem) {
  Plan plan = steady_plan(4, 40);
  plan.scarce_memory_bytes = 6500 * KiB;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(2, 15'000);
  ASSERT_TRUE(run.saves_soon());
  const int rollbacks = run.events["generation_over"];
  run.cap(1, 30'000);
  EXPECT_TRUE(run.saves_beyond(run.checker().state().schedule().horizon(), 1200s));
  EXPECT_EQ(run.events["generation_over"], rollbacks);
}

TEST(FarTooSlowLink, ThatTheGridNeedsGoesOnSavingWhileAnotherStaysEvicted) {
  Plan plan = steady_plan(4, 40);
  plan.scarce_memory_bytes = 6500 * KiB;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.cap(2, 15'000);
  ASSERT_TRUE(run.saves_soon());
  const int rollbacks = run.events["generation_over"];
  run.cap(1, 8'000);
  for (int save = 0; save < 2; ++save) EXPECT_TRUE(run.saves_beyond(run.checker().state().schedule().horizon(), 2400s));
  EXPECT_EQ(run.events["generation_over"], rollbacks);
}

/// No machine can be evicted, and the delays of lost packets look like a queue.
TEST(SharedSlowLink, IsFilledByTheLastCheckpointThoughItLosesPackets) {
  Plan plan = steady_plan(2, 400);
  plan.workers_per_node = 2;
  plan.stores = 3;
  plan.run.ticks = 83;
  CappedRun run(plan);
  run.checker().slow_nodes.insert(0);
  run.world().network.impair(0, {.bytes_per_s = 4e6, .loss = 0.2});
  EXPECT_TRUE(run.saves_beyond(81));
}

/// The first chunk takes a minute.
TEST(SharedSlowLink, IsLeftToFinishItsCheckpoint) {
  Plan plan = steady_plan(4, 200);
  plan.workers_per_node = 4;
  plan.stores = 3;
  plan.run.ticks = 83;
  CappedRun run(plan);
  run.cap(0, 400'000);
  EXPECT_TRUE(run.saves_beyond(81, 400s));
  EXPECT_EQ(run.events["checkpoint_abandoned"], 0);
}

TEST(SharedSlowLink, MayCrawlForAsLongAsItsCheckpointHasMadeProgress) {
  Plan plan = steady_plan(4, 200);
  plan.workers_per_node = 4;
  plan.stores = 3;
  plan.run.ticks = 83;
  CappedRun run(plan);
  run.cap(0, 200'000);
  ASSERT_FALSE(run.saves_beyond(81, 100s));
  run.cap(0, 4'000);
  ASSERT_FALSE(run.saves_beyond(81, 60s));
  run.cap(0, 2e6);
  EXPECT_TRUE(run.saves_beyond(81, 400s));
  EXPECT_EQ(run.events["checkpoint_abandoned"], 0);
}

/// Each part is large enough to be spread over all the time that its order allows.
TEST(FreeLinks, CarryTheQuorumInTheFirstHalfOfTheSpreadAndTheLastCopiesInTheSecond) {
  WatchedRun run(steady_plan(3, 1000, 50));
  const RunState& log = run.checker().state();
  Timeline& timeline = run.world().timeline;
  ASSERT_TRUE(timeline.run_until(10s, [&] { return log.schedule().checkpoint().has_value(); }));
  const CheckpointOrder order = log.schedule().checkpoint().value();
  int copies = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    EXPECT_FALSE(std::holds_alternative<ChunkRequest>(send.message)) << "a copy was left to repair";
    const auto* ack = std::get_if<ChunkAck>(&send.message);
    if (ack != nullptr && ack->name.entry == order.id && ack->state == ChunkAck::State::synced) ++copies;
  });
  run.run_ticks(order.tick + 1 - run.ticks.size());
  const Duration began = run.now();
  ASSERT_TRUE(timeline.run_until(began + order.spread * 6 / 10, [&] { return log.saved_tick() == order.tick; }));
  const auto chunks = std::ranges::count_if(log.metadata().saved.value().chunks,
                                            [](const CheckpointChunk& chunk) { return chunk.ref.size > 0; });
  EXPECT_LT(copies, chunks * 5 / 2);
  EXPECT_TRUE(timeline.run_until(began + order.spread * 11 / 10, [&] { return copies == 3 * chunks; }));
}

TEST(KnownIssue, AMoveJustAfterTheLinksAreCappedMakesNoTickLate) {
  for (u32 tiles = 570; tiles <= 650; tiles += 10) {
    Plan plan = steady_plan(4, tiles, 50);
    plan.run.checkpoint_every = 1s;
    CappedRun run(plan);
    for (NodeId node = 0; node < 4; ++node) run.cap(node, 5e6);
    run.run_ticks(20);
    ASSERT_LT(run.run_ticks(40), 200) << tiles << " tiles";
  }
}

/// A part takes a quarter of a minute, and the messages need little of the links.
TEST(FreeLinks, KeepTheTicksOnTimeThoughACheckpointIsOverdue) {
  Plan plan = steady_plan(4, 600, 50);
  plan.run.checkpoint_every = 1s;
  CappedRun run(plan);
  for (NodeId node = 0; node < 4; ++node) run.cap(node, 5e6);
  run.run_ticks(20);
  EXPECT_LT(run.run_ticks(200), 200);
}

}  // namespace
}  // namespace tickgrid::sim
