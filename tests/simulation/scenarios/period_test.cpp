// Whatever the period, what is not a tick takes as long as it does with the usual one. All times are simulated.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::IsEmpty;

/// For a command, or a save, which may have to wait for the ticks that a takeover has left in doubt.
constexpr Duration kPromptly = 5s;

Plan plan_with(Duration period, u32 replicas = 1) {
  Plan plan = steady_plan(4, 2);
  plan.run.period = period;
  plan.run.replicas = replicas;
  plan.slowest_step = 200us;
  plan.etcd_members = 3;
  return plan;
}

/// A run that has just published its second tick, or that of its third second.
class PacedRun : public WatchedRun {
 public:
  explicit PacedRun(Plan plan, const std::function<void(WatchedRun&)>& prepare = {}) : WatchedRun(std::move(plan)) {
    if (prepare) prepare(*this);
    watch_sends([this](const Process& sender, const Send& send) {
      const auto* update = std::get_if<LogUpdate>(&send.message);
      if (update == nullptr) return;
      leader_ = sender.name();
      status = update->status;
      if (status.reason && status.tick != kNoTick) complaints.insert(status.reason.text);
    });
    ensure(comes(period() + 10s, [&] { return ticks.size() > 1 && now() > 3s; }), "the run does not start");
    world().on_log_event = [this, others = world().on_log_event](Process& process, const LogEvent& note) {
      others(process, note);
      if (note.level >= LogEvent::Level::warning) complaints.insert(std::string(note.event));
    };
  }

  Duration period() { return plan().run.period; }
  Tick tick() { return checker().highest_published(); }
  Tick saved_tick() { return checker().state().metadata().witnessed.saved_tick; }

  bool comes(Duration within, const std::function<bool()>& holds) {
    return world().timeline.run_until(now() + within, holds);
  }
  void pass(Duration length) {
    comes(length, [] { return false; });
  }
  bool reaches(Tick wanted, Duration within) {
    return comes(within, [&] { return tick() >= wanted; });
  }

  /// The tick that the answer names.
  Tick ask(gateway::Request request) {
    const auto result = std::make_shared<std::optional<gateway::Result>>();
    client().ask(std::move(request), [result](const gateway::Result& answer) { *result = answer; });
    ensure(comes(kPromptly, [&] { return result->has_value(); }), "a command is not answered in time");
    return std::get<gateway::Done>(result->value()).tick;
  }

  /// How long a live input takes to show.
  Duration time_an_input() {
    const Duration sent = now();
    const Tick bound = ask(Command::AddInput{"key", draw_input(world().random, plan()).value()});
    ensure(reaches(bound, 10 * period() + 10s), "an input never shows");
    return now() - sent;
  }

  void lose_leader() {
    for (Post* post : cluster().posts_of(Role::coordinator)) {
      if (post->process.name() == leader_) lose(*post);
    }
  }
  void lose(Post& post) {
    plan().severity = Severity::rough;
    post.retired = true;
    post.process.kill(false);
  }

  /// Kills all the processes of these roles, which their supervisors start again.
  void restart(std::initializer_list<Role> roles) {
    plan().severity = Severity::rough;
    for (const Role role : roles) {
      for (Post* post : cluster().posts_of(role)) post->process.kill(false);
    }
  }

  Status status;
  std::set<std::string> complaints;

 private:
  std::string leader_;
};

class AnyPeriod : public testing::TestWithParam<int> {
 protected:
  static Duration period() { return GetParam() * 1ms; }
};

INSTANTIATE_TEST_SUITE_P(Ms, AnyPeriod, testing::Values(10, 100, 300, 1000, 5000, 30'000, 60'000),
                         testing::PrintToStringParamName());

TEST_P(AnyPeriod, SavesEachTickSoonAndOnTimeWithoutComplaint) {
  for (const u32 replicas : {1, 2}) {
    PacedRun run(plan_with(period(), replicas));
    for (int round = 0; round < 3; ++round) {
      const Tick tick = run.tick();
      EXPECT_TRUE(run.comes(2 * run.plan().run.checkpoint_every, [&] { return run.saved_tick() >= tick; }));
      ASSERT_TRUE(run.reaches(run.tick() + 1, period() + 50ms));
      EXPECT_LT(run.ticks.back().lag, 50ms);
    }
    EXPECT_THAT(run.complaints, IsEmpty());
  }
}

TEST_P(AnyPeriod, SavesOnDemandAtOnce) {
  Plan plan = plan_with(period());
  plan.run.checkpoint_every = {};
  PacedRun run(plan);
  const Tick tick = run.tick();
  EXPECT_GE(run.ask(Command::Save{}), tick);
}

TEST_P(AnyPeriod, StopsAtOnce) {
  PacedRun run(plan_with(period()));
  run.ask(Intent::stop);
  EXPECT_TRUE(run.comes(kPromptly, [&] { return run.status.ending.kind == Ending::Kind::stopped; }));
  EXPECT_EQ(run.saved_tick(), run.tick());
}

TEST_P(AnyPeriod, StopsAtOnceAfterATakeover) {
  PacedRun run(plan_with(period()));
  run.lose_leader();
  run.pass(2s);
  run.ask(Intent::stop);
  EXPECT_TRUE(run.comes(kPromptly, [&] { return run.status.ending.kind == Ending::Kind::stopped; }));
  EXPECT_EQ(run.saved_tick(), run.tick());
}

TEST_P(AnyPeriod, SavesAtOnceWhenEveryMachineLeaves) {
  Plan plan = plan_with(period());
  plan.run.checkpoint_every = {};
  PacedRun run(plan);
  run.plan().severity = Severity::rough;
  for (const Role role : {Role::worker, Role::store}) {
    for (Post* post : run.cluster().posts_of(role)) {
      post->leaving = true;
      post->process.deliver(Terminate{.for_good = role == Role::store});
    }
  }
  EXPECT_TRUE(run.comes(kPromptly, [&] { return run.status.ending.leavers == Ending::Leavers::everybody; }));
  EXPECT_EQ(run.saved_tick(), run.tick());
}

TEST_P(AnyPeriod, ShowsAnInputWithinTwoPeriodsAndASecond) {
  PacedRun run(plan_with(period()));
  EXPECT_LT(run.time_an_input(), 2 * period() + 1s);
}

TEST_P(AnyPeriod, ShowsAnInputSoonAfterATakeover) {
  PacedRun run(plan_with(period()));
  run.lose_leader();
  run.pass(2s);
  EXPECT_LT(run.time_an_input(), 2 * period() + 4s);
}

TEST_P(AnyPeriod, ShowsAnInputSoonBesidePlannedOnes) {
  Plan plan = plan_with(period());
  Random random(1);
  std::vector<Input> planned;
  for (Tick tick = 0; tick < 10; ++tick) planned.push_back({tick, "", draw_input(random, plan).value()});
  auto beginning = std::make_shared<Beginning>();
  beginning->founding.planned_inputs = plan_inputs(std::move(planned));
  plan.run.beginning = beginning;
  PacedRun run(plan);
  run.pass(200ms);
  EXPECT_LT(run.time_an_input(), 2 * period() + 1s);
}

TEST_P(AnyPeriod, ShortPausesDoNotStarveTheTicks) {
  PacedRun run(plan_with(period()));
  const Tick before = run.tick();
  for (int round = 0; round < 5; ++round) {
    run.ask(Intent::pause);
    run.ask(Intent::run);
    run.pass(std::max<Duration>(period() / 4, 150ms));
  }
  EXPECT_GT(run.tick(), before);
}

TEST_P(AnyPeriod, ALongPauseIsNotMadeUp) {
  PacedRun run(plan_with(period()));
  const Tick paused = run.ask(Intent::pause);
  run.pass(3 * period() + 3s);
  EXPECT_EQ(run.saved_tick(), paused);
  run.ask(Intent::run);
  EXPECT_TRUE(run.reaches(paused + 1, 500ms));
  EXPECT_FALSE(run.reaches(run.tick() + 2, period()));
  run.ask(Intent::stop);
}

/// The checker of the pace judges these.
TEST_P(AnyPeriod, APauseIsNotMadeUpByTheLeaderThatFindsTheResumeInTheLog) {
  PacedRun run(plan_with(period()));
  const Tick paused = run.ask(Intent::pause);
  run.pass(20 * period() + 3s);
  run.client().ask(Intent::run, [](const gateway::Result&) {});
  ASSERT_TRUE(run.comes(kPromptly, [&] { return run.checker().state().metadata().intent == Intent::run; }));
  run.lose_leader();
  EXPECT_TRUE(run.reaches(paused + 3, 3 * period() + kPromptly));
}

TEST_P(AnyPeriod, APauseIsNotMadeUpByALeaderThatHearsOfThePaceOnlyAfterTheResume) {
  PacedRun run(plan_with(period()));
  const Tick paused = run.ask(Intent::pause);
  run.pass(20 * period() + 3s);
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    return std::holds_alternative<WorkerHeartbeat>(send.message) &&
           run.checker().state().metadata().intent != Intent::run;
  };
  run.restart({Role::coordinator});
  run.ask(Intent::run);
  EXPECT_TRUE(run.reaches(paused + 3, 3 * period() + kPromptly));
}

TEST_P(AnyPeriod, ARollbackBringsNoTickForward) {
  Plan plan = plan_with(period());
  plan.run.lead = 5s;
  PacedRun run(plan);
  run.pass(std::max<Duration>(period() - 4s, 0s));
  run.restart({Role::worker});
  EXPECT_TRUE(run.reaches(run.tick() + 3 + 6s / period(), 3 * period() + 15s));
}

TEST_P(AnyPeriod, ARestartOfEveryProcessBringsNoTickForward) {
  PacedRun run(plan_with(period()));
  run.restart({Role::worker, Role::coordinator, Role::gateway});
  EXPECT_TRUE(run.reaches(run.tick() + 3 + 4s / period(), 3 * period() + 15s));
}

TEST_P(AnyPeriod, ARestartedRunAnswersWithoutWaitingForATick) {
  PacedRun run(plan_with(period()));
  run.restart({Role::worker, Role::coordinator, Role::gateway});
  run.pass(10s);
  EXPECT_EQ(run.status.phase, RunPhase::running);
  EXPECT_EQ(run.status.reason.text, "");
  const Tick tick = run.tick();
  run.client().query({run.plan().land, 16}, 0);
  EXPECT_TRUE(run.comes(1s, [&] { return run.client().highest_answered() >= tick; }));
}

TEST(ALongerPeriod, DoesNotSlowTheReplayOfWhatAShorterOneHasLeftInDoubt) {
  PacedRun run(plan_with(10ms));
  const Tick seen = run.tick();
  run.restart({Role::worker, Role::coordinator, Role::gateway});
  run.plan().run.period = 10s;
  run.pass(8s);
  run.client().query({run.plan().land, 16}, 0);
  EXPECT_TRUE(run.comes(2s, [&] { return run.client().highest_answered() >= seen; }));
}

TEST(FollowingTheClock, PublishesEachTickWhenItIsDueThroughRollbacksAndRestarts) {
  constexpr Duration kPeriod = 2s;
  constexpr Duration kFirstDue = 5s;
  WatchedRun* watched = nullptr;
  Plan plan = plan_with(kPeriod);
  plan.run.first_due = kFirstDue;
  plan.run.wall_time = [&](Instant) { return watched != nullptr ? watched->now() : 0s; };
  PacedRun run(plan, [&](WatchedRun& begun) { watched = &begun; });
  run.watch_sends([&](const Process&, const Send& send) {
    if (const auto* tick = std::get_if<Published>(&send.message)) {
      EXPECT_GT(run.now() + 15ms, kFirstDue + tick->record.tick * kPeriod) << "tick " << tick->record.tick;
    }
  });
  EXPECT_GE(run.ticks.front().at, kFirstDue - 15ms);
  run.pass(kPeriod - 600ms);
  run.restart({Role::worker});
  ASSERT_TRUE(run.reaches(run.tick() + 3, 10s));
  run.restart({Role::worker, Role::coordinator, Role::gateway});
  ASSERT_TRUE(run.reaches(run.tick() + 4, 12s));
  EXPECT_LT(run.now(), kFirstDue + run.tick() * kPeriod + 50ms);
}

TEST(FollowingTheClock, IsNotStalledWhileItsStartIsYetToCome) {
  WatchedRun* watched = nullptr;
  Plan plan = plan_with(2s);
  plan.run.first_due = 60s;
  plan.run.wall_time = [&](Instant) { return watched != nullptr ? watched->now() : 0s; };
  WatchedRun run(plan);
  watched = &run;
  std::set<std::string> reasons;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* update = std::get_if<LogUpdate>(&send.message);
    if (update != nullptr && run.now() > 5s) reasons.insert(update->status.reason.text);
  });
  run.world().timeline.run_until(59'900ms, [] { return false; });
  EXPECT_THAT(reasons, testing::ElementsAre("waiting for the clock to reach the scenario's start"));
}

TEST(FollowingTheClock, ANewLeaderKnowsOfACorrectionThatItSawAsAStandby) {
  constexpr Duration kPeriod = 2s;
  WatchedRun* watched = nullptr;
  Plan plan = plan_with(kPeriod);
  plan.run.first_due = 10s;
  // The clock is 10 s fast until 5 s have passed. As with os::WallTime, each process doubts the step for a while.
  plan.run.wall_time = [&, seen = Duration::max()](Instant) mutable {
    const Duration now = watched != nullptr ? watched->now() : 0s;
    if (now > 5s) seen = std::min(seen, now);
    return now - 5s > seen ? now : now + 10s;
  };
  PacedRun run(plan, [&](WatchedRun& begun) { watched = &begun; });
  run.pass(25s);
  run.lose_leader();
  run.pass(4s);
  EXPECT_LE(10s + run.tick() * kPeriod, run.now() + 15ms);
  EXPECT_TRUE(run.reaches(run.tick() + 1, kPeriod + 100ms));
}

TEST(SavedAge, OutlivesTheLeaderAndEveryGateway) {
  Plan plan = plan_with(100ms);
  plan.run.checkpoint_every = {};
  PacedRun run(plan);
  const Tick saved = run.ask(Intent::pause);
  run.pass(10s);
  run.ask(Intent::run);
  ASSERT_TRUE(run.reaches(saved + 1, 2s));
  const Duration since = run.now();
  run.pass(20s);
  // A leader that has only just started orders a checkpoint.
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<PartStored>(send.message);
  };
  run.restart({Role::coordinator, Role::gateway});
  run.pass(5s);
  ASSERT_EQ(run.saved_tick(), saved);
  const Status shown = run.cluster().posts_of(Role::gateway).front()->gateway->overview().status;
  EXPECT_NEAR(shown.saved_age_s, in_ms(run.now() - since) / 1000 - 1, 1.1);
}

TEST(SavedAge, CountsFromTheFirstUnsavedTickWhoeverLeads) {
  Plan plan = plan_with(100ms);
  plan.run.checkpoint_every = {};
  plan.run.lead = 5s;
  PacedRun run(plan);
  const Tick saved = run.ask(Intent::pause);
  run.pass(10s);
  ASSERT_EQ(run.saved_tick(), saved);
  run.ask(Intent::run);
  ASSERT_TRUE(run.reaches(saved + 1, 1s));
  const Duration since = run.now();
  run.pass(1s);
  run.plan().severity = Severity::rough;
  for (Post* worker : run.cluster().posts_of(Role::worker)) run.lose(*worker);
  for (const Role role : {Role::coordinator, Role::gateway}) {
    run.pass(10s);
    run.restart({role});
    run.pass(5s);
    const Status shown = run.cluster().posts_of(Role::gateway).front()->gateway->overview().status;
    EXPECT_NEAR(shown.saved_age_s, in_ms(run.now() - since) / 1000 - 1, 1.1);
  }
}

TEST_P(AnyPeriod, DrainsWithinAThirdOfAMinuteAndReplaysNothing) {
  Plan plan = plan_with(period());
  plan.run.checkpoint_every = {};
  PacedRun run(plan);
  run.plan().severity = Severity::gentle;
  Post& worker = run.cluster().worker(WorkerId{1});
  worker.leaving = true;
  run.ask(Command::Drain{WorkerId{1}});
  EXPECT_TRUE(run.comes(20s, [&] { return !worker.process.alive(); }));
  ASSERT_TRUE(run.reaches(run.tick() + 1, period() + 1s));
  EXPECT_LT(run.checker().state().metadata().replay_through, run.checker().state().schedule().generation_first_tick());
  EXPECT_LT(run.ticks.back().lag, 100ms);
}

TEST_P(AnyPeriod, ATakeoverJustBeforeATickDelaysNone) {
  for (const u32 replicas : {1, 2}) {
    PacedRun run(plan_with(period(), replicas));
    run.pass(std::max<Duration>(period() - 900ms, 0s));
    const std::size_t first = run.ticks.size();
    run.lose_leader();
    run.watch_sends([](const Process&, const Send& send) {
      if (const auto* report = std::get_if<Report>(&send.message)) {
        EXPECT_LT(report->replicas.front().timing.began, 20ms);
      }
    });
    run.pass(3s);
    EXPECT_GT(run.ticks.size(), first);
  }
}

TEST_P(AnyPeriod, RecoversFromALostWorkerWithoutWaitingForATick) {
  for (const RecoveryMode recovery : {RecoveryMode::rollback, RecoveryMode::rebuild}) {
    Plan plan = plan_with(period());
    plan.run.recovery = recovery;
    PacedRun run(plan);
    run.cluster().add_worker(true);
    run.pass(std::min<Duration>(period() / 4, 6s));
    run.lose(run.cluster().worker(WorkerId{1}));
    run.pass(8s);
    EXPECT_EQ(run.status.phase, RunPhase::running);
    EXPECT_EQ(run.status.reason.text, "");
    const Tick tick = run.tick();
    run.client().query({run.plan().land, 16}, 0);
    EXPECT_TRUE(run.comes(1s, [&] { return run.client().highest_answered() >= tick; }));
    run.ask(Intent::stop);
  }
}

TEST_P(AnyPeriod, SaysSoonWhyATickIsOverdue) {
  PacedRun run(plan_with(period()));
  run.plan().severity = Severity::rough;
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<Report>(send.message) || std::holds_alternative<Relay>(send.message);
  };
  EXPECT_TRUE(run.comes(period() + 5s, [&] { return run.status.reason.kind == HaltReason::Kind::stalled; }));
}

TEST_P(AnyPeriod, SavesBesideAReplicaThatGetsNoFrames) {
  PacedRun run(plan_with(period(), 2));
  run.plan().severity = Severity::rough;
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<Frame>(send.message) && send.to.starts_with("worker1");
  };
  const Tick wanted = run.tick() + 2;
  EXPECT_TRUE(run.comes(2 * period() + 15s, [&] { return run.saved_tick() >= wanted; }));
}

/// The order comes several ticks before its own, which is longer than a checkpoint may stand still.
TEST(SlowSteps, DoNotUseUpACheckpointsTime) {
  Plan plan = plan_with(100ms);
  plan.slowest_step = 2s;
  WatchedRun run(plan);
  int abandoned = 0;
  run.world().on_log_event = [&](Process&, const LogEvent& note) {
    abandoned += note.event == "checkpoint_abandoned" ? 1 : 0;
  };
  EXPECT_GT(run.run_ticks(12), 10'000);
  EXPECT_EQ(abandoned, 0);
  EXPECT_GE(run.checker().state().saved_tick(), 4);
}

}  // namespace
}  // namespace tickgrid::sim
