// Losses that must cost no rollback, though something else is amiss. All times are simulated.
#include <gmock/gmock.h>

#include "protocol/store/files.hpp"
#include "scenarios/rebuilding_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

void expect_to_be_rebuilt(RebuildingRun& run, std::size_t place) {
  const std::size_t before = run.rebuilds();
  run.stepping(place).process.kill();
  run.run_until([&] { return run.rebuilds() > before; });
  run.run_ticks(10);
}

template <class Kind>
void drop_for(RebuildingRun& run, Duration length) {
  run.world().network.should_drop = [&run, until = run.now() + length](const Endpoint&, const Send& send) {
    return run.now() < until && std::holds_alternative<Kind>(send.message);
  };
}

Plan plan_whose_logs_fill() {
  Plan plan = rebuilding(steady_plan(4, 24, 15'000));
  plan.run.checkpoint_every = 1h;
  plan.scarce_memory_bytes = 16 * MiB;
  return plan;
}

TEST(RebuildLimits, LogsThatFillTheirRoomOrderASave) {
  RebuildingRun run(plan_whose_logs_fill(), 200);
  EXPECT_THAT(run.events["saved"].size(), testing::AllOf(testing::Ge(1), testing::Le(20)));
  expect_to_be_rebuilt(run, 1);
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildLimits, LogsThatHaveGivenWayOrderASaveToo) {
  RebuildingRun run(plan_whose_logs_fill(), 1);
  run.world().on_effects = [others = run.world().on_effects](Process& process, Effects& effects) {
    for (Send& send : effects.sends) {
      if (auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message)) heartbeat->needs_save = false;
    }
    others(process, effects);
  };
  run.run_ticks(300);
  EXPECT_GT(run.checker().state().saved_tick(), 0);
}

TEST(RebuildLimits, TheOnlySurvivorMayHaveJustRejoined) {
  Plan plan = rebuilding(steady_plan(2, 12));
  plan.stores = 3;
  plan.run.checkpoint_every = 0s;
  RebuildingRun run(plan);
  expect_to_be_rebuilt(run, 0);
  ASSERT_EQ(run.roster().size(), 2);
  expect_to_be_rebuilt(run, 1);
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildLimits, AnAttemptThatStallsIsFollowedByAnother) {
  RebuildingRun run(rebuilding(steady_plan(5, 12)), 70);
  drop_for<ReplayChunks>(run, 4s);
  run.silence(run.stepping(4).process.node());
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_THAT(run.events["rebuild_failed"], Contains("it is making no progress"));
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildLimits, TheLastFailedAttemptIsGivenAsTheReasonForARollback) {
  RebuildingRun run(rebuilding(steady_plan(5, 12)), 70);
  run.checker().worker_lost = true;
  drop_for<ReplayChunks>(run, kForGood);
  run.stepping(4).process.kill();
  run.run_until([&] { return run.schedule().generation() == Generation{2}; });
  EXPECT_EQ(run.events["rebuild_failed"].back(),
            "no attempt is left, and the last one failed: it is making no progress");
}

Plan plan_with_many_stores() {
  Plan plan = rebuilding(steady_plan(10, 12));
  plan.run.checkpoint_every = 1s;
  return plan;
}

/// A checkpoint is logged with two copies of each chunk, and announced with three.
void lose_both_copies_of_a_new_chunk(RebuildingRun& run) {
  const auto metadata = [&]() -> const RunMetadata& { return run.checker().state().metadata(); };
  const LogIndex last = metadata().saved.value().order;
  run.run_until([&] { return metadata().witnessed.checkpoint >= last; });
  std::map<ChunkName, std::set<Address>> receivers;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    const auto* part = std::get_if<ChunkPart>(&send.message);
    if (part == nullptr || part->name.entry <= last) return false;
    std::set<Address>& stores = receivers[part->name];
    if (stores.size() < 2) stores.insert(send.to);
    return !stores.contains(send.to);
  };
  run.run_until([&] { return metadata().saved->order > last; });
  run.world().network.should_drop = {};

  const auto chunk = std::ranges::find_if(metadata().saved->chunks, [&](const CheckpointChunk& one) {
    return one.ref.size > 0 && one.ref.name.worker == run.roster().at(5).id;
  });
  ensure(chunk != metadata().saved->chunks.end(), "the worker has written nothing");
  run.checker().worker_lost = true;
  for (const Post* store : run.cluster().posts_of(Role::store))
    if (store->drive->durable().contains(chunk_file_name(key_of(chunk->ref)))) run.silence(store->process.node());
  run.run_until([&] { return run.rebuilds() > 0 || run.schedule().generation() > Generation{1}; });
  run.run_ticks(10);
}

TEST(RebuildLimits, NoSecondAttemptIsMadeFromACheckpointThatHasLostAChunk) {
  RebuildingRun run(plan_with_many_stores(), 70);
  lose_both_copies_of_a_new_chunk(run);
  EXPECT_THAT(run.events["rebuild_failed"], testing::Each(HasSubstr("a chunk of its checkpoint are out of reach")));
  EXPECT_THAT(run.events["rebuild_failed"], testing::Not(IsEmpty()));
  run.checker().conclude();
}

TEST(KnownIssue, TwoLossesBeforeTheThirdCopiesCostNoRollback) {
  RebuildingRun run(plan_with_many_stores(), 70);
  lose_both_copies_of_a_new_chunk(run);
  EXPECT_EQ(run.schedule().generation(), Generation{1}) << "no crew can start from the announced checkpoint";
}

TEST(RebuildLimits, AReplayMayTakeAsLongAsItGetsOn) {
  Plan plan = rebuilding(steady_plan(2, 2));
  plan.stores = 3;
  plan.run.checkpoint_every = 0s;
  RebuildingRun run(plan, 450);
  run.stepping(1).retired = true;
  const Duration lost_at = run.now();
  expect_to_be_rebuilt(run, 1);
  EXPECT_GT(run.now() - lost_at, 25s);
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildLimits, ALossEarlyInTheReplayOfARollbackCostsNoSecondOne) {
  Plan plan = rebuilding(steady_plan(5, 4));
  plan.run.checkpoint_every = 0s;
  RebuildingRun run(plan, 300);
  run.checker().worker_lost = true;
  for (const std::size_t place : {0, 1, 2, 3}) run.stepping(place).process.kill();
  run.run_until([&] { return run.schedule().generation() == Generation{2} && run.schedule().recorded() > 30; });
  EXPECT_THAT(run.events["rebuild_failed"], Contains(HasSubstr("workers are lost, and only")));
  expect_to_be_rebuilt(run, 1);
  run.run_ticks(300);
  EXPECT_EQ(run.schedule().generation(), Generation{2});
  run.checker().conclude();
}

/// A paused run saves its tick again while that tick's stores are away. The crew is told the first checkpoint's chunks,
/// and gets them only after the second has been saved.
TEST(RebuildLimits, ACrewLoadsOneCheckpointThoughItsTickIsSavedTwice) {
  Plan plan = rebuilding(steady_plan(3, 300, 20));
  plan.stores = 9;
  plan.run.checkpoint_every = 0s;
  RebuildingRun run(plan, 5);
  run.plan().severity = Severity::gentle;
  const auto& state = run.checker().state();
  run.client().ask(Intent::pause, [](const gateway::Result&) {});
  run.run_until([&] { return state.saved_tick() > 0 && state.metadata().witnessed.saved_tick == state.saved_tick(); });
  const Manifest first = state.metadata().saved.value();
  const WorkerId victim = run.roster().front().id;
  std::optional<Received> held;
  bool is_withheld = true;
  run.world().on_effects = [&, others = run.world().on_effects](Process& process, Effects& effects) {
    others(process, effects);
    std::erase_if(effects.sends, [&](const Send& send) {
      const auto* request = std::get_if<ChunkRequest>(&send.message);
      const auto* part = std::get_if<PartStored>(&send.message);
      if (part != nullptr && part->worker == victim) held = Received{process.endpoint().address, send.message};
      return is_withheld &&
             (part != nullptr ? part->worker == victim : request && process.name().starts_with("worker"));
    });
  };
  const auto of_victim = std::ranges::find_if(first.chunks, [&](const CheckpointChunk& chunk) {
    return chunk.ref.size > 0 && chunk.ref.name.worker == victim;
  });
  for (const StoreId store : of_victim->ref.stores)
    run.cluster().posts_of(Role::store).at(raw(store))->process.pause(4s);
  run.run_until([&] { return held.has_value(); });
  run.client().ask(Intent::run, [](const gateway::Result&) {});
  run.run_ticks(20);
  ASSERT_EQ(state.saved_order(), first.order);

  run.stepping(0).process.pause(kForGood);
  run.run_until([&] { return !run.events["rebuild_begun"].empty(); });
  run.pass(10ms);
  run.leader->deliver(held.value());
  run.pass(100ms);
  ASSERT_TRUE(state.saved_order() > first.order && state.saved_tick() == first.tick);
  run.pass(1500ms);
  is_withheld = false;
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_THAT(run.events["rebuild_failed"], IsEmpty());
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildLimits, AWorkerThatIsCutOffFromTheOthersForAWhileIsRebuilt) {
  for (const Duration length : {7s, 15s, 24s}) {
    RebuildingRun run(rebuilding(steady_plan(6, 10)), 80);
    run.plan().severity = Severity::rough;
    for (const NodeId other : {0, 1, 2, 3, 5}) run.world().network.stall_path(4, other, length);
    run.run_ticks(300);
    run.expect_right_ticks_without_rollback();
  }
}

TEST(RebuildLimits, AWaveOfLossesBeginsFewAttempts) {
  Plan plan = rebuilding(steady_plan(40, 4));
  RebuildingRun run(plan, 90);
  const Roster roster = run.roster();
  run.cluster().slowest_restart = 30ms;
  for (const Member& lost : std::span(roster).first(18)) {
    run.cluster().worker(lost.id).process.kill();
    run.pass(20ms);
  }
  run.run_until([&] { return run.rebuilds() > 0; });
  EXPECT_LE(run.events["rebuild_begun"].size(), 4);
  run.run_ticks(10);
  run.expect_right_ticks_without_rollback();
}

TEST(RebuildLimits, AStallOfUnderASecondCostsAnUnpacedRunNoWorker) {
  Plan plan = rebuilding(steady_plan(5, 4));
  plan.run.period = 0s;
  RebuildingRun run(plan);
  run.stepping(2).process.pause(900ms);
  run.run_ticks(50);
  EXPECT_EQ(run.rebuilds(), 0);
}

/// Its frames are late, and the leader's probes of it are answered at once.
TEST(RebuildLimits, AMachineThatPassesItsTestIsNotRebuiltForItsSymptoms) {
  RebuildingRun run(rebuilding(steady_plan(12, 100)), 60);
  const Address slow = run.stepping(5).process.endpoint().address;
  run.checker().slow_nodes.insert(5);
  run.world().network.impair(5, {.bytes_per_s = 300e3});
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    const auto* probe = std::get_if<Probe>(&send.message);
    if (probe == nullptr || send.to != slow) return false;
    run.world().timeline.after(1ms, [&run, echo = Received{slow, *probe}] { run.leader->deliver(echo); });
    return true;
  };
  run.run_until([&] { return !run.events["machine_evicted"].empty(); });
  run.pass(8s);
  EXPECT_THAT(run.events["rebuild_begun"], IsEmpty());
}

}  // namespace
}  // namespace tickgrid::sim
