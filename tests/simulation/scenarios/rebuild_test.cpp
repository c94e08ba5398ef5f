// Whole simulated clusters with one replica that rebuild lost shards. All times are simulated. The runs are calm as far
// as the checkers know, so a rollback fails them unless the test allows it.
#include <gmock/gmock.h>

#include "grid/messages/batch.hpp"
#include "protocol/codec.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/links.hpp"
#include "protocol/tree.hpp"
#include "scenarios/rebuilding_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Ge;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Le;

TEST(Rebuild, AKilledWorkerCostsUnderASecondJustBeforeASaveAtAnyPointOfATick) {
  Plan plan = rebuilding(steady_plan(9, 24));
  plan.run.repartition_every = 700ms;
  RebuildingRun run(plan);
  ASSERT_EQ(run.roster().size(), 9);
  for (std::size_t round = 0; round < 6; ++round) {
    SCOPED_TRACE(round);
    run.run_until_saved();
    run.run_until([&] { return run.schedule().recorded() >= run.checker().state().saved_tick() + 48; });
    run.pass(17ms * round);
    run.stepping(round).process.kill();
    EXPECT_LT(run.run_ticks(10), 1000);
    EXPECT_EQ(run.rebuilds(), round + 1);
  }
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, AWorkerThatIsKilledAgainAndAgainRejoinsEachTime) {
  Plan plan = rebuilding(steady_plan(3, 12));
  plan.run.checkpoint_every = 1s;
  RebuildingRun run(plan);
  for (std::size_t round = 0; round < 12; ++round) {
    run.pass(9ms * round);
    run.stepping(round % 3).process.kill();
    run.run_until_saved();
  }
  EXPECT_EQ(run.rebuilds(), 12);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, AFrozenMachineIsReplacedLongBeforeItIsDeadAndThenRejoins) {
  RebuildingRun run(rebuilding(steady_plan(9, 24)), 70);
  for (std::size_t round = 0; round < 3; ++round) {
    run.silence(run.stepping(round + 1).process.node(), 5s);
    EXPECT_LT(run.run_ticks(100), 1300);
    EXPECT_EQ(run.rebuilds(), round + 1);
  }
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, AllTheShardsOfALostMachineAreRebuiltTogether) {
  Plan plan = rebuilding(steady_plan(12, 8));
  plan.workers_per_node = 3;
  plan.stores = 4;
  RebuildingRun run(plan, 70);
  ASSERT_EQ(run.roster().size(), 12);
  run.silence(0);
  EXPECT_LT(run.run_ticks(20), 1300);
  EXPECT_THAT(run.events["shard_rebuilt"], testing::ElementsAre(HasSubstr("what workers 0, 1, 2 held")));
  run.expect_right_ticks_without_rollback();
}

enum class Pacing : u8 { ahead, no_lead, behind, unpaced };

class WithoutASpare : public testing::TestWithParam<Pacing> {};

/// Only a run that is ahead keeps versions.
TEST_P(WithoutASpare, OneMachineAfterAnotherIsLostForGood) {
  Plan plan = rebuilding(steady_plan(7, 12));
  plan.run.checkpoint_every = 1s;
  plan.stores = 3;
  if (GetParam() == Pacing::no_lead) plan.run.lead = 0s;
  if (GetParam() == Pacing::behind) plan.run.period = 10ms;
  if (GetParam() == Pacing::unpaced) plan.run.period = 0s;
  RebuildingRun run(plan);
  for (std::size_t left = 7; left > 3; --left) {
    ASSERT_EQ(run.roster().size(), left);
    EXPECT_EQ(run.ticks.back().lag > 100ms, GetParam() == Pacing::behind);
    run.silence(run.stepping(left - 1).process.node());
    EXPECT_LT(run.run_ticks(30), 1300);
    run.run_until_saved();
  }
  EXPECT_EQ(run.rebuilds(), 4);
  run.expect_right_ticks_without_rollback();
}

std::string name_of_pacing(const testing::TestParamInfo<Pacing>& each) {
  return std::array{"Ahead", "NoLead", "Behind", "Unpaced"}.at(raw(each.param));
}

INSTANTIATE_TEST_SUITE_P(Rebuild, WithoutASpare,
                         testing::Values(Pacing::ahead, Pacing::no_lead, Pacing::behind, Pacing::unpaced),
                         name_of_pacing);

TEST(Rebuild, MovesNoTileBetweenMachines) {
  RebuildingRun run(rebuilding(steady_plan(6, 100, 50)), 70);
  u64 exchanged_bytes = 0;
  u64 loaded_bytes = 0;
  run.watch_sends([&](const Process& sender, const Send& send) {
    if (const auto* part = std::get_if<ReplayPart>(&send.message); part && !part->pieces.empty())
      exchanged_bytes += !part->pieces.empty() && part->pieces.front().weight == 0 ? part->batches.size() : 0;
    if (const auto* part = std::get_if<ChunkPart>(&send.message); part && sender.name().starts_with("store"))
      loaded_bytes += part->bytes.size();
  });
  run.silence(run.stepping(5).process.node());
  run.run_until([&] { return run.events["inherited"].size() == 5; });
  EXPECT_LT(exchanged_bytes, loaded_bytes / 10);
}

TEST(Rebuild, OneLossJustAfterMostWorkersHaveLeftCostsNoRollback) {
  Plan plan = rebuilding(steady_plan(9, 12));
  plan.run.checkpoint_every = 60s;
  RebuildingRun run(plan);
  for (u32 worker = 4; worker < 9; ++worker) {
    Post& post = run.cluster().worker(WorkerId{worker});
    post.retired = true;
    post.process.deliver(Terminate{});
  }
  run.run_until([&] { return run.roster().size() == 4; });
  run.run_ticks(20);
  run.stepping(0).process.kill();
  run.run_ticks(20);
  EXPECT_EQ(run.rebuilds(), 1);
  run.expect_right_ticks_without_rollback();
}

/// Every third shard heads a branch of the tree, and every shard forwards.
TEST(Rebuild, FindsAndReplacesAnyNodeOfTheTreeAmongForwardersAndAggregators) {
  Plan plan = rebuilding(one_core_plan(61, 40));
  plan.forwarding = {.most_direct_neighbours = 8, .group_size = 6};
  plan.run.most_direct_senders = 32;
  plan.run.checkpoint_every = 2s;
  RebuildingRun run(plan);
  for (std::size_t place = 30; place < 34; ++place) {
    SCOPED_TRACE(place);
    run.run_until_saved();
    run.pass(23ms * (place % 4));
    run.stepping(place).process.pause(2s);
    EXPECT_LT(run.run_ticks(40), 1300);
  }
  EXPECT_EQ(run.rebuilds(), 4);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, ReplaysTheShardsWhoseLogsAreMissingToo) {
  Plan plan = rebuilding(steady_plan(12, 12));
  plan.run.checkpoint_every = 0s;
  RebuildingRun run(plan);
  run.stepping(4).process.deliver(Terminate{});
  run.run_until([&] { return !run.events["dismissed"].empty(); });
  run.stepping(3).process.kill();
  run.run_ticks(10);
  run.stepping(4).process.kill();
  run.stepping(5).process.kill();
  run.run_ticks(20);
  EXPECT_EQ(run.checker().state().saved_tick(), kNoTick);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, AWrongSuspicionCostsNoTickAndSavingGoesOn) {
  RebuildingRun run(rebuilding(steady_plan(9, 24)), 48);
  constexpr Duration kStall = 300ms;
  const Tick saved = run.checker().state().saved_tick();
  for (std::size_t round = 0; round < 40; ++round) {
    run.stepping(round % 8).process.pause(kStall);
    EXPECT_LT(run.run_ticks(4), in_ms(kStall + kUsualPeriod));
  }
  EXPECT_GE(run.events["worker_suspected"].size(), 20);
  EXPECT_THAT(run.events["rebuild_begun"].size(), AllOf(Ge(1), Le(3)));
  EXPECT_GT(run.checker().state().saved_tick(), saved + 100);
  run.expect_right_ticks_without_rollback();
}

/// The leader dies once the workers have passed the tick of its checkpoint. Returns whether that very tick is saved.
bool checkpoint_survives_its_leader(Duration stall_of_a_worker, Duration lead = 0s) {
  Plan plan = rebuilding(steady_plan(9, 24));
  plan.run.lead = lead;
  RebuildingRun run(plan, 70);
  const std::optional<CheckpointOrder>& order = run.schedule().checkpoint();
  const auto saved_tick = [&] { return run.checker().state().saved_tick(); };
  // Workers that are ahead have stored their parts before the tick is recorded.
  const Tick ahead = lead / kUsualPeriod;
  run.run_until(
      [&] { return order && order->tick > saved_tick() && run.schedule().recorded() + ahead >= order->tick; });
  const Tick tick = order->tick;
  const Process* lost = run.leader;
  run.leader->pause(kForGood);
  run.run_until([&] { return run.leader != lost; });
  ensure(saved_tick() < tick, "the checkpoint has ended too soon");
  if (stall_of_a_worker > 0s) run.stepping(0).process.pause(stall_of_a_worker);
  run.run_until([&] { return saved_tick() >= tick; });
  run.expect_right_ticks_without_rollback();
  return saved_tick() == tick;
}

TEST(Rebuild, ACheckpointSurvivesItsLeader) {
  EXPECT_TRUE(checkpoint_survives_its_leader(0s));
  EXPECT_TRUE(checkpoint_survives_its_leader(0s, CoordinatorOptions().lead));
}

TEST(Rebuild, ACheckpointSurvivesItsLeaderThoughAWorkerStalls) { EXPECT_TRUE(checkpoint_survives_its_leader(900ms)); }

/// Returns the longest gap. The workers are always behind, so the checkpoints are uploaded only once they are overdue.
double stall_one_worker_after_another(RebuildingRun& run) {
  double worst_gap_ms = 0;
  for (std::size_t round = 0; round < 60; ++round) {
    run.stepping(round % 8).process.pause(300ms);
    worst_gap_ms = std::max(worst_gap_ms, run.run_ticks(4));
  }
  return worst_gap_ms;
}

/// Its greatest age, in ticks.
Tick oldest_saved_tick(const RebuildingRun& run) {
  Tick age = 0;
  for (Tick tick = 0; tick < std::ssize(run.ticks); ++tick) age = std::max(age, tick - run.ticks[tick].saved_tick);
  return age;
}

TEST(Rebuild, ConstantWrongSuspicionCostsNoTickAndNoSave) {
  RebuildingRun suspicious(rebuilding(steady_plan(9, 24)), 48);
  RebuildingRun trusting(steady_plan(9, 24), 48);
  EXPECT_LT(stall_one_worker_after_another(suspicious), stall_one_worker_after_another(trusting) + 50);
  EXPECT_GE(suspicious.events["worker_suspected"].size(), 30);
  EXPECT_THAT(suspicious.events["rebuild_begun"].size(), AllOf(Ge(1), Le(4)));
  EXPECT_LE(oldest_saved_tick(suspicious), oldest_saved_tick(trusting) + 10);
  EXPECT_GE(suspicious.events["saved"].size(), 2);
  suspicious.expect_right_ticks_without_rollback();
}

TEST(Rebuild, FalseAlarmsDelayTheNextRebuildOnlyForAWhile) {
  RebuildingRun run(rebuilding(steady_plan(5, 4)));
  const auto time_to_begin = [&] {
    const std::size_t before = run.events["rebuild_begun"].size();
    const Duration frozen_at = run.now();
    run.stepping(0).process.pause(2s);
    run.run_until([&] { return run.events["rebuild_begun"].size() > before; });
    return run.now() - frozen_at;
  };
  // No attempt gets anywhere, so each is called off.
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<ReplayPart>(send.message);
  };
  std::vector<Duration> times;
  for (const Duration quiet : {3s, 3s, 45s, 0s}) {
    times.push_back(time_to_begin());
    run.pass(2s + quiet);
  }
  EXPECT_LT(times[0], 300ms);
  EXPECT_GT(times[2], 400ms);
  EXPECT_LT(times[3], 450ms);
  EXPECT_EQ(run.rebuilds(), 0);
}

TEST(Rebuild, AReplayThatDiffersEndsInARollbackWithoutAnAlarm) {
  RebuildingRun run(rebuilding(steady_plan(5, 12)));
  run.world().on_effects = [](Process&, Effects& effects) {
    for (Send& send : effects.sends) {
      auto* part = std::get_if<ReplayPart>(&send.message);
      if (part == nullptr || part->stream != ReplayPart::Stream::log) continue;
      std::erase_if(part->pieces, [](const ReplayPart::Piece& piece) { return piece.tick == 10; });
    }
  };
  run.checker().worker_lost = true;
  run.stepping(1).process.kill();
  run.run_until_saved();
  EXPECT_THAT(run.events["rebuild_failed"], Contains(HasSubstr("differs from the original")));
  EXPECT_EQ(run.rebuilds(), 0);
  EXPECT_EQ(run.schedule().generation(), Generation{2});
  run.checker().conclude();
}

/// What the leader logs when one of four workers with this much memory is killed.
auto events_after_a_kill(u64 memory_bytes, bool is_for_good = false) {
  Plan plan = rebuilding(steady_plan(4, 400));
  plan.run.use_all_workers = true;
  plan.run.checkpoint_every = 1s;
  plan.scarce_memory_bytes = memory_bytes;
  RebuildingRun run(plan);
  run.checker().worker_lost = true;
  run.stepping(1).retired = is_for_good;
  run.stepping(1).process.kill();
  run.run_until([&] { return run.rebuilds() > 0 || run.schedule().generation() == Generation{2}; });
  return run.events;
}

TEST(Rebuild, TheRestartedWorkerMakesUpForRoomThatTheOthersLack) {
  EXPECT_EQ(events_after_a_kill(68 * MiB)["shard_rebuilt"].size(), 1);
}

TEST(Rebuild, ARollbackForLackOfRoomIsExplained) {
  EXPECT_THAT(events_after_a_kill(68 * MiB, true)["rebuild_failed"], Contains(HasSubstr("the workers can spare")));
}

TEST(Rebuild, AShardIsRebuiltOnWorkersThatAreHalfEmpty) {
  auto events = events_after_a_kill(40 * MiB);
  EXPECT_EQ(events["shard_rebuilt"].size(), 1) << testing::PrintToString(events["rebuild_failed"]);
}

TEST(Rebuild, ALogThatHasGivenWayEndsInARollback) {
  Plan plan = rebuilding(steady_plan(4, 24, 30'000));
  plan.run.checkpoint_every = 0s;
  plan.scarce_memory_bytes = 8 * MiB;
  RebuildingRun run(plan);
  std::set<WorkerId> have_given_way;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* heartbeat = std::get_if<WorkerHeartbeat>(&send.message);
    if (heartbeat != nullptr && heartbeat->whole_tick && heartbeat->rebuild_means.log_lacks_through > kNoTick)
      have_given_way.insert(heartbeat->member.id);
  });
  run.run_until([&] { return have_given_way.size() == run.roster().size(); });
  EXPECT_LT(run.run_ticks(10), 200);
  run.checker().worker_lost = true;
  run.stepping(1).process.kill();
  run.run_until([&] { return run.schedule().generation() == Generation{2}; });
  EXPECT_THAT(run.events["rebuild_begun"], IsEmpty());
  EXPECT_THAT(run.events["rebuild_failed"], Contains(HasSubstr("no longer have all that they have sent")));
}

TEST(Rebuild, ASavePressesOnlyOnceALogNearsItsBudget) {
  for (const bool is_scarce : {false, true}) {
    Plan plan = rebuilding(steady_plan(4, 24, 15'000));
    plan.run.checkpoint_every = 1s;
    plan.scarce_memory_bytes = is_scarce ? 8 * MiB : 0;
    RebuildingRun run(plan);
    run.world().network.should_drop = [](const Endpoint&, const Send& send) {
      return std::holds_alternative<ChunkPart>(send.message);
    };
    const auto presses = [&] { return run.schedule().checkpoint() && run.schedule().checkpoint()->spread == 0s; };
    EXPECT_EQ(run.world().timeline.run_until(run.now() + 5s, presses), is_scarce);
  }
}

/// Whoever steps that tick of the first shard dies, in a crew too.
TEST(Rebuild, ACrewThatDiesAsTheLostWorkerDidIsLeftToTheLimitOnRollbacks) {
  RebuildingRun run(rebuilding(steady_plan(9, 12)));
  run.checker().worker_lost = true;
  const Tick fatal = run.schedule().horizon() + 5;
  const ShardId shard = run.roster().front().shard;
  std::size_t deaths_in_crews = 0;
  run.world().on_effects = [&](Process& process, Effects& effects) {
    const auto is_fatal = [&](const Send& send) {
      if (const auto* frame = std::get_if<Frame>(&send.message)) return frame->tick == fatal && frame->shard == shard;
      const auto* part = std::get_if<ReplayPart>(&send.message);
      const bool is_crews = part != nullptr && part->stream == ReplayPart::Stream::exchange && part->sender == 0 &&
                            part->through == fatal;
      deaths_in_crews += is_crews ? 1 : 0;
      return is_crews;
    };
    if (std::ranges::none_of(effects.sends, is_fatal)) return;
    effects.sends.clear();
    run.world().timeline.after(0s, [&process] { process.kill(); });
  };
  run.run_until([&] { return !run.events["rollback_limit_reached"].empty(); });
  EXPECT_EQ(deaths_in_crews, 2);
  EXPECT_THAT(run.events["rebuild_failed"], Contains(HasSubstr("died in the crew")));
  EXPECT_THAT(run.events["rebuild_failed"], Contains(HasSubstr("has been rolled back already")));
  EXPECT_EQ(run.rebuilds(), 0);
}

/// As when a process has restarted at its old address, and has inherited another's shard.
TEST(Rebuild, FramesForAnotherShardAreIgnored) {
  RebuildingRun run(rebuilding(steady_plan(5, 12)));
  Process& bystander = run.stepping(0).process;
  run.watch_sends([&](const Process& sender, const Send& send) {
    if (!std::holds_alternative<Frame>(send.message) || send.to == bystander.endpoint().address) return;
    run.world().timeline.after(0s,
                               [&bystander, copy = Received{sender.name(), send.message}] { bystander.deliver(copy); });
  });
  run.run_ticks(20);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, AMachineWithAHopelessLinkHandsOverNothing) {
  RebuildingRun run(rebuilding(steady_plan(12, 100)), 60);
  run.checker().slow_nodes.insert(5);
  run.world().network.impair(5, {.bytes_per_s = 200e3});
  run.pass(5s);
  EXPECT_EQ(find_member(run.roster(), WorkerId{5}), nullptr);
  EXPECT_EQ(run.rebuilds(), 1);
  run.run_until_saved();
  EXPECT_LT(run.run_ticks(50), 200);
  run.expect_right_ticks_without_rollback();
}

/// The router finds a link to a process that has restarted broken only when it is next used.
TEST(Rebuild, StaleLinksAreAllFoundBeforeAnythingIsReplayed) {
  RebuildingRun run(rebuilding(steady_plan(6, 12)));
  std::set<std::pair<std::string, std::pair<Address, Lane>>> used;
  std::size_t found_late = 0;
  run.watch_sends([&](const Process& sender, const Send& send) {
    const auto* part = std::get_if<ReplayPart>(&send.message);
    if (part == nullptr || part->stream == ReplayPart::Stream::log) return;
    if (used.insert({sender.name(), {send.to, send.lane}}).second && !part->pieces.empty()) ++found_late;
  });
  run.stepping(1).process.kill();
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_FALSE(used.empty());
  EXPECT_EQ(found_late, 0);
}

TEST(Rebuild, LinksToProcessesThatHaveRestartedCostNoAttempt) {
  Plan plan = rebuilding(steady_plan(9, 12));
  plan.forwarding.seats = {.most_fully_linked = 0, .group_size = 2};
  plan.run.checkpoint_every = 2s;
  RebuildingRun run(plan);
  for (std::size_t round = 0; round < 8; ++round) {
    SCOPED_TRACE(round);
    run.run_until_saved();
    run.run_ticks(10);
    run.stepping(round).process.kill();
    EXPECT_LT(run.run_ticks(10), 1000);
  }
  EXPECT_EQ(run.rebuilds(), 8);
  EXPECT_THAT(run.events["rebuild_failed"], IsEmpty());
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, ACutPathWithinTheCrewCostsOneAttempt) {
  constexpr NodeId kMember = 5;
  for (const NodeId other : {6, 8}) {
    SCOPED_TRACE(other);
    RebuildingRun run(rebuilding(steady_plan(9, 12)), 70);
    run.plan().severity = Severity::gentle;
    run.world().network.cut(kMember, other);
    run.world().network.cut(other, kMember);
    run.run_ticks(40);
    run.stepping(3).process.kill();
    EXPECT_LT(run.run_ticks(10), in_ms(kDeadAfter));
    EXPECT_EQ(run.events["rebuild_failed"].size(), 1);
    EXPECT_EQ(run.rebuilds(), 1);
    run.expect_right_ticks_without_rollback();
  }
}

/// The gap depends above all on when the cut link was last tried, so each age of the cut is a case.
void expect_gap_beside_cut_path(std::size_t ticks_since_cut, double most_ms, std::size_t ticks_before_cut = 100) {
  RebuildingRun run(rebuilding(steady_plan(9, 12)), ticks_before_cut);
  run.plan().severity = Severity::gentle;
  run.world().network.cut(5, 8);
  run.world().network.cut(8, 5);
  run.run_ticks(ticks_since_cut);
  run.stepping(3).process.kill();
  const double gap_ms = run.run_ticks(20);
  EXPECT_LT(gap_ms, most_ms);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, APathWithinTheCrewThatWasCutIsSoonFoundAtAnyAge) {
  for (const std::size_t ticks_since_cut : {1, 20, 40, 70}) {
    SCOPED_TRACE(ticks_since_cut);
    expect_gap_beside_cut_path(ticks_since_cut, 1000);
  }
  expect_gap_beside_cut_path(40, 1000, 70);
}

/// Kills the worker, and returns the crew of the first attempt as soon as that has begun.
std::set<WorkerId> kill_and_see_crew(RebuildingRun& run, std::size_t place) {
  const auto crew = std::make_shared<std::set<WorkerId>>();
  run.watch_sends([crew](const Process&, const Send& send) {
    const auto* order = std::get_if<RebuildOrder>(&send.message);
    if (order == nullptr || !crew->empty()) return;
    for (const CrewMember& member : order->crew) crew->insert(member.id);
  });
  run.cluster().slowest_restart = 30ms;
  run.stepping(place).process.kill();
  run.run_until([&] { return !crew->empty(); });
  return *crew;
}

TEST(KnownIssue, APathBetweenTheCrewAndAnotherSurvivorIsSoonFound) {
  constexpr u32 kWorkers = 24;
  RebuildingRun run(rebuilding(steady_plan(kWorkers, 12)), 70);
  run.plan().severity = Severity::gentle;
  const std::set<WorkerId> crew = kill_and_see_crew(run, 3);
  ASSERT_LT(crew.size(), kWorkers - 1);
  const NodeId member = run.cluster().worker(*crew.rbegin()).process.node();
  for (u32 other = 0; other < kWorkers; ++other) {
    if (crew.contains(WorkerId{other})) continue;
    const NodeId survivor = run.cluster().worker(WorkerId{other}).process.node();
    run.world().network.cut(member, survivor);
    run.world().network.cut(survivor, member);
  }
  EXPECT_LT(run.run_ticks(20), 1000) << "the crew waits for a link to break";
}

TEST(Rebuild, TheRestartedWorkerHelpsToReplayTicksWhoseTablesItNeverSaw) {
  Plan plan = rebuilding(steady_plan(8, 24));
  plan.run.repartition_every = 700ms;
  RebuildingRun run(plan, 90);
  EXPECT_EQ(kill_and_see_crew(run, 3).size(), 8);
  run.run_until_saved();
  EXPECT_EQ(run.events["replayed"].size(), 8);
  EXPECT_EQ(run.events["rebuild_begun"].size(), 1);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, ARestartedWorkerThatFreezesInTheCrewIsSoonLeftOut) {
  for (const Duration delay : {0ms, 10ms}) {
    RebuildingRun run(rebuilding(steady_plan(8, 24)), 90);
    Process& restarted = run.stepping(3).process;
    ASSERT_EQ(kill_and_see_crew(run, 3).size(), 8);
    run.pass(delay);
    restarted.pause(kForGood);
    EXPECT_LT(run.run_ticks(10), 1500);
    EXPECT_THAT(run.events["rebuild_abandoned"], Contains(HasSubstr("cannot help")));
    run.expect_right_ticks_without_rollback();
  }
}

/// After the longer delay it has finished its tick, so nobody but the crew waits for it.
TEST(Rebuild, AHelperThatFreezesIsSoonLeftOutOfTheCrew) {
  for (const Duration delay : {20ms, 150ms}) {
    RebuildingRun run(rebuilding(steady_plan(8, 24)), 90);
    Process& helper = run.stepping(5).process;
    ASSERT_EQ(kill_and_see_crew(run, 3).size(), 8);
    run.pass(delay);
    helper.pause(kForGood);
    EXPECT_LT(run.run_ticks(10), 2000);
    run.expect_right_ticks_without_rollback();
  }
}

TEST(KnownIssue, ALargeShardIsRebuiltBehindThinLinksWithinTwoSeconds) {
  Plan plan = rebuilding(steady_plan(5, 300, 50));
  plan.network.node_bytes_per_s = 5e6;
  RebuildingRun run(plan);
  run.run_until_saved();
  run.stepping(3).process.kill();
  const double gap_ms = run.run_ticks(10);
  EXPECT_LT(gap_ms, 2000);
}

TEST(Rebuild, ASpareOnTheSameMachineHelpsOnceARestartShowsThatTheMachineIsUp) {
  Plan plan = rebuilding(steady_plan(9, 12));
  plan.workers_per_node = 3;
  plan.stores = 3;
  // So light a load leaves one worker spare.
  plan.run.always_used_workers = 8;
  plan.slowest_step /= 20;
  RebuildingRun run(plan, 90);
  ASSERT_EQ(run.roster().size(), 8);
  EXPECT_EQ(kill_and_see_crew(run, 7).size(), 9);
  run.run_until_saved();
  EXPECT_THAT(run.events["rebuild_begun"], testing::ElementsAre(HasSubstr("worker 7 held: a crew of 9")));
  run.expect_right_ticks_without_rollback();
}

/// They are not bad enough to be named, but have been given less to hold.
TEST(Rebuild, MachinesThatAreShortOfProcessorTimeAreLeftOutOfALargeCrew) {
  RebuildingRun run(rebuilding(steady_plan(24, 12)));
  const std::set starved{WorkerId{1}, WorkerId{2}, WorkerId{7}, WorkerId{11}};
  for (const WorkerId id : starved) run.cluster().worker(id).process.stolen_share = 0.2;
  run.run_ticks(70);
  const std::set<WorkerId> crew = kill_and_see_crew(run, 5);
  EXPECT_EQ(crew.size(), 16);
  for (const WorkerId id : starved) EXPECT_FALSE(crew.contains(id)) << raw(id);
}

/// Those who wait for it are asked again four times a second, and say nothing until they have answered.
TEST(Rebuild, ASilentWorkerStaysSuspectedWhileItsNeighboursAreSlowToAnswer) {
  Plan plan = rebuilding(one_core_plan(61, 40));
  plan.run.checkpoint_every = 3s;
  RebuildingRun run(plan, 70);
  const Layout& layout = run.schedule().newest();
  const auto leaf = std::ranges::find_if(run.roster(), [&](const Member& one) {
    return std::ranges::count(top_of_tree(*layout.shards, plan.run.ids_per_machine), one.shard, &ReplicaSet::shard) ==
           0;
  });
  ASSERT_NE(leaf, run.roster().end());
  const NodeId victim = run.cluster().worker(leaf->id).process.node();
  run.silence(victim);
  run.run_until([&] { return !run.events["rebuild_begun"].empty(); });
  // Only their usual heartbeats answer now, and the attempt lasts for a few of those.
  run.world().on_effects = [others = run.world().on_effects](Process& process, Effects& effects) {
    others(process, effects);
    std::erase_if(effects.sends, [](const Send& one) { return std::holds_alternative<HeartbeatRequest>(one.message); });
  };
  run.world().network.should_drop = [&, until = run.now() + 1s](const Endpoint&, const Send& send) {
    return run.now() < until && std::holds_alternative<ReplayChunks>(send.message);
  };
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_THAT(run.events["rebuild_abandoned"], IsEmpty());
}

/// The worker is lost just after it has stored its part of the next save, and the leader hears of that only later.
TEST(Rebuild, AReplayThatIsWellUnderWayOutlivesALaterSave) {
  Plan plan = rebuilding(steady_plan(5, 12));
  plan.run.checkpoint_every = 40s;
  RebuildingRun run(plan);
  std::set<WorkerId> stored;
  std::map<WorkerId, Received> held;
  run.world().on_effects = [&, others = run.world().on_effects](Process& process, Effects& effects) {
    others(process, effects);
    std::erase_if(effects.sends, [&](const Send& send) {
      const auto* part = std::get_if<PartStored>(&send.message);
      if (part == nullptr) return false;
      stored.insert(part->worker);
      held.insert_or_assign(part->worker, Received{process.endpoint().address, send.message});
      return part->worker == WorkerId{0} || part->worker == WorkerId{2};
    });
  };
  run.run_until([&] { return stored.size() == run.roster().size(); });
  run.run_ticks(30);
  run.stepping(2).process.pause(kForGood);
  run.run_until([&] { return !run.events["replay_loaded"].empty(); });
  run.leader->deliver(held.at(WorkerId{2}));
  Tick replaying = kNoTick;
  run.watch_sends([&](const Process&, const Send& send) {
    if (const auto* progress = std::get_if<RebuildProgress>(&send.message)) replaying = progress->replaying;
  });
  run.run_until([&] { return replaying > 250; });
  run.pass(5ms);
  run.leader->deliver(held.at(WorkerId{0}));
  run.run_until([&] { return run.checker().state().saved_tick() > 0; });
  ASSERT_THAT(run.events["replayed"], IsEmpty());
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_EQ(run.events["rebuild_begun"].size(), 1);
  run.run_ticks(10);
  run.expect_right_ticks_without_rollback();
}

/// What else happens during a rebuild.
enum class Blow : u8 { member_dies, neighbour_dies, leader_dies, pause, save };

bool ends_rebuild(const ScheduleUpdate& update) {
  const auto gives_shard_away = [](const ScheduleChange& change) {
    const auto* cutover = std::get_if<Cutover>(&change);
    return cutover != nullptr && !cutover->lost.empty();
  };
  return std::ranges::any_of(decode_delta(update.delta).entries, [&](const ScheduleEntry& entry) {
    return std::ranges::any_of(entry.changes, gives_shard_away);
  });
}

bool is_step_of_rebuild(const Message& message) {
  // The members of the crew exchange much the same in every tick.
  if (const auto* part = std::get_if<ReplayPart>(&message))
    return part->stream != ReplayPart::Stream::exchange || (part->sender == 0 && part->pieces.empty());
  const auto* update = std::get_if<ScheduleUpdate>(&message);
  return std::holds_alternative<RebuildOrder>(message) || std::holds_alternative<RebuildProgress>(message) ||
         std::holds_alternative<ReplayChunks>(message) || std::holds_alternative<ChunkRequest>(message) ||
         (update != nullptr && ends_rebuild(*update));
}

/// Kills a worker, and deals the blow at that step of its rebuild. Returns false if there is no such step.
bool strike_at(Blow blow, std::size_t step) {
  Plan plan = rebuilding(steady_plan(6, 4));
  plan.run.checkpoint_every = 1s;
  plan.run.repartition_every = 300ms;
  RebuildingRun run(plan, 24);
  Process* const victims[] = {&run.stepping(5).process, &run.stepping(2).process, run.leader};
  std::optional<Tick> named;
  const auto ask = [&](gateway::Request request) {
    run.client().ask(std::move(request),
                     [&](const gateway::Result& answer) { named = std::get<gateway::Done>(answer).tick; });
  };
  std::size_t steps = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    if (!is_step_of_rebuild(send.message) || steps++ != step) return;
    run.world().timeline.after(0s, [&] {
      if (blow < Blow::pause) return victims[raw(blow)]->kill(step % 2 == 0);
      blow == Blow::pause ? ask(Intent::pause) : ask(Command::Save{});
    });
  });
  run.checker().worker_lost = true;
  run.stepping(1).process.kill();
  run.run_until([&] { return steps > step || !run.events["inherited"].empty(); });
  run.pass(50ms);
  if (steps <= step) return false;
  if (blow >= Blow::pause) {
    run.run_until([&] { return named && run.checker().state().saved_tick() >= named; });
    ask(Intent::run);
  }
  run.run_until_saved();
  run.expect_right_ticks_without_rollback();
  return true;
}

class SecondLoss : public testing::TestWithParam<Blow> {};

TEST_P(SecondLoss, AtEveryStepOfARebuildCostsNoWrongTick) {
  std::size_t step = 0;
  for (; !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (!strike_at(GetParam(), step)) break;
  }
  EXPECT_GT(step, 50);
}

std::string name_of(const testing::TestParamInfo<Blow>& each) {
  return std::array{"Member", "Neighbour", "Leader", "Pause", "Save"}.at(raw(each.param));
}

INSTANTIATE_TEST_SUITE_P(Rebuild, SecondLoss,
                         testing::Values(Blow::member_dies, Blow::neighbour_dies, Blow::leader_dies, Blow::pause,
                                         Blow::save),
                         name_of);

Plan forwarding_plan() {
  Plan plan = rebuilding(steady_plan(12, 2));
  plan.forwarding = {.most_direct_neighbours = 2, .group_size = 3};
  plan.run.checkpoint_every = 1s;
  return plan;
}

TEST(Rebuild, AForwarderThatIsBackBeforeTheReserveIsSpentStays) {
  Plan plan = forwarding_plan();
  plan.run.lead = 3s;
  RebuildingRun run(plan, 40);
  run.stepping(4).process.pause(1500ms);
  run.ticks.clear();
  EXPECT_LT(run.run_ticks(50), 110);
  EXPECT_THAT(run.events["replayed"], testing::Not(IsEmpty()));
  EXPECT_EQ(run.rebuilds(), 0);
  EXPECT_GT(std::ranges::min(run.ticks, {}, &WatchedRun::PublishedTick::reserve).reserve, 1s);
}

TEST(KnownIssue, AQuickRebuildLeavesMostOfALongReserve) {
  Plan plan = forwarding_plan();
  plan.run.lead = 3s;
  RebuildingRun run(plan, 40);
  run.stepping(4).process.kill();
  run.ticks.clear();
  run.run_ticks(50);
  const Duration least_reserve = std::ranges::min(run.ticks, {}, &WatchedRun::PublishedTick::reserve).reserve;
  EXPECT_GT(least_reserve, 1s);
}

/// Every shard forwards, so once the others have gone round the frozen one, it cannot simply go on. In every other run
/// the leader, which knows that, dies as the crew begins the sealed ticks.
TEST(Rebuild, ALostForwarderMayComeBackAtAnyMoment) {
  std::size_t replaced = 0;
  std::size_t runs = 0;
  for (Duration frozen = 150ms; frozen < 1s && !HasFailure(); frozen += 23ms, ++runs) {
    SCOPED_TRACE(in_ms(frozen));
    RebuildingRun run(forwarding_plan(), 24);
    run.checker().worker_lost = true;
    bool kills_leader = runs % 2 == 1;
    run.watch_sends([&](const Process&, const Send& send) {
      const auto* progress = std::get_if<RebuildProgress>(&send.message);
      if (progress != nullptr && !progress->results.empty() && std::exchange(kills_leader, false))
        run.world().timeline.after(0s, [&] { run.leader->kill(); });
    });
    run.stepping(runs % 12).process.pause(frozen);
    EXPECT_LT(run.run_ticks(30), 1300);
    run.expect_right_ticks_without_rollback();
    replaced += run.rebuilds();
  }
  EXPECT_GT(replaced, 0);
  EXPECT_LT(replaced, runs);
}

}  // namespace
}  // namespace tickgrid::sim
