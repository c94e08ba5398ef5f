// Whole simulated clusters with one replica that rebuild lost shards. All times are simulated. The runs are calm as far
// as the checkers know, so a rollback fails them unless the test allows it.
#include <gmock/gmock.h>

#include "protocol/tree.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kForGood = 1h;

/// The last of the workers is kept to be an heir.
Plan rebuilding(Plan plan) {
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.use_all_workers = false;
  plan.run.always_used_workers = plan.workers;
  plan.etcd_members = 3;
  return plan;
}

class RebuildingRun : public WatchedRun {
 public:
  explicit RebuildingRun(Plan plan, std::size_t first_ticks = 20) : WatchedRun(std::move(plan)) {
    world().on_log_event = [this, others = world().on_log_event](Process& process, const LogEvent& logged) {
      others(process, logged);
      events[logged.event].push_back(logged.text);
      if (logged.event == "leading") leader = &process;
    };
    run_ticks(first_ticks);
  }

  const Schedule& schedule() { return checker().state().schedule(); }
  const Roster& roster() { return *schedule().newest().roster; }
  Post& stepping(std::size_t place) { return cluster().worker(roster().at(place).id); }
  std::size_t rebuilds() { return events["shard_rebuilt"].size(); }
  void pass(Duration length) {
    world().timeline.run_until(now() + length, [] { return false; });
  }
  void run_until(const std::function<bool()>& is_done) {
    ensure(world().timeline.run_until(now() + 60s, is_done), "the run is stuck");
  }
  void run_until_saved() {
    const Tick sealed = schedule().horizon();
    run_until([&] { return checker().state().saved_tick() > sealed; });
  }
  /// Its processes stop, and its kernel answers nothing.
  void silence(NodeId node, Duration length = kForGood) {
    world().network.stall_node(node, length);
    for (Post& post : cluster().posts())
      if (post.process.node() == node) post.process.pause(length);
  }
  /// Compares every tick with the reference's.
  void expect_right_ticks_without_rollback() {
    EXPECT_EQ(schedule().generation(), Generation{1});
    checker().conclude();
  }

  std::map<std::string_view, std::vector<std::string>> events;
  Process* leader = nullptr;
};

TEST(Rebuild, AKilledWorkerCostsUnderASecondJustBeforeASaveAtAnyPointOfATick) {
  Plan plan = rebuilding(steady_plan(9, 24));
  plan.run.repartition_every = 700ms;
  RebuildingRun run(plan);
  ASSERT_EQ(run.roster().size(), 8);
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

TEST(Rebuild, ARestartedWorkerIsItsOwnHeir) {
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

TEST(Rebuild, AFrozenMachineIsReplacedLongBeforeItIsDeadAndThenIsTheNextHeir) {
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
  ASSERT_EQ(run.roster().size(), 9);
  run.silence(0);
  EXPECT_LT(run.run_ticks(20), 1300);
  EXPECT_EQ(run.events["inherited"].size(), 3);
  run.expect_right_ticks_without_rollback();
}

TEST(Rebuild, AnotherWorkerIsDrainedToBeTheNextHeir) {
  RebuildingRun run(rebuilding(steady_plan(9, 12)));
  run.silence(3);
  run.run_until([&] { return run.roster().size() == 7; });
  run.run_until_saved();
  run.silence(run.stepping(0).process.node());
  EXPECT_LT(run.run_ticks(10), 1300);
  EXPECT_EQ(run.rebuilds(), 2);
  run.expect_right_ticks_without_rollback();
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
  run.run_until([&] { return run.roster().size() == 3; });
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
  EXPECT_GE(run.events["rebuild_begun"].size(), 20);
  EXPECT_GT(run.checker().state().saved_tick(), saved + 100);
  run.expect_right_ticks_without_rollback();
}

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
  RebuildingRun trusting(steady_plan(8, 24), 48);
  EXPECT_LT(stall_one_worker_after_another(suspicious), stall_one_worker_after_another(trusting) + 50);
  EXPECT_GE(suspicious.events["rebuild_begun"].size(), 30);
  EXPECT_LE(oldest_saved_tick(suspicious), oldest_saved_tick(trusting) + 10);
  EXPECT_GE(suspicious.events["saved"].size(), 2);
  suspicious.expect_right_ticks_without_rollback();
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
auto events_after_a_kill(u64 memory_bytes) {
  Plan plan = rebuilding(steady_plan(4, 400));
  plan.run.use_all_workers = true;
  plan.run.checkpoint_every = 1s;
  plan.scarce_memory_bytes = memory_bytes;
  RebuildingRun run(plan);
  run.checker().worker_lost = true;
  run.stepping(1).process.kill();
  run.run_until([&] { return run.rebuilds() > 0 || run.schedule().generation() == Generation{2}; });
  return run.events;
}

TEST(Rebuild, TheHeirMakesUpForRoomThatTheOthersLack) {
  EXPECT_EQ(events_after_a_kill(68 * MiB)["shard_rebuilt"].size(), 1);
}

TEST(Rebuild, ARollbackForLackOfRoomIsExplained) {
  EXPECT_THAT(events_after_a_kill(48 * MiB)["rebuild_failed"], Contains(HasSubstr("the workers can spare")));
}

TEST(KnownIssue, AShardIsRebuiltOnWorkersThatAreHalfEmpty) {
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
}

TEST(Rebuild, AnHeirThatDiesAsItsPredecessorDidIsLeftToTheLimitOnRollbacks) {
  RebuildingRun run(rebuilding(steady_plan(5, 12)));
  run.checker().worker_lost = true;
  const Tick fatal = run.schedule().recorded() + 5;
  const ShardId shard = run.roster().front().shard;
  run.world().on_effects = [&](Process& process, Effects& effects) {
    const auto is_fatal = [&](const Send& send) {
      const auto* frame = std::get_if<Frame>(&send.message);
      return frame != nullptr && frame->tick == fatal && frame->shard == shard;
    };
    if (std::ranges::none_of(effects.sends, is_fatal)) return;
    effects.sends.clear();
    run.world().timeline.after(0s, [&process] { process.kill(); });
  };
  run.run_until([&] { return !run.events["rollback_limit_reached"].empty(); });
  EXPECT_EQ(run.rebuilds(), 1);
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

TEST(Rebuild, ACutPathWithinTheCrewOrToTheHeirCostsOneAttempt) {
  constexpr NodeId kMember = 5;
  constexpr NodeId kHeir = 8;
  for (const NodeId other : {NodeId{6}, kHeir}) {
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

TEST(KnownIssue, ACutPathWithinTheCrewIsSoonFound) {
  RebuildingRun run(rebuilding(steady_plan(9, 12)), 70);
  run.plan().severity = Severity::gentle;
  run.world().network.cut(5, 8);
  run.world().network.cut(8, 5);
  run.run_ticks(40);
  run.stepping(3).process.kill();
  const double gap_ms = run.run_ticks(10);
  EXPECT_LT(gap_ms, 1000);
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

TEST(Rebuild, TheHeirAndTheRestartedWorkerHelpToReplayTicksWhoseTablesTheyNeverSaw) {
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

/// The restarted worker is then the heir.
TEST(Rebuild, ASpareOnTheSameMachineHelpsOnceARestartShowsThatTheMachineIsUp) {
  Plan plan = rebuilding(steady_plan(9, 12));
  plan.workers_per_node = 3;
  plan.stores = 3;
  RebuildingRun run(plan, 90);
  ASSERT_EQ(run.roster().size(), 8);
  EXPECT_EQ(kill_and_see_crew(run, 7).size(), 9);
  run.run_until_saved();
  EXPECT_THAT(run.events["rebuild_begun"], testing::ElementsAre(HasSubstr("worker 7 held, for worker 7")));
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
  plan.run.checkpoint_every = 40s;
  RebuildingRun run(plan, 50);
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
  for (u32 id = 0; id < plan.workers; ++id) {
    if (find_member(run.roster(), WorkerId{id}) == nullptr) run.cluster().worker(WorkerId{id}).process.pause(1s);
  }
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_THAT(run.events["rebuild_abandoned"], IsEmpty());
}

/// The worker dies just after it has stored its part of the next save.
TEST(Rebuild, AReplayThatIsWellUnderWayOutlivesALaterSave) {
  Plan plan = rebuilding(steady_plan(5, 12));
  plan.run.checkpoint_every = 40s;
  RebuildingRun run(plan);
  std::set<WorkerId> stored;
  std::optional<Received> held;
  run.world().on_effects = [&, others = run.world().on_effects](Process& process, Effects& effects) {
    others(process, effects);
    std::erase_if(effects.sends, [&](const Send& send) {
      const auto* part = std::get_if<PartStored>(&send.message);
      if (part == nullptr) return false;
      stored.insert(part->worker);
      if (part->worker == WorkerId{0}) held = Received{process.endpoint().address, send.message};
      return part->worker == WorkerId{0};
    });
  };
  run.run_until([&] { return stored.size() == run.roster().size(); });
  run.run_ticks(30);
  kill_and_see_crew(run, 2);
  run.run_until([&] { return !run.events["replay_loaded"].empty(); });
  Tick replaying = kNoTick;
  run.watch_sends([&](const Process&, const Send& send) {
    if (const auto* progress = std::get_if<RebuildProgress>(&send.message)) replaying = progress->replaying;
  });
  run.run_until([&] { return replaying > 250; });
  run.pass(5ms);
  run.leader->deliver(held.value());
  run.run_until([&] { return run.checker().state().saved_tick() > 0; });
  ASSERT_THAT(run.events["replayed"], IsEmpty());
  run.run_until([&] { return run.rebuilds() == 1; });
  EXPECT_EQ(run.events["rebuild_begun"].size(), 1);
  run.run_ticks(10);
  run.expect_right_ticks_without_rollback();
}

enum class Victim : u8 { heir, neighbour, leader };

bool is_step_of_rebuild(const Message& message) {
  // The members of the crew exchange much the same in every tick.
  if (const auto* part = std::get_if<ReplayPart>(&message))
    return part->stream != ReplayPart::Stream::exchange || (part->sender == 0 && part->pieces.empty());
  const auto* frame = std::get_if<Frame>(&message);
  return std::holds_alternative<RebuildOrder>(message) || std::holds_alternative<RebuildProgress>(message) ||
         std::holds_alternative<ReplayChunks>(message) || std::holds_alternative<ChunkRequest>(message) ||
         (frame != nullptr && frame->rebuilt_at != kNoTick && frame->tick <= frame->rebuilt_at + 1);
}

/// Kills a worker, and then the victim as well at that step of its rebuild. Returns false if there is no such step.
bool lose_victim_at(Victim victim, std::size_t step) {
  Plan plan = rebuilding(steady_plan(6, 4));
  plan.run.checkpoint_every = 1s;
  plan.run.repartition_every = 300ms;
  RebuildingRun run(plan, 24);
  Process* const victims[] = {&run.cluster().worker(WorkerId{5}).process, &run.stepping(2).process, run.leader};
  std::size_t steps = 0;
  bool has_heir_begun = false;
  run.watch_sends([&](const Process&, const Send& send) {
    if (!is_step_of_rebuild(send.message) || steps++ != step) return;
    has_heir_begun = !run.events["inherited"].empty();
    run.world().timeline.after(0s, [&] { victims[raw(victim)]->kill(step % 2 == 0); });
  });
  run.checker().worker_lost = true;
  run.stepping(1).process.kill();
  run.run_until_saved();
  run.checker().conclude();
  // Only an heir that is lost just as it takes over costs a rollback, since the model may be what kills it.
  EXPECT_TRUE(run.schedule().generation() == Generation{1} || (victim == Victim::heir && has_heir_begun));
  return steps > step;
}

class SecondLoss : public testing::TestWithParam<Victim> {};

TEST_P(SecondLoss, AtEveryStepOfARebuildCostsNoWrongTick) {
  std::size_t step = 0;
  for (; !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (!lose_victim_at(GetParam(), step)) break;
  }
  EXPECT_GT(step, 50);
}

std::string name_of(const testing::TestParamInfo<Victim>& each) {
  return std::array{"Heir", "Neighbour", "Leader"}.at(raw(each.param));
}

INSTANTIATE_TEST_SUITE_P(Rebuild, SecondLoss, testing::Values(Victim::heir, Victim::neighbour, Victim::leader),
                         name_of);

}  // namespace
}  // namespace tickgrid::sim
