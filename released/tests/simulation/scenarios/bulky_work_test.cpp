// Whole simulated clusters with bulky work, which must make no tick late: moves, checkpoints, answers and inputs.
#include <gtest/gtest.h>

#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

TEST(ThinLinks, NeitherMovesNorCheckpointsMakeATickLate) {
  Plan plan = steady_plan(12, 60, 50);
  plan.network.node_bytes_per_s = 25e6;
  plan.run.repartition_every = 4s;
  WatchedRun run(plan);
  run.run_ticks(10);
  EXPECT_LT(run.run_ticks(100), 200);
  EXPECT_GT(run.ticks.back().saved_tick, 0);
}

TEST(KnownIssue, AFireThatGrowsFastBehindThinLinksMakesNoTickLate) {
  Plan plan = crowded_growth_plan();
  plan.workers = plan.stores = plan.run.expected_workers = 6;
  plan.workers_per_node = 1;
  plan.slowest_step = 20us;
  plan.network = {.node_bytes_per_s = 5e6};
  WatchedRun run(plan);
  run.run_ticks(10);
  double gap_ms = 0;
  while (run.ticks.size() < 130 && gap_ms < 200) gap_ms = run.run_ticks(1);
  EXPECT_LT(gap_ms, 200) << "at tick " << run.ticks.size();
}

TEST(KnownIssue, TheLastTickIsSavedWithinAMinuteBehindAFullLink) {
  Plan plan = steady_plan(4, 200, 50);
  plan.workers_per_node = 4;
  plan.stores = 3;
  plan.run.ticks = 110;
  CappedRun run(plan);
  run.cap(0, 1e6);
  EXPECT_TRUE(run.saves_beyond(108, 60s));
}

TEST(KnownIssue, AReaderOfLargeWindowsLeavesAnUnpacedRunMostOfItsSpeed) {
  Plan plan = steady_plan(3, 60, 50);
  plan.run.period = {};
  plan.network.node_bytes_per_s = 25e6;
  plan.clients = false;
  WatchedRun run(plan);
  run.run_ticks(20);
  const auto time_of_ticks = [&] {
    const Duration began = run.now();
    run.run_ticks(50);
    return in_ms(run.now() - began);
  };
  const double alone_ms = time_of_ticks();
  Post& post = *run.cluster().posts_of(Role::gateway).front();
  u64 request = 0;
  const auto ask = [&](Instant at) {
    post.gateway->ask(at, gateway::RequestId{++request}, gateway::AskCells{{plan.land}});
  };
  post.process.after_advance = [&] {
    if (!post.gateway->take_answers().empty()) post.process.post(ask);
  };
  post.process.post(ask);
  EXPECT_LT(time_of_ticks(), alone_ms * 8 / 7) << request << " requests";
}

TEST(KnownIssue, ALargeShardLeavesASlowedLinkWithoutALateTick) {
  CappedRun run(steady_plan(4, 200));
  run.allow_rollbacks();
  run.cap(3, 500e3);
  const double gap_ms = run.run_ticks(50);
  EXPECT_LT(gap_ms, 200);
}

/// The leader's model takes 200 us for each.
Plan plan_with_inputs(std::size_t planned) {
  Plan plan = steady_plan(3, 4);
  plan.etcd_members = 3;
  plan.slowest_model_call = 1ms;
  const Input input{.tick = 1000, .json = R"({"spot":{"rounds":1,"keys":[[10000000,1000000,1000000,0,0]]}})"};
  Beginning beginning;
  beginning.founding.planned_inputs = plan_inputs(std::vector(planned, input));
  plan.run.beginning = std::make_shared<const Beginning>(std::move(beginning));
  return plan;
}

TEST(KnownIssue, LosingTheLeaderOfARunWithManyInputsDelaysNoTick) {
  WatchedRun run(plan_with_inputs(8000));
  Process* leader = nullptr;
  run.world().on_log_event = [&, others = run.world().on_log_event](Process& process, const LogEvent& note) {
    others(process, note);
    if (note.event == "leading") leader = &process;
  };
  run.run_ticks(30);
  run.plan().severity = Severity::rough;
  leader->pause(5s);
  const double gap_ms = run.run_ticks(30);
  EXPECT_LT(gap_ms, 700) << "the sealed ticks have run out";
}

/// How many ticks after it is sent a live input takes effect.
Tick delay_of_a_live_input(std::size_t planned) {
  Plan plan = plan_with_inputs(planned);
  plan.clients = false;
  WatchedRun run(plan);
  run.run_ticks(30);
  Post& post = *run.cluster().posts_of(Role::gateway).front();
  std::optional<Tick> bound;
  post.process.after_advance = [&] {
    for (const gateway::Answer& answer : post.gateway->take_answers())
      if (const auto* done = std::get_if<gateway::Done>(&answer.result)) bound = done->tick;
  };
  post.process.post([&](Instant at) {
    post.gateway->ask(at, gateway::RequestId{1'000'000},
                      Command::AddInput{"live", R"({"spot":{"rounds":1,"keys":[[0,640,640,9,0]]}})"});
  });
  const Tick sent_at = std::ssize(run.ticks);
  ensure(run.world().timeline.run_until(run.now() + 60s, [&] { return bound.has_value(); }), "it is not taken");
  return bound.value() - sent_at;
}

TEST(KnownIssue, PlannedInputsDoNotDelayALiveOne) {
  EXPECT_LT(delay_of_a_live_input(8000), delay_of_a_live_input(1) + 10) << "the live input is late";
}

}  // namespace
}  // namespace tickgrid::sim
