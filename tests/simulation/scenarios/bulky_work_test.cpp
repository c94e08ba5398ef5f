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

TEST(ThinLinks, AFireThatGrowsFastBehindThinLinksMakesNoTickLate) {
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

/// A store loses its files behind a link of 1 MB/s, which could carry them in 47 s.
/// The sweeps' `progress` excuses any repair that gets on while a link is impaired.
bool is_repaired_within_a_minute(double loss) {
  Plan plan = steady_plan(4, 320, 50);
  plan.stores = 3;
  plan.run.ticks = 110;
  CappedRun run(plan);
  run.allow_rollbacks();
  const auto has_all_copies = [&] { return run.checker().copies().missing_copy().empty(); };
  const auto repairs_within = [&](Duration limit) {
    for (const Duration end = run.now() + limit; !has_all_copies() && run.now() < end;)
      run.world().timeline.run_until(run.now() + 500ms, [] { return false; });
    return has_all_copies();
  };
  ensure(run.saves_beyond(108) && repairs_within(60s), "the run does not end");
  Post& store = *run.cluster().posts_of(Role::store).back();
  store.process.kill(false);
  store.drive->overwrite({});
  ensure(!has_all_copies(), "the store has lost nothing");
  run.checker().slow_nodes.insert(store.process.node());
  run.world().network.impair(store.process.node(), {.bytes_per_s = 1e6, .loss = loss});
  return repairs_within(60s);
}

TEST(SlowLink, CarriesAStoresCopiesWithinAMinute) { EXPECT_TRUE(is_repaired_within_a_minute(0)); }

TEST(KnownIssue, ALossyLinkCarriesAStoresCopiesWithinAMinute) { EXPECT_TRUE(is_repaired_within_a_minute(0.1)); }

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

TEST(ManyInputs, LosingTheLeaderDelaysNoTick) {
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

/// The same model, but it does not say that its inputs commute.
class WithoutExtras final : public Kernel {
 public:
  explicit WithoutExtras(const Kernel& model) : model_(model.clone()) {}

  const Schema& schema() const override { return model_->schema(); }
  Description describe() const override { return model_->describe(); }
  std::unique_ptr<Kernel> clone() const override { return std::make_unique<WithoutExtras>(*model_); }
  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) override {
    return model_->add_input(input, tick);
  }
  bool ignites(Square square, Tick tick) override { return model_->ignites(square, tick); }
  bool habitable(Square square, Tick tick) override { return model_->habitable(square, tick); }
  std::vector<PageNumber> pages(Square square) const override { return model_->pages(square); }
  void step(TileStep& step) override { model_->step(step); }

 private:
  std::unique_ptr<Kernel> model_;
};

/// How many ticks after it is sent a live input takes effect.
Tick delay_of_a_live_input(std::size_t planned, bool inputs_commute = true) {
  Plan plan = plan_with_inputs(planned);
  if (!inputs_commute) plan.scenario.kernel = std::make_shared<WithoutExtras>(*plan.scenario.kernel);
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

TEST(ManyInputs, PlannedOnesDoNotDelayALiveOne) {
  EXPECT_LT(delay_of_a_live_input(8000), delay_of_a_live_input(1) + 10) << "the live input is late";
}

TEST(KnownIssue, PlannedInputsThatDoNotCommuteDoNotDelayALiveOne) {
  EXPECT_LT(delay_of_a_live_input(8000, false), delay_of_a_live_input(1, false) + 10) << "the live input is late";
}

}  // namespace
}  // namespace tickgrid::sim
