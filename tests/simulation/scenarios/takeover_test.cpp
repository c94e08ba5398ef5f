// Whole simulated clusters that lose their leader, etcd's leader, or both. All times are simulated.
#include <gmock/gmock.h>

#include <ranges>

#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/leader.hpp"
#include "protocol/timing/links.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr Duration kOutage = 3s;
/// Each round injects its fault at another point of the tick.
constexpr int kRounds = 14;

Plan plan_with(u32 replicas, u32 workers) {
  Plan plan = one_core_plan(workers, 9);
  plan.run.replicas = replicas;
  plan.etcd_members = 3;
  return plan;
}

/// Watches who leads, when seals leave for the workers, when the workers begin their ticks and send frames, and when
/// the gateway publishes them.
class TakeoverRun : public WatchedRun {
 public:
  explicit TakeoverRun(Plan plan) : WatchedRun(std::move(plan)) {
    watch_sends([this](const Process& sender, const Send& send) {
      if (const auto* update = std::get_if<ScheduleUpdate>(&send.message)) see(sender, *update);
      // Only markers are timed, since other frames leave early in a tick that ships tiles.
      if (const auto* frame = std::get_if<Frame>(&send.message); frame != nullptr && frame->last)
        framed.note(now(), frame->tick);
      if (const auto* report = std::get_if<Report>(&send.message)) {
        const WorkerTick& timing = report->replicas.front().timing;
        stepped.note(now(), report->tick, timing.finished - timing.began);
      }
    });
    Post& post = *cluster().posts_of(Role::gateway).front();
    post.process.after_advance = [this, &post, others = post.process.after_advance] {
      if (const auto head = post.gateway->stream_head()) shown.note(now(), head->published);
      others();
    };
    pass(3s);
    shown.longest_wait = sealed.longest_wait = stepped.longest_wait = framed.longest_wait = {};
  }

  void pass(Duration length) {
    world().timeline.run_until(now() + length, [] { return false; });
  }

  Process& leader() {
    const std::vector<Post*> posts = cluster().posts_of(Role::coordinator);
    return (*std::ranges::find(posts, leader_, [](const Post* post) { return post->process.name(); }))->process;
  }

  /// Nobody is told, as when a machine loses its power.
  void silence_leader() {
    world().network.stall_node(leader().node(), kOutage);
    leader().pause(kOutage);
  }

  void silence_etcd_leader() {
    Etcd::Member& member = world().etcd.members[world().random.below(world().etcd.members.size())];
    member.silent = true;
    world().timeline.after(kOutage, [&member] { member.silent = false; });
    world().etcd.lose_leader();
  }

  /// Tracks a tick number that should keep rising.
  struct Progress {
    Tick tick = kNoTick;
    Duration rose_at{};
    Duration longest_wait{};
    Duration seen_at{};

    void note(Duration now, Tick seen, Duration ago = {}) {
      if (seen <= tick) return;
      tick = seen;
      seen_at = now;
      longest_wait = std::max(longest_wait, now - ago - std::exchange(rose_at, now - ago));
    }
  };

  Progress sealed;
  Progress stepped;
  Progress framed;
  Progress shown;
  Term term{};

 private:
  void see(const Process& sender, const ScheduleUpdate& update) {
    if (sender.name() != update.leader || update.term < term) return;
    term = update.term;
    leader_ = update.leader;
    for (const ScheduleEntry& entry : decode_delta(update.delta).entries) {
      for (const ScheduleChange& change : entry.changes)
        if (const auto* seal = std::get_if<Seal>(&change)) sealed.note(now(), seal->horizon);
    }
  }

  Address leader_;
};

class Takeover : public testing::TestWithParam<u32> {
 protected:
  static void expect_no_late_tick(u64 takeovers, const std::function<void(TakeoverRun&)>& fault) {
    for (const Duration lead : {Duration{}, CoordinatorOptions().lead}) expect_no_late_tick(lead, takeovers, fault);
  }

  /// The term must rise by so much in each round. Workers that are not ahead must never run out of sealed ticks.
  static void expect_no_late_tick(Duration lead, u64 takeovers, const std::function<void(TakeoverRun&)>& fault) {
    Plan plan = plan_with(GetParam(), 12);
    plan.run.lead = lead;
    TakeoverRun run(plan);
    for (int round = 0; round < kRounds; ++round) {
      const Term before = run.term;
      run.pass(kPeriod / kRounds);
      fault(run);
      run.pass(kOutage + 2s);
      ASSERT_EQ(raw(run.term), raw(before) + takeovers) << "in round " << round;
    }
    fmt::print("the longest wait for a seal was {:.0f} ms\n", in_ms(run.sealed.longest_wait));
    EXPECT_LT(in_ms(run.sealed.longest_wait), in_ms(takeover_timing(GetParam(), kPeriod).lookahead));
    EXPECT_LT(in_ms(run.shown.longest_wait), in_ms(kPeriod * 5 / 4));
    EXPECT_LT(in_ms(run.now() - run.shown.seen_at), in_ms(kPeriod * 5 / 4));
    if (lead > Duration{}) return;
    EXPECT_LT(in_ms(run.stepped.longest_wait), in_ms(kPeriod * 5 / 4));
    EXPECT_LT(in_ms(run.now() - run.stepped.seen_at), in_ms(kPeriod * 5 / 4));
    EXPECT_LT(in_ms(run.framed.longest_wait), in_ms(kPeriod * 5 / 4));
  }
};

TEST_P(Takeover, LosingTheLeaderDelaysNoTick) {
  expect_no_late_tick(1, [](TakeoverRun& run) { run.silence_leader(); });
}

TEST_P(Takeover, AnElectionInEtcdDelaysNoTickAndDeposesNobody) {
  expect_no_late_tick(0, [](TakeoverRun& run) { run.silence_etcd_leader(); });
}

TEST_P(Takeover, LosingBothLeadersAtOnceDelaysNoTick) {
  expect_no_late_tick(1, [](TakeoverRun& run) {
    run.silence_leader();
    run.silence_etcd_leader();
  });
}

TEST_P(Takeover, ALeaderThatStallsBrieflyKeepsItsTerm) {
  expect_no_late_tick(0, [](TakeoverRun& run) { run.leader().pause(3 * kPeriod); });
}

TEST_P(Takeover, StandbysSeldomPollWhileTheyHearTheLeaderAndDeposeNobodyWhenTheyDoNot) {
  TakeoverRun run(plan_with(GetParam(), 12));
  const auto requests_per_second = [&] {
    const u64 before = run.world().etcd.requests();
    run.pass(10s);
    return (run.world().etcd.requests() - before) / 10;
  };
  const u64 while_heard = requests_per_second();
  const Term before = run.term;
  for (Post* post : run.cluster().posts_of(Role::coordinator))
    if (&post->process != &run.leader()) run.world().network.stall_path(run.leader().node(), post->process.node(), 10s);
  EXPECT_GE(requests_per_second(), while_heard + 5);
  EXPECT_EQ(run.term, before);
}

TEST_P(Takeover, ANewLeaderDialsNobodyBeforeItsFirstSeal) {
  TakeoverRun run(plan_with(GetParam(), 12));
  run.pass(2 * kLinkIdleTimeout);
  run.world().network.on_wait_for_dial = [](const Endpoint& from, const Send& send) {
    const bool is_control = from.address.starts_with("coordinator") || send.to.starts_with("coordinator");
    EXPECT_FALSE(is_control && send.lane == Lane::control) << from.address << " dials " << send.to;
  };
  const Term before = run.term;
  run.silence_leader();
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + kOutage, [&] { return run.term > before; }));
  const Tick horizon = run.sealed.tick;
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + kOutage, [&] { return run.sealed.tick > horizon; }));
}

void take_over_among_aggregators(u32 replicas, Duration lead) {
  Plan plan = plan_with(replicas, 80);
  plan.run.lead = lead;
  TakeoverRun run(plan);
  // The links from before the aggregators were handed out are closed by then.
  run.pass(kLinkIdleTimeout + 2s);
  run.world().network.on_wait_for_dial = [](const Endpoint& from, const Send& send) {
    const bool is_urgent =
        std::holds_alternative<ScheduleUpdate>(send.message) || std::holds_alternative<Report>(send.message);
    EXPECT_FALSE(is_urgent) << from.address << " dials " << send.to;
  };
  const Term before = run.term;
  run.silence_leader();
  run.pass(kOutage + 2s);
  EXPECT_EQ(run.term, successor(before));
  EXPECT_LT(in_ms(run.shown.longest_wait), in_ms(kPeriod * 5 / 4));
  EXPECT_LT(in_ms(run.now() - run.shown.seen_at), in_ms(kPeriod * 5 / 4));
  if (lead > Duration{}) return;
  EXPECT_LT(in_ms(run.stepped.longest_wait), in_ms(kPeriod * 5 / 4));
}

TEST_P(Takeover, InAClusterWithAggregatorsDelaysNoTickAndDialsNobody) {
  take_over_among_aggregators(GetParam(), CoordinatorOptions().lead);
}

TEST_P(Takeover, InAClusterWithAggregatorsDelaysNoStepWithoutALead) { take_over_among_aggregators(GetParam(), 0ms); }

INSTANTIATE_TEST_SUITE_P(Replicas, Takeover, testing::Values(1u, 2u), testing::PrintToStringParamName());

void take_over_among_hubs(Duration lead) {
  constexpr u32 kMachines = 112;
  Plan plan = plan_with(1, kMachines);
  plan.run.lead = lead;
  TakeoverRun run(plan);
  run.pass(1s);
  u32 probes = 0;
  auto& on_queued = run.world().network.on_queued;
  on_queued = [&probes, others = on_queued](const Endpoint& from, const Send& send, Network::Place place) {
    if (others) others(from, send, place);
    const auto* parcel = std::get_if<Parcel>(&send.message);
    probes += parcel != nullptr && parcel->kind == Parcel::Kind::probe ? 1 : 0;
  };
  const Term before = run.term;
  run.silence_leader();
  for (const Duration end = run.now() + kOutage; run.now() < end;) {
    run.pass(kPeriod);
    EXPECT_LT(std::exchange(probes, 0), 4 * kMachines);
  }
  EXPECT_EQ(run.term, successor(before));
  EXPECT_LT(in_ms(run.shown.longest_wait), in_ms(kPeriod * 5 / 4));
  EXPECT_LT(in_ms(run.now() - run.shown.seen_at), in_ms(kPeriod * 5 / 4));
  if (lead > Duration{}) return;
  EXPECT_LT(in_ms(run.stepped.longest_wait), in_ms(kPeriod * 5 / 4));
}

TEST(LargeCluster, HeartbeatsForALostLeaderDoNotFloodTheHubsWithProbes) {
  take_over_among_hubs(CoordinatorOptions().lead);
}

TEST(LargeCluster, NorDoTheyDelayAStepWithoutALead) { take_over_among_hubs(0ms); }

TEST(LargeCluster, OneStalledLinkDoesNotChangeTheLeader) {
  TakeoverRun run(plan_with(1, 100));
  const Term before = run.term;
  for (Post* worker : run.cluster().posts_of(Role::worker) | std::views::drop(50) | std::views::take(3)) {
    run.world().network.stall_path(worker->process.node(), run.leader().node(), kDeadAfter - 2 * kHeartbeatInterval);
    run.pass(kOutage);
  }
  EXPECT_EQ(run.term, before);
}

bool saves_without_a_worker_that_cannot_load(bool leaders_change, Duration term = 15s) {
  Plan plan = plan_with(1, 6);
  plan.stores = 3;
  TakeoverRun run(plan);
  run.pass(12s);
  run.plan().severity = Severity::rough;
  run.checker().slow_nodes.insert(4);
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker4") && send.to.starts_with("store");
  };
  run.cluster().posts_of(Role::worker).back()->process.kill(true);
  const Tick later = std::ssize(run.ticks) + 10;
  for (int round = 0; round < 180s / term; ++round) {
    run.pass(term);
    if (run.checker().state().saved_tick() > later) return true;
    if (leaders_change) run.silence_leader();
  }
  return false;
}

TEST(Blame, AWorkerThatCannotLoadIsEvictedThoughLeadersChange) {
  ASSERT_TRUE(saves_without_a_worker_that_cannot_load(false));
  EXPECT_TRUE(saves_without_a_worker_that_cannot_load(true));
}

TEST(Blame, AWorkerThatCannotLoadLosesItsTurnThoughNoLeaderLastsLongEnoughToProbeTheStores) {
  for (const Duration term : {5s, 8s}) EXPECT_TRUE(saves_without_a_worker_that_cannot_load(true, term)) << term / 1s;
}

TEST(KnownIssue, TicksAreSavedWithoutAWorkerThatReachesNoStoreThoughTheLeaderChangesEveryThreeSeconds) {
  EXPECT_TRUE(saves_without_a_worker_that_cannot_load(true, 3s));
}

TEST(StarvedCoordinators, SettleOnALeaderAndAreQuickAgainOnceTheyAreFed) {
  TakeoverRun run(plan_with(1, 4));
  run.plan().severity = Severity::rough;
  const Term first = run.term;
  const std::vector<Post*> coordinators = run.cluster().posts_of(Role::coordinator);
  // Each waits for its processor in turn.
  for (std::size_t turn = 0; turn < 40; ++turn) {
    coordinators.at(turn % 2)->process.pause(800ms);
    run.pass(800ms);
  }
  EXPECT_LE(raw(run.term) - raw(first), 6U);

  run.pass(15s);
  run.shown.longest_wait = {};
  run.silence_leader();
  run.pass(kOutage);
  EXPECT_LT(in_ms(run.shown.longest_wait), in_ms(kPeriod * 5 / 4));
}

/// The damaged member is silent until the new leader checks the members, so only that check can show its damage.
bool new_leader_names_a_damaged_member(bool etcd_elects) {
  TakeoverRun run(plan_with(1, 4));
  run.plan().severity = Severity::rough;
  Etcd::Member& damaged = run.world().etcd.members.back();
  damaged.contents.rbegin()->second.back() ^= 1;
  damaged.silent = true;
  Process& old_leader = run.leader();
  run.world().on_effects = [&](Process& process, Effects& effects) {
    const bool checks = &process != &old_leader && &process == &run.leader() &&
                        std::ranges::any_of(effects.transactions, &Transaction::read_all);
    if (checks && std::exchange(damaged.silent, false) && etcd_elects) run.world().etcd.lose_leader();
  };
  run.silence_leader();
  const auto is_named = [gateway = run.cluster().posts_of(Role::gateway).front()->gateway] {
    return !gateway->overview().status.damaged_etcd_members.empty();
  };
  return run.world().timeline.run_until(run.now() + 30s, is_named);
}

TEST(EtcdCheck, ADamagedMemberIsNamedThoughAnElectionLosesTheCheck) {
  ASSERT_TRUE(new_leader_names_a_damaged_member(false));
  EXPECT_TRUE(new_leader_names_a_damaged_member(true));
}

}  // namespace
}  // namespace tickgrid::sim
