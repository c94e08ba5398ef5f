// Two replicas differ while ticks are being saved. The tests forge the report, so the checkers are off.
#include <gmock/gmock.h>

#include "watched_run.hpp"

namespace tickgrid::sim {
namespace {

Plan saving_all_the_time() {
  Plan plan = steady_plan(4, 4);
  plan.run.replicas = 2;
  plan.run.checkpoint_every = 200ms;
  plan.slowest_step /= 4;
  return plan;
}

class Dispute : public testing::Test {
 protected:
  Dispute() : run(saving_all_the_time()) {
    run.run_ticks(30);
    const ReplicaSet& pair = run.checker().state().schedule().newest().shards->front();
    sound = pair.members.front()->id;
    wrong = pair.members.back()->id;
    World& world = run.world();
    world.on_log_event = [](Process&, const LogEvent&) {};
    world.etcd.on_commit = [](const Endpoint&, const Transaction&) {};
    run.checker().copies().log_is_true = false;
    world.on_send = [this](Process& sender, const Send& send) {
      if (const auto* report = std::get_if<Report>(&send.message)) note(*report);
      if (const auto* tick = std::get_if<Published>(&send.message)) published = tick->record.tick;
      const auto* update = std::get_if<LogUpdate>(&send.message);
      if (update == nullptr || update->entries.empty()) return;
      leader = &sender;
      for (const Entry& entry : update->entries) note(entry);
    };
  }

  bool comes(const std::function<bool()>& holds, Duration limit = 20s) {
    return run.world().timeline.run_until(run.now() + limit, holds);
  }

  /// Returns the last tick that it may have stepped.
  Tick drop_the_sound_replica() {
    run.cluster().worker(sound).process.pause(1h);
    ensure(comes([&] { return dropped_before.has_value(); }), "it is not dropped");
    return *dropped_before - 1;
  }

  /// At the last moment at which it counts, the sound replica turns out to have begun this tick with other tiles.
  void report_a_difference(Tick tick, Process& to) {
    ensure(comes([&] { return published == tick - 1 && wrong_reports.contains(tick); }), "the tick does not come");
    Report report = wrong_reports.at(tick);
    report.sender = report.replicas.front().timing.worker = sound;
    ++report.replicas.front().result.inherited_digest;
    to.deliver(Received{run.cluster().worker(sound).process.endpoint().address, std::move(report)});
  }

  void expect_an_alarm_that_doubts_no_saved_tick() {
    ASSERT_TRUE(comes([&] { return alarm.has_value(); }));
    comes([] { return false; }, 5s);
    EXPECT_GT(saved, 0);
    EXPECT_LT(saved, alarm->first_in_doubt);
  }

  Process& gateway() { return run.cluster().posts_of(Role::gateway).front()->process; }

  WatchedRun run;
  WorkerId sound{};
  WorkerId wrong{};
  Process* leader = nullptr;
  Tick published = kNoTick;
  Tick saved = kNoTick;
  std::optional<Alarm> alarm;

 private:
  void note(const Report& report) {
    for (const ReplicaReport& replica : report.replicas) {
      if (replica.timing.worker == wrong) wrong_reports[report.tick] = {report.generation, report.tick, {}, {replica}};
    }
  }

  void note(const Entry& entry) {
    for (const ScheduleChange& change : entry.schedule) {
      if (std::holds_alternative<Drop>(change) && !dropped_before) dropped_before = horizon;
      if (const auto* seal = std::get_if<Seal>(&change)) horizon = std::max(horizon, seal->horizon);
    }
    for (const MetadataChange& change : entry.metadata) {
      if (const auto* manifest = std::get_if<Manifest>(&change)) saved = manifest->tick;
      if (const auto* logged = std::get_if<Alarm>(&change)) alarm = *logged;
    }
  }

  std::map<Tick, Report> wrong_reports;
  Tick horizon = kNoTick;
  std::optional<Tick> dropped_before;
};

TEST_F(Dispute, ByADroppedReplicaDoubtsNoSavedTick) {
  ASSERT_TRUE(comes([&] { return saved > 0; }));
  const Tick last_compared = published;
  const Tick tick = drop_the_sound_replica();
  report_a_difference(tick, *leader);
  expect_an_alarm_that_doubts_no_saved_tick();
  // Its reserve was compared too.
  EXPECT_LE(alarm.value().first_in_doubt, last_compared + 1 + run.plan().run.lead / run.plan().run.period + 1);
}

TEST_F(Dispute, ThatOnlyAGatewaySeesDoubtsNoSavedTickThoughItsAlarmIsLate) {
  ASSERT_TRUE(comes([&] { return saved > 0; }));
  const Tick tick = drop_the_sound_replica();
  const Duration heals_at = run.now() + 8s;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) {
    return std::holds_alternative<Command>(send.message) && run.now() < heals_at;
  };
  report_a_difference(tick, gateway());
  expect_an_alarm_that_doubts_no_saved_tick();
}

TEST_F(Dispute, OfAPairDoubtsNoTickThatBothHaveComputedAlike) {
  const Tick tick = run.checker().state().schedule().horizon() + 20;
  run.world().admits = [&](Process&, Event& event) {
    auto* received = std::get_if<Received>(&event);
    auto* report = received != nullptr ? std::get_if<Report>(&received->message) : nullptr;
    if (report == nullptr || report->tick != tick || received->from.starts_with("coordinator")) return true;
    for (ReplicaReport& replica : report->replicas) {
      if (replica.timing.worker == wrong) replica.result.inherited_digest = 7;
    }
    return true;
  };
  expect_an_alarm_that_doubts_no_saved_tick();
}

TEST_F(Dispute, IsNotAwaitedForEverFromAGatewayThatHearsNoLeader) {
  ASSERT_TRUE(comes([&] { return saved > 0; }));
  const Tick tick = drop_the_sound_replica();
  const Address deaf = gateway().endpoint().address;
  run.world().network.should_drop = [&](const Endpoint&, const Send& send) { return send.to == deaf; };
  Tick last_saved = kNoTick;
  run.world().on_log_event = [&](Process&, const LogEvent& note) {
    if (note.event == "saved") last_saved = std::stoll(note.text.substr(5));
  };
  EXPECT_TRUE(comes([&] { return last_saved > tick; }, 10s));
}

}  // namespace
}  // namespace tickgrid::sim
