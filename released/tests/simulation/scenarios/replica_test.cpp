// Whole simulated clusters with two replicas, as a gateway's client sees them. All times are simulated. The runs are
// calm as far as the checkers know, so a rollback fails them unless the test allows it.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::HasSubstr;

constexpr double kLateGapMs = 200;
constexpr Duration kForGood = 1h;

Plan with_replicas(Plan plan, u32 zones = 0) {
  plan.run.replicas = 2;
  plan.zones = zones;
  plan.etcd_members = 3;
  return plan;
}

/// The load is so light that even three machines keep a pair.
Plan light_plan(u32 machines, u32 zones) {
  Plan plan = with_replicas(steady_plan(machines, 6), zones);
  plan.slowest_step /= 4;
  return plan;
}

class ReplicatedRun : public WatchedRun {
 public:
  explicit ReplicatedRun(Plan plan) : WatchedRun(std::move(plan)) {
    Process& process = cluster().posts_of(Role::gateway).front()->process;
    process.after_advance = [this, collect = process.after_advance] {
      collect();
      const std::optional<gateway::StreamHead> head = gateway().stream_head();
      if (!head || std::exchange(streamed_, head->published) == head->published) return;
      worst_gap_ = std::max(worst_gap_, now() - std::exchange(streamed_at_, now()));
    };
    pass(4s);
  }

  gateway::Gateway& gateway() { return *cluster().posts_of(Role::gateway).front()->gateway; }
  u32 unprotected() { return gateway().overview().unprotected_shards; }
  ReplicaSets shards() { return replica_sets_of(roster_ = *gateway().overview().roster); }
  Process& worker(const Member* replica) { return cluster().worker(replica->id).process; }

  /// Returns the client's longest wait for a tick meanwhile, in milliseconds.
  double pass(Duration length) {
    worst_gap_ = {};
    world().timeline.run_until(now() + length, [] { return false; });
    return in_ms(std::max(worst_gap_, now() - streamed_at_));
  }

  /// Its processes stop, and its kernel answers nothing.
  void silence(NodeId node, Duration length = kForGood) {
    world().network.stall_node(node, length);
    for (Post& post : cluster().posts())
      if (post.process.node() == node) post.process.pause(length);
  }

  void steal_from_every_worker(double share) {
    for (Post* post : cluster().posts_of(Role::worker)) {
      if (share > 0) checker().slow_nodes.insert(post->process.node());
      post->process.stolen_share = share;
    }
  }

  void order(Intent intent) {
    const Command command{world().random.next(), intent, checker().state().position().index};
    const Address from = cluster().posts_of(Role::gateway).front()->process.endpoint().address;
    for (Post* coordinator : cluster().posts_of(Role::coordinator))
      coordinator->process.deliver(Received{from, command});
  }

  u32 most_unprotected_during(Duration length) {
    u32 most = 0;
    for (const Duration end = now() + length; now() < end; pass(50ms)) most = std::max(most, unprotected());
    return most;
  }

  void expect_no_late_tick_and_protection_within(Duration limit) {
    EXPECT_LT(pass(kDeadAfter + 1s), kLateGapMs);
    for (const Duration end = now() + limit; unprotected() > 0 && now() < end;) EXPECT_LT(pass(1s), kLateGapMs);
    EXPECT_EQ(unprotected(), 0);
  }

 private:
  Roster roster_;
  Tick streamed_ = kNoTick;
  Duration streamed_at_{};
  Duration worst_gap_{};
};

TEST(Replicas, HideLostMachinesAtAnyPointOfATick) {
  ReplicatedRun run(with_replicas(steady_plan(24, 12)));
  for (int round = 0; round < 6; ++round) {
    SCOPED_TRACE(round);
    run.pass(17ms);
    run.silence(run.worker(run.shards().at(round).members.at(round % 2)).node());
    run.expect_no_late_tick_and_protection_within(25s);
  }
  EXPECT_LT(run.pass(5s), kLateGapMs);
  EXPECT_EQ(run.shards().size(), 9);
}

/// No tick is recorded while a replica is silent, so the new leader begins by publishing ticks that are seconds old.
TEST(Replicas, ANewLeaderKeepsThePaceThoughReportsComeBeforeHeartbeats) {
  Plan plan = light_plan(6, 0);
  plan.coordinators = 1;
  ReplicatedRun run(plan);
  run.cluster().slowest_restart = 20ms;
  run.worker(run.shards().back().members.back()).pause(2s);
  run.pass(1500ms);
  run.world().network.should_drop = [&, until = run.now() + 300ms](const Endpoint&, const Send& send) {
    return run.now() < until && std::holds_alternative<WorkerHeartbeat>(send.message);
  };
  run.cluster().posts_of(Role::coordinator).front()->process.kill();
  EXPECT_LT(run.pass(4s), 500);
}

/// The gateway's client checks, at random moments, that the status never goes back.
TEST(Replicas, ANewGatewayDoesNotGoBackToTheLeadersTick) {
  ReplicatedRun run(light_plan(6, 0));
  run.cluster().slowest_restart = 20ms;
  for (int round = 0; round < 8; ++round) {
    for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) {
      for (Post* worker : run.cluster().posts_of(Role::worker))
        run.world().network.stall_path(worker->process.node(), coordinator->process.node(), 1s);
    }
    const Tick before = run.gateway().overview().tick;
    run.ticks.clear();
    run.pass(400ms);
    const Tick published = run.gateway().overview().tick;
    ASSERT_GT(published - before, std::ssize(run.ticks)) << "the leader has kept up";
    run.cluster().posts_of(Role::gateway).front()->process.kill();
    run.pass(3s);
    EXPECT_GT(run.gateway().overview().tick, published);
  }
}

/// Only a replica that lags still holds such a tick, and it is heard only if its partner does not answer first.
TEST(Replicas, ANewGatewayAnswersNoQueryFromATickThatOnlyLaggardsHold) {
  ReplicatedRun run(light_plan(6, 0));
  run.cluster().slowest_restart = 20ms;
  for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) {
    for (Post* worker : run.cluster().posts_of(Role::worker))
      run.world().network.stall_path(worker->process.node(), coordinator->process.node(), 1s);
  }
  const ReplicaSets shards = run.shards();
  const Tick before = run.gateway().overview().tick;
  for (const ReplicaSet& shard : shards) run.worker(shard.members.at(0)).pause(700ms);
  run.pass(400ms);
  const Tick published = run.gateway().overview().tick;
  ASSERT_GT(published, before + 2);
  for (const ReplicaSet& shard : shards) run.worker(shard.members.at(1)).pause(900ms);
  run.cluster().posts_of(Role::gateway).front()->process.kill();
  run.pass(100ms);
  run.client().query({run.plan().land, 16}, 0);
  run.pass(3s);
  EXPECT_GE(run.client().highest_answered(), published);
}

TEST(Replicas, HideLossesOnBothSidesJustAfterTheyHaveFinishedInARunThatIsBehind) {
  ReplicatedRun run(with_replicas(steady_plan(4, 12)));
  for (Post* post : run.cluster().posts_of(Role::worker)) post->process.pause(900ms);
  run.pass(950ms);
  const Tick last = std::ssize(run.ticks) + 3;
  const std::array lost{&run.worker(&run.shards().at(0).on_side(0)), &run.worker(&run.shards().at(1).on_side(1))};
  run.world().network.should_drop = [&](const Endpoint& from, const Send& send) {
    const auto sender = std::ranges::find(lost, &from, [](Process* process) { return &process->endpoint(); });
    if (sender == lost.end()) return false;
    const auto* finished = std::get_if<TickFinished>(&send.message);
    if (finished != nullptr && finished->tick == last) (*sender)->pause(kForGood);
    const auto* frame = std::get_if<Frame>(&send.message);
    const auto* report = std::get_if<Report>(&send.message);
    return (frame != nullptr && frame->tick >= last) || (report != nullptr && report->tick >= last);
  };
  EXPECT_LT(run.pass(2s), 500);
}

TEST(KnownIssue, ALargeShardBehindThinLinksIsProtectedAgainWithinHalfAMinute) {
  Plan plan = with_replicas(steady_plan(6, 300, 50));
  plan.network.node_bytes_per_s = 5e6;
  ReplicatedRun run(plan);
  run.silence(run.worker(run.shards().back().members.back()).node());
  run.pass(30s);
  EXPECT_EQ(run.unprotected(), 0);
}

TEST(KnownIssue, BothPathsBetweenTwoPairsAreCutWithoutALateTick) {
  ReplicatedRun run(with_replicas(steady_plan(8, 12)));
  const ReplicaSets shards = run.shards();
  for (const Member* one : shards.at(1).members) {
    for (const Member* other : shards.at(2).members)
      run.world().network.stall_path(run.worker(one).node(), run.worker(other).node(), kForGood);
  }
  const double gap_ms = run.pass(5s);
  EXPECT_LT(gap_ms, kLateGapMs);
}

TEST(Replicas, HideLossesOnBothSidesAndInTheTreeAtOnce) {
  for (const Duration offset : {0ms, 10ms, 20ms, 35ms}) {
    SCOPED_TRACE(in_ms(offset));
    ReplicatedRun run(with_replicas(one_core_plan(120, 20)));
    run.pass(offset);
    const ReplicaSets shards = run.shards();
    // With so many shards, every other one heads a branch of two.
    for (std::size_t at = 20; at < 26; ++at) run.silence(run.worker(shards.at(at).members.at(at % 2)).node());
    EXPECT_LT(run.pass(kDeadAfter + 1s), kLateGapMs);
  }
}

/// Some of the victims stop after their step and before they have forwarded, so their partners cover the second hop.
TEST(Replicas, HideTheLossOfForwardersOnBothSides) {
  for (const Duration offset : {0ms, 15ms, 30ms, 45ms, 60ms, 75ms, 90ms}) {
    SCOPED_TRACE(in_ms(offset));
    Plan plan = with_replicas(one_core_plan(96, 80));
    plan.forwarding = {.most_direct_neighbours = 8, .group_size = 6};
    ReplicatedRun run(plan);
    u64 subframes = 0;
    run.watch_sends([&](const Process&, const Send& send) {
      if (const auto* frame = std::get_if<Frame>(&send.message)) subframes += frame->subframes.size();
    });
    run.pass(offset);
    const ReplicaSets shards = run.shards();
    for (std::size_t at = 0; at < 10; ++at) run.silence(run.worker(shards.at(4 * at).members.at(at % 2)).node());
    EXPECT_LT(run.pass(kDeadAfter + 1s), kLateGapMs);
    EXPECT_GT(subframes, 0);
  }
}

TEST(Replicas, AFrozenMachineIsTakenBack) {
  ReplicatedRun run(with_replicas(steady_plan(12, 12)));
  run.silence(3, 5s);
  run.expect_no_late_tick_and_protection_within(25s);
  EXPECT_LT(run.pass(10s), kLateGapMs);
  EXPECT_EQ(run.shards().size(), 6);
}

TEST(Replicas, AreInDifferentZonesSoThatAZoneCanFail) {
  ReplicatedRun run(with_replicas(steady_plan(24, 6), 4));
  for (const ReplicaSet& shard : run.shards()) EXPECT_NE(shard.members.at(0)->zone, shard.members.at(1)->zone);
  for (NodeId node = 1; node < 24; node += 4) run.silence(node);
  run.expect_no_late_tick_and_protection_within(40s);
}

TEST(Replicas, HideAMachineWhoseLinkIsCapped) {
  ReplicatedRun run(with_replicas(steady_plan(24, 24)));
  run.checker().slow_nodes.insert(5);
  run.world().network.impair(5, {.bytes_per_s = 200e3});
  EXPECT_LT(run.pass(40s), kLateGapMs);
  EXPECT_EQ(run.unprotected(), 0);
  EXPECT_THAT(run.gateway().overview().status.slow_machines, testing::SizeIs(1));
}

TEST(Replicas, AShardThatHasLostOneIsSoonDrainedInARoutedCluster) {
  Plan plan = with_replicas(steady_plan(16, 300, 20));
  plan.forwarding.seats = {.most_fully_linked = 8, .group_size = 4};
  plan.slowest_step /= 2;
  ReplicatedRun run(plan);
  run.pass(4s);
  run.silence(run.worker(run.shards().at(2).members.front()).node());
  EXPECT_LT(run.pass(kDeadAfter + 1s), kLateGapMs);
  ASSERT_EQ(run.unprotected(), 1);
  const Duration since = run.now();
  while (run.unprotected() > 0) ASSERT_LT(run.pass(100ms), kLateGapMs);
  EXPECT_LT(in_ms(run.now() - since), 4000);
}

TEST(Replicas, HideTheLossOfTheLeaderWhoseCheckpointIsFinishedAllTheSame) {
  ReplicatedRun run(with_replicas(steady_plan(12, 200)));
  const RunState& log = run.checker().state();
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 10s, [&] { return log.schedule().checkpoint().has_value(); }));
  const CheckpointOrder order = *log.schedule().checkpoint();
  run.silence(run.cluster().posts_of(Role::coordinator).at(raw(*run.gateway().overview().leader))->process.node());
  while (!log.metadata().saved) ASSERT_LT(run.pass(100ms), kLateGapMs);
  EXPECT_EQ(log.metadata().saved->order, order.id);
}

TEST(Replicas, AreNeverTheQuorumOfAnyChunkWhichStillGetsThreeCopies) {
  for (const auto& [machines, zones] : {std::pair(3u, 0u), {4u, 0u}, {4u, 2u}, {5u, 0u}, {8u, 0u}, {20u, 10u}}) {
    SCOPED_TRACE(fmt::format("{} machines in {} zones", machines, zones));
    ReplicatedRun run(light_plan(machines, zones));
    std::map<ChunkName, std::set<NodeId>> uploaded_to;
    run.watch_sends([&](const Process& sender, const Send& send) {
      const auto* ack = std::get_if<ChunkAck>(&send.message);
      if (ack != nullptr && ack->state == ChunkAck::State::synced) uploaded_to[ack->name].insert(sender.node());
    });
    run.pass(12s);
    ASSERT_EQ(run.unprotected(), 0);
    const std::optional<Manifest>& saved = run.checker().state().metadata().saved;
    ASSERT_FALSE(uploaded_to.empty());
    for (const CheckpointChunk& chunk : saved.value().chunks) {
      if (chunk.ref.size == 0) continue;
      EXPECT_EQ(chunk.ref.stores.size(), kCopies);
      const std::set<NodeId>& nodes = uploaded_to.at(chunk.ref.name);
      const auto has_a_copy = [&](const Member* replica) { return nodes.contains(run.worker(replica).node()); };
      for (const ReplicaSet& shard : run.shards()) EXPECT_FALSE(std::ranges::all_of(shard.members, has_a_copy));
    }
  }
}

TEST(Replicas, MayBothBeLostWithTheirDisksJustAfterASave) {
  for (const u32 machines : {6, 8, 12}) {
    SCOPED_TRACE(machines);
    ReplicatedRun run(light_plan(machines, 0));
    const RunState& log = run.checker().state();
    const auto comes = [&](auto&& is_done) { return run.world().timeline.run_until(run.now() + 10s, is_done); };
    ASSERT_TRUE(comes([&] { return log.saved_tick() != kNoTick; }));
    const Tick saved = log.saved_tick();
    const Tick sealed = log.schedule().horizon();

    run.plan().severity = Severity::rough;
    const ReplicaSet shard = run.shards().back();
    ASSERT_TRUE(shard.is_pair());
    const std::set lost{run.worker(shard.members.front()).node(), run.worker(shard.members.back()).node()};
    for (Post& post : run.cluster().posts()) {
      if (!lost.contains(post.process.node())) continue;
      post.retired = post.role == Role::worker || post.role == Role::store;
      post.process.kill(true);
    }
    ASSERT_TRUE(comes([&] { return run.checker().highest_published() > sealed; }));
    EXPECT_EQ(log.schedule().generation(), Generation{2});
    EXPECT_EQ(log.schedule().generation_first_tick(), saved + 1);
  }
}

TEST(Replicas, ASurvivorThatHasBeenDrainedStillDeliversItsPartOfACheckpoint) {
  Plan plan = with_replicas(steady_plan(12, 400));
  plan.run.checkpoint_every = 60s;
  ReplicatedRun run(plan);
  const RunState& log = run.checker().state();
  run.pass(53s);
  run.silence(run.worker(run.shards().front().members.front()).node());
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 10s, [&] { return log.schedule().checkpoint().has_value(); }));
  const CheckpointOrder order = *log.schedule().checkpoint();
  ASSERT_EQ(run.unprotected(), 1);
  while (run.unprotected() > 0) ASSERT_LT(run.pass(100ms), kLateGapMs);
  ASSERT_FALSE(log.metadata().saved) << "the checkpoint did not outlast the drain";
  while (!log.metadata().saved) ASSERT_LT(run.pass(100ms), kLateGapMs);
  EXPECT_EQ(log.metadata().saved->order, order.id);
}

TEST(Replicas, LeaveNoCopysetInsideOneZone) {
  for (const auto& [machines, zones] : {std::pair(4u, 2u), {6u, 2u}, {8u, 2u}, {12u, 2u}, {6u, 3u}, {12u, 3u}}) {
    SCOPED_TRACE(fmt::format("{} machines in {} zones", machines, zones));
    ReplicatedRun run(light_plan(machines, zones));
    run.pass(12s);
    ASSERT_EQ(run.unprotected(), 0);
    for (const Copyset& stores : run.checker().state().schedule().checkpoint().value().copysets)
      EXPECT_LT(std::ranges::count(stores, stores.front().zone, &StoreLocation::zone), std::ssize(stores));
  }
}

TEST(Replicas, AreGivenUpRatherThanThePace) {
  Plan plan = with_replicas(steady_plan(16, 12));
  plan.slowest_step *= 3;
  ReplicatedRun run(plan);
  run.pass(60s);
  EXPECT_GT(run.unprotected(), 0);
  EXPECT_EQ(run.gateway().overview().status.reason.kind, HaltReason::Kind::cannot_pair);
  EXPECT_LT(in_ms(run.ticks.back().lag), kLateGapMs);
}

TEST(Replicas, AreKeptThroughAPassingLackOfProcessorTime) {
  ReplicatedRun run(with_replicas(steady_plan(6, 12)));
  run.steal_from_every_worker(0.85);
  EXPECT_EQ(run.most_unprotected_during(12s), 0);
  EXPECT_EQ(run.gateway().overview().status.reason.kind, HaltReason::Kind::cluster_too_small);
  run.steal_from_every_worker(0);
  run.checker().slow_nodes.clear();
  EXPECT_EQ(run.most_unprotected_during(30s), 0);
  EXPECT_LT(in_ms(run.ticks.back().lag), kLateGapMs);
}

TEST(Replicas, AreKeptThroughAShortLackOfProcessorTimeAfterALongPause) {
  ReplicatedRun run(with_replicas(steady_plan(6, 12)));
  run.steal_from_every_worker(0.85);
  run.pass(8s);
  run.order(Intent::pause);
  run.pass(60s);
  run.order(Intent::run);
  EXPECT_EQ(run.most_unprotected_during(5s), 0);
  EXPECT_EQ(run.gateway().overview().status.reason.kind, HaltReason::Kind::cluster_too_small);
}

TEST(Replicas, OneThatCannotKeepThePaceIsDroppedThoughItGoesOnStepping) {
  ReplicatedRun run(with_replicas(steady_plan(6, 12)));
  Process& slow = run.worker(run.shards().front().members.front());
  run.checker().slow_nodes.insert(slow.node());
  slow.slowest_step *= 20;
  EXPECT_GT(run.most_unprotected_during(8s), 0);
}

/// No other shard's part can show that the stores work, so the slow link is never named.
TEST(Replicas, ThePartnerOfASlowWriterIsTried) {
  Plan plan = with_replicas(steady_plan(2, 400, 20));
  plan.stores = 4;
  plan.slowest_step /= 4;
  for (const NodeId node : {0, 1}) {
    ReplicatedRun run(plan);
    run.checker().slow_nodes.insert(node);
    run.world().network.impair(node, {.bytes_per_s = 200e3});
    const RunState& log = run.checker().state();
    for (int save = 0; save < 3; ++save) {
      const Tick saved = log.saved_tick();
      ASSERT_TRUE(run.world().timeline.run_until(run.now() + 35s, [&] { return log.saved_tick() > saved; }));
    }
  }
}

TEST(Replicas, ASpareDoesNotJoinAloneBecauseOfAFewSlowSteps) {
  ReplicatedRun run(with_replicas(steady_plan(5, 12)));
  for (Post* post : run.cluster().posts_of(Role::worker)) post->process.slowest_step *= 8;
  EXPECT_EQ(run.most_unprotected_during(1500ms), 0);
  for (Post* post : run.cluster().posts_of(Role::worker)) post->process.slowest_step /= 8;
  EXPECT_EQ(run.most_unprotected_during(15s), 0);
}

TEST(Replicas, AreGivenUpInALastingLackOfProcessorTimeAndReturnWithoutARestart) {
  ReplicatedRun run(with_replicas(steady_plan(6, 12)));
  run.steal_from_every_worker(0.9);
  EXPECT_EQ(run.most_unprotected_during(60s), 6);
  run.steal_from_every_worker(0);
  run.pass(90s);
  EXPECT_EQ(run.unprotected(), 0);
  EXPECT_EQ(run.shards().size(), 3);
  EXPECT_EQ(run.gateway().overview().generation, Generation{1});
}

TEST(Replicas, OneThatIsToldToLeaveJustAfterItsPartnerHasFailedIsKept) {
  Plan plan = with_replicas(steady_plan(3, 6));
  plan.slowest_step /= 4;
  ReplicatedRun run(plan);
  const ReplicaSet shard = run.shards().front();
  run.worker(shard.members.front()).pause(kForGood);
  run.pass(20ms);
  run.worker(shard.members.back()).deliver(Terminate{});
  EXPECT_LT(run.pass(kDeadAfter), kLateGapMs);
  run.pass(10s);
  EXPECT_LT(run.pass(2s), kLateGapMs);
}

TEST(Replicas, OfTheOnlyShardArePairedAgainByARestartThatReplaysNothing) {
  Plan plan = with_replicas(steady_plan(3, 6));
  plan.slowest_step /= 4;
  ReplicatedRun run(plan);
  run.silence(0);
  EXPECT_LT(run.pass(kDeadAfter), kLateGapMs);
  run.pass(10s);
  EXPECT_EQ(run.unprotected(), 0);
  EXPECT_LT(run.pass(2s), kLateGapMs);
}

}  // namespace
}  // namespace tickgrid::sim
