// Whole simulated clusters in which some workers hold up the run, and the rest could do without them.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"
#include "test_model.hpp"

namespace tickgrid::sim {
namespace {

constexpr Duration kLongestWithoutSaving = 60s;

/// Whether a tick that has not been sealed yet is saved in time.
bool saves_soon(WatchedRun& run) {
  const Tick mark = std::ssize(run.ticks) + 10;
  const auto is_saved = [&] { return !run.ticks.empty() && run.ticks.back().saved_tick > mark; };
  return run.world().timeline.run_until(run.now() + kLongestWithoutSaving, is_saved);
}

void lose_reports_of(WatchedRun& run, const std::string& worker) {
  run.plan().severity = Severity::rough;
  run.world().network.should_drop = [worker](const Endpoint& from, const Send& send) {
    const bool is_report = std::holds_alternative<Report>(send.message) || std::holds_alternative<Relay>(send.message);
    return is_report && from.address.starts_with(worker);
  };
}

TEST(Stall, AWorkerWhoseReportsAreLostIsLeftOut) {
  WatchedRun run(steady_plan(4, 10));
  run.run_ticks(80);
  lose_reports_of(run, "worker3");
  EXPECT_TRUE(saves_soon(run));
}

TEST(Stall, AWorkerWhoseReportsMissItsParentIsLeftOut) {
  WatchedRun run(steady_plan(50, 1));
  run.run_ticks(20);
  lose_reports_of(run, "worker13");
  EXPECT_TRUE(saves_soon(run));
}

TEST(Stall, IfMostWorkersCannotLoadTheRestAreTried) {
  WatchedRun run(steady_plan(5, 10));
  run.run_ticks(80);
  run.plan().severity = Severity::rough;
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.node > 0 && from.address.starts_with("worker") && send.to.starts_with("store");
  };
  run.cluster().posts_of(Role::worker).back()->process.kill(true);
  EXPECT_TRUE(saves_soon(run));
}

TEST(Stall, AWorkerThatGetsNoImportedPagesIsLeftOut) {
  Plan plan = steady_plan(3, 1);
  const std::array models{test_model()};
  plan.scenario = grid::read_scenario(
      "test_model",
      "model = 'test_model'\nseed = 1\nticks = 100000\n[test_model]\nx = 4000\ny = 4000\nside = 200\nreach = 10\n",
      models, {}, [](const Import&, const std::string&) { return import_soil(); });
  WatchedRun run(plan);
  run.plan().severity = Severity::rough;
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker1") && std::holds_alternative<PageRequest>(send.message);
  };
  EXPECT_TRUE(saves_soon(run));
}

TEST(Stall, NobodyIsBlamedForTheReportsOfATickThatTheLeaderHasRefused) {
  WatchedRun run(steady_plan(50, 1));
  run.run_ticks(20);
  // The referee would object to the alarm.
  World& world = run.world();
  std::multiset<std::string> events;
  world.on_log_event = [&](Process&, const LogEvent& note) { events.emplace(note.event); };
  world.on_send = [](Process&, const Send&) {};
  world.etcd.on_commit = [](const Endpoint&, const Transaction&) {};
  world.network.should_drop = [&](const Endpoint& from, const Send& send) {
    const auto* report = std::get_if<Report>(&send.message);
    if (report == nullptr || report->sender != WorkerId{0}) return false;
    Report wrong = *report;
    ++wrong.replicas.front().result.inherited_digest;
    for (Post* post : run.cluster().posts_of(Role::coordinator)) post->process.deliver(Received{from.address, wrong});
    return true;
  };
  world.timeline.run_until(run.now() + 40s, [] { return false; });
  EXPECT_EQ(events.count("alarm"), 1);
  EXPECT_EQ(events.count("worker_evicted"), 0);
}

TEST(Stall, AfterAnAlarmAPauseNamesATickThatOnlyTheGatewayHasPublished) {
  WatchedRun run(steady_plan(3, 1));
  run.run_ticks(20);
  // The referee would object to the alarm.
  World& world = run.world();
  Tick named = kNoTick;
  Address gateway_address;
  world.on_log_event = [](Process&, const LogEvent&) {};
  world.on_send = [&](Process&, const Send& send) {
    if (const auto* reply = std::get_if<CommandReply>(&send.message)) named = reply->tick;
  };
  world.etcd.on_commit = [](const Endpoint&, const Transaction&) {};
  world.network.should_drop = [&](const Endpoint& from, const Send& send) {
    if (std::holds_alternative<GatewayHeartbeat>(send.message)) gateway_address = from.address;
    return std::holds_alternative<Report>(send.message) && send.to.starts_with("coordinator");
  };
  const auto wait = [&](Duration time) { world.timeline.run_until(run.now() + time, [] { return false; }); };
  const gateway::Gateway& gateway = *run.cluster().posts_of(Role::gateway).front()->gateway;
  const auto command = [&](u64 number, const Command::Action& action) {
    for (Post* post : run.cluster().posts_of(Role::coordinator))
      post->process.deliver(Received{gateway_address, Command{number, action, {}, gateway.overview().tick}});
    wait(1s);
  };
  wait(300ms);
  command(1, Alarm{"the model has failed"});
  command(2, Intent::pause);
  EXPECT_GE(gateway.overview().tick, std::ssize(run.ticks));
  EXPECT_EQ(named, gateway.overview().tick);
}

/// The tick with which a start of all processes goes on, or kNoTick if it does not. A tick after 3 is saved.
Tick first_tick_after_alarm(Tick first_in_doubt, Generation raised_in = Generation{1}) {
  WatchedRun run(wide_plan(4, 1, 2));
  run.run_ticks(5);
  // The referee would object to the alarm.
  World& world = run.world();
  Address gateway_address;
  Tick first_tick = kNoTick;
  world.on_log_event = [&](Process&, const LogEvent& note) {
    if (note.event == "generation_begun") first_tick = std::stoll(note.text.substr(note.text.find("tick ") + 5));
  };
  world.on_send = [](Process&, const Send&) {};
  world.etcd.on_commit = [](const Endpoint&, const Transaction&) {};
  world.network.should_drop = [&](const Endpoint& from, const Send& send) {
    if (std::holds_alternative<GatewayHeartbeat>(send.message)) gateway_address = from.address;
    return send.to.starts_with("gateway");
  };
  const auto wait = [&](Duration time) {
    return world.timeline.run_until(run.now() + time, [&] { return first_tick != kNoTick; });
  };
  const auto command = [&](u64 number, const Command::Action& action) {
    for (Post* post : run.cluster().posts_of(Role::coordinator))
      post->process.deliver(
          Received{gateway_address, Command{.request = number, .action = action, .raised_in = raised_in}});
    EXPECT_FALSE(wait(3s));
  };
  wait(300ms);
  command(1, Command::Save{});
  command(2, Alarm{"the replicas differ", first_in_doubt});
  for (Post& post : run.cluster().posts()) post.process.kill();
  wait(30s);
  return first_tick;
}

TEST(Stall, NoRestartResumesFromASavedTickThatAnAlarmDoubts) {
  EXPECT_GT(first_tick_after_alarm(1000), 3);
  EXPECT_EQ(first_tick_after_alarm(3), 0);
}

TEST(Stall, AnAlarmOfAnEarlierGenerationDoubtsNoTickThatWasComputedSince) {
  EXPECT_GT(first_tick_after_alarm(3, Generation{0}), 3);
}

}  // namespace
}  // namespace tickgrid::sim
