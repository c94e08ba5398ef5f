// Two replicas differ while ticks are being saved. The tests forge the report that differs.
#include <gmock/gmock.h>

#include "watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// A replica that freezes just after a save is no writer of the next, which is whole by the time of its drop.
Plan saving_often() {
  Plan plan = steady_plan(4, 4);
  plan.run.replicas = 2;
  plan.run.checkpoint_every = 2s;
  plan.slowest_step /= 4;
  return plan;
}

/// The other checkers stay on.
template <class... Arguments>
void allow_alarm(std::function<void(Arguments...)>& hook) {
  hook = [checked = hook](Arguments... arguments) {
    try {
      checked(arguments...);
    } catch (const std::exception& broken) {
      if (!std::string_view(broken.what()).starts_with("alarm:")) throw;
    }
  };
}

class DifferingResult : public testing::Test {
 protected:
  DifferingResult() : run(saving_often()) {
    run.run_ticks(30);
    const ReplicaSet& pair = run.checker().state().schedule().newest().shards->front();
    sound = pair.members.front()->id;
    wrong = pair.members.back()->id;
    World& world = run.world();
    allow_alarm(world.on_log_event);
    allow_alarm(world.etcd.on_commit);
    allow_alarm(world.on_send);
    run.watch_sends([this](const Process&, const Send& send) {
      const auto* report = std::get_if<Report>(&send.message);
      if (report == nullptr) return;
      for (const ReplicaReport& replica : report->replicas) {
        if (replica.timing.worker == wrong) reports[report->tick] = {report->generation, report->tick, {}, {replica}};
      }
    });
    const Tick saved = log().saved_tick();
    ensure(comes([&] { return log().saved_tick() > saved; }), "nothing is saved");
  }

  const RunState& log() { return run.checker().state(); }
  bool comes(const std::function<bool()>& holds, Duration limit = 20s) {
    return run.world().timeline.run_until(run.now() + limit, holds);
  }

  /// Returns the last tick that it may have stepped.
  Tick drop_the_sound_replica() {
    run.checker().slow_nodes.insert(run.cluster().worker(sound).process.node());
    run.cluster().worker(sound).process.pause(1h);
    Tick horizon = kNoTick;
    const auto is_dropped = [&] {
      if (log().schedule().replicas_with(sound) == nullptr) return true;
      horizon = log().schedule().horizon();
      last_compared = log().schedule().recorded();
      return false;
    };
    ensure(comes(is_dropped), "it is not dropped");
    return horizon - 1;
  }

  /// At the last moment at which it counts, the sound replica turns out to have begun this tick with other tiles.
  void report_a_difference(Tick tick, Role to) {
    ensure(comes([&] { return run.checker().highest_published() == tick - 1 && reports.contains(tick); }),
           "the tick does not come");
    Report report = reports.at(tick);
    report.sender = report.replicas.front().timing.worker = sound;
    ++report.replicas.front().result.inherited_digest;
    const Address from = run.cluster().worker(sound).process.endpoint().address;
    for (Post* post : run.cluster().posts_of(to)) post->process.deliver(Received{from, report});
  }

  void expect_an_alarm_that_doubts_no_saved_tick() {
    ASSERT_TRUE(comes([&] { return !log().metadata().alarm.empty(); }));
    comes([] { return false; }, 5s);
    EXPECT_LT(log().saved_tick(), log().metadata().first_in_doubt);
  }

  WatchedRun run;
  WorkerId sound{};
  WorkerId wrong{};
  Tick last_compared = kNoTick;
  std::map<Tick, Report> reports;
};

TEST_F(DifferingResult, OfADroppedReplicaDoubtsEveryUncomparedTickAndNoSavedOne) {
  report_a_difference(drop_the_sound_replica(), Role::coordinator);
  expect_an_alarm_that_doubts_no_saved_tick();
  EXPECT_EQ(log().metadata().first_in_doubt, last_compared + 1);
}

TEST_F(DifferingResult, ThatOnlyAGatewaySeesDoubtsNoSavedTickThoughItsAlarmIsLate) {
  const Tick tick = drop_the_sound_replica();
  const Duration heals_at = run.now() + 8s;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    return std::holds_alternative<Command>(send.message) && run.now() < heals_at;
  };
  report_a_difference(tick, Role::gateway);
  expect_an_alarm_that_doubts_no_saved_tick();
}

TEST_F(DifferingResult, OfAPairDoubtsNoTickThatBothHaveComputedAlike) {
  const Tick tick = log().schedule().horizon() + 20;
  run.world().admits = [&](Process&, Event& event) {
    auto* received = std::get_if<Received>(&event);
    auto* report = received != nullptr ? std::get_if<Report>(&received->message) : nullptr;
    if (report == nullptr || report->tick != tick) return true;
    for (ReplicaReport& replica : report->replicas) {
      if (replica.timing.worker == wrong) replica.result.inherited_digest = 7;
    }
    return true;
  };
  expect_an_alarm_that_doubts_no_saved_tick();
}

TEST_F(DifferingResult, OfAReplicaThatWasSilentButNotDroppedDoubtsTheTicksPublishedMeanwhile) {
  const Tick tick = log().schedule().horizon() + 1;
  bool has_reported = false;
  run.world().admits = [&](Process&, Event& event) {
    auto* received = std::get_if<Received>(&event);
    auto* report = received != nullptr ? std::get_if<Report>(&received->message) : nullptr;
    if (report == nullptr || report->tick != tick) return true;
    for (ReplicaReport& replica : report->replicas) {
      if (replica.timing.worker != sound) continue;
      replica.result.inherited_digest = 7;
      has_reported = true;
    }
    return true;
  };
  run.checker().slow_nodes.insert(run.cluster().worker(sound).process.node());
  run.cluster().worker(sound).process.pause(2s);
  ASSERT_TRUE(comes([&] { return run.checker().highest_published() > tick; }));
  ASSERT_FALSE(has_reported);
  ASSERT_TRUE(comes([&] { return has_reported; }));
  ASSERT_NE(log().schedule().replicas_with(sound), nullptr);
  expect_an_alarm_that_doubts_no_saved_tick();
  EXPECT_LE(log().metadata().first_in_doubt, tick);
}

TEST_F(DifferingResult, IsNotAwaitedForEverFromAGatewayThatHearsNoLeader) {
  const Tick tick = drop_the_sound_replica();
  run.world().network.should_drop = [](const Endpoint&, const Send& send) { return send.to.starts_with("gateway"); };
  EXPECT_TRUE(comes([&] { return log().saved_tick() > tick; }, 10s));
}

class SaveCheck : public DifferingResult {
 protected:
  SaveCheck() {
    run.watch_sends([this](const Process&, const Send& send) {
      const auto* order = std::get_if<RebuildOrder>(&send.message);
      if (order != nullptr && !order->crew.empty()) checked.insert(order->last_tick);
    });
  }

  /// Does so to each word of the crew's, which arrives unless it returns false.
  void tamper_with_progress(std::function<bool(RebuildProgress&)> tamper) {
    run.world().admits = [tamper = std::move(tamper)](Process&, Event& event) {
      auto* received = std::get_if<Received>(&event);
      auto* progress = received != nullptr ? std::get_if<RebuildProgress>(&received->message) : nullptr;
      return progress == nullptr || tamper(*progress);
    };
  }

  std::set<Tick> checked;
};

TEST_F(SaveCheck, IsNotMadeWhileEveryShardIsAPair) {
  const Tick tick = log().schedule().horizon() + 30;
  ASSERT_TRUE(comes([&] { return log().saved_tick() > tick; }));
  EXPECT_THAT(checked, testing::IsEmpty());
  EXPECT_FALSE(log().metadata().saved->is_unchecked);
}

TEST_F(SaveCheck, ComesBeforeTheSaveOfALoneReplicasTickAndMakesNoTickLate) {
  const Tick tick = drop_the_sound_replica();
  const std::size_t before = run.ticks.size();
  ASSERT_TRUE(comes([&] { return log().saved_tick() > tick; }));
  EXPECT_THAT(checked, testing::Contains(log().saved_tick()));
  EXPECT_FALSE(log().metadata().saved->is_unchecked);
  EXPECT_EQ(log().schedule().generation(), Generation{1});
  for (const auto& published : std::span(run.ticks).subspan(before)) EXPECT_LT(published.lag, 20ms);
}

TEST_F(SaveCheck, ThatDiffersRaisesAnAlarmThatDoubtsNoSavedTick) {
  tamper_with_progress([](RebuildProgress& progress) {
    if (progress.summary) ++progress.summary->digest;
    return true;
  });
  drop_the_sound_replica();
  expect_an_alarm_that_doubts_no_saved_tick();
  EXPECT_THAT(log().metadata().alarm, testing::HasSubstr("a second computation differs"));
  EXPECT_LE(log().saved_tick(), last_compared);
}

TEST_F(SaveCheck, ThatCannotFinishStopsNoSavingAndMarksEveryLaterCheckpoint) {
  tamper_with_progress([](RebuildProgress&) { return false; });
  drop_the_sound_replica();
  ASSERT_TRUE(comes([&] { return log().saved_tick() > last_compared; }, 15s));
  EXPECT_TRUE(log().metadata().saved->is_unchecked);
  tamper_with_progress([](RebuildProgress&) { return true; });
  const Tick tick = log().schedule().horizon();
  ASSERT_TRUE(comes([&] { return log().saved_tick() > tick; }));
  EXPECT_TRUE(log().metadata().saved->is_unchecked);
}

}  // namespace
}  // namespace tickgrid::sim
