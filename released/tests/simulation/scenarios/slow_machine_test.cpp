// Whole simulated clusters in which one machine becomes slow and stays so. All times are simulated.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr u32 kMachines = 10;
constexpr NodeId kVictim = 5;
constexpr u64 kCellBytes = 8;
constexpr u32 kFewTiles = 40;
/// A capped link is scaled to the worker's state, but an upload's window is not, so that state must be much the larger.
constexpr u32 kManyTiles = 1200;

/// What the leader told the gateway during some stretch of time.
struct Stretch {
  Duration worst_gap{};
  Duration oldest_saved_tick{};
  Duration first_lag{};
  Duration last_lag{};
};

/// A cluster that has been running for some seconds. The simulator's checkers watch it too, so a rollback fails the
/// test, and so does the naming of a healthy machine.
class Running {
 public:
  explicit Running(Plan plan) : simulation_(std::move(plan), seed_asked_for(), detail_asked_for()) {
    simulation_.checker().ticks_may_be_late = true;
    world().on_send = [this, check = world().on_send](Process& process, const Send& send) {
      check(process, send);
      if (const auto* published = std::get_if<Published>(&send.message)) see(*published);
      if (const auto* update = std::get_if<LogUpdate>(&send.message)) status = update->status;
    };
    pass(8s);
  }

  World& world() { return simulation_.world(); }
  Cluster& cluster() { return simulation_.cluster(); }
  Post& post(Role role, NodeId node) { return *simulation_.cluster().posts_of(role).at(node); }

  Stretch pass(Duration time) {
    stretch_ = {.first_lag = stretch_.last_lag};
    world().timeline.run_until(world().timeline.now() + time, [] { return false; });
    stretch_.worst_gap = std::max(stretch_.worst_gap, world().timeline.now() - published_at_.back());
    return stretch_;
  }

  bool passes_until(Duration limit, const std::function<bool()>& condition) {
    return world().timeline.run_until(world().timeline.now() + limit, condition);
  }

  NodeId victim(NodeId node = kVictim) { return *simulation_.checker().slow_nodes.insert(node).first; }

  /// The link then takes eight seconds over the worker's cells, as 200 Mbit/s does over 200 MB.
  void cap(NodeId node = kVictim) {
    world().network.impair(victim(node), {.bytes_per_s = double(kCellBytes * cells.at(WorkerId{node})) / 8});
  }

  bool victim_is_in_a_copyset() {
    return std::ranges::any_of(
        simulation_.checker().state().metadata().saved->chunks,
        [](const CheckpointChunk& chunk) { return std::ranges::count(chunk.ref.stores, StoreId{kVictim}) > 0; });
  }

  /// Null if the victim is not in quarantine.
  std::optional<double> victims_share() const {
    return status.slow_machines.empty() ? std::nullopt : std::optional(status.slow_machines.front().share);
  }

  Status status;
  std::map<WorkerId, u64> cells;

 private:
  void see(const Published& published) {
    const Duration now = world().timeline.now();
    if (!published_at_.empty()) stretch_.worst_gap = std::max(stretch_.worst_gap, now - published_at_.back());
    published_at_.push_back(now);
    const Duration saved_age = now - published_at_.at(std::max<Tick>(published.record.saved_tick, 0));
    stretch_.oldest_saved_tick = std::max(stretch_.oldest_saved_tick, saved_age);
    stretch_.last_lag = published.lateness;
    cells.clear();
    for (const WorkerTick& worker : published.workers) cells[worker.worker] = worker.cells;
  }

  Simulation simulation_;
  Stretch stretch_;
  std::vector<Duration> published_at_;
};

auto is_victim(SlowCause cause) {
  return AllOf(Field(&SlowMachine::machine, "node5"), Field(&SlowMachine::cause, cause));
}

void expect_recovery_within_15_s(Running& run, Duration watched_for) {
  const Stretch problem = run.pass(15s);
  const Stretch after = run.pass(watched_for);
  EXPECT_LT(in_ms(after.worst_gap), 200);
  EXPECT_LT(in_ms(after.last_lag), std::max(in_ms(after.first_lag) / 2, 100.0));
  EXPECT_LT(in_ms(std::max(problem.oldest_saved_tick, after.oldest_saved_tick)), 40'000);
}

TEST(SlowMachine, ACappedLinkIsNamedAndRelieved) {
  Running run(steady_plan(kMachines, kManyTiles));
  run.cap();
  expect_recovery_within_15_s(run, 12s);
  EXPECT_THAT(run.status.slow_machines, ElementsAre(is_victim(SlowCause::link)));
  EXPECT_EQ(run.status.reason.kind, HaltReason::Kind::slow_machine);
  EXPECT_THAT(run.status.reason.text, HasSubstr("machine node5 has a slow link"));
  EXPECT_FALSE(run.victim_is_in_a_copyset());
}

TEST(SlowMachine, GapsStayShortLongAfterALinkIsCappedWithFewTiles) {
  Running run(steady_plan(kMachines, kFewTiles));
  run.cap();
  expect_recovery_within_15_s(run, 35s);
}

TEST(SlowMachine, GapsStayShortLongAfterALinkIsCappedWithManyTiles) {
  Running run(steady_plan(kMachines, kManyTiles));
  run.cap();
  expect_recovery_within_15_s(run, 35s);
}

TEST(SlowMachine, HalfAProcessorAndSomeLossAreNamedAndRelieved) {
  Plan plan = steady_plan(kMachines, kFewTiles);
  plan.slowest_step *= 2;
  Running run(plan);
  run.post(Role::worker, run.victim()).process.stolen_share = 0.5;
  run.world().network.impair(kVictim, {.loss = 0.01});
  expect_recovery_within_15_s(run, 35s);
  EXPECT_THAT(run.status.slow_machines, ElementsAre(Field(&SlowMachine::machine, "node5")));
}

TEST(SlowMachine, AProcessorThatMakesATickLateNowAndThenIsEvicted) {
  Plan plan = steady_plan(kMachines, kFewTiles);
  plan.slowest_step *= 3;
  Running run(plan);
  run.post(Role::worker, run.victim()).process.stolen_share = 0.5;
  EXPECT_TRUE(run.passes_until(5s, [&] { return run.victims_share().value_or(1) < 1; }));
}

/// The shares are those of five workers on two cores, of which one is stopped for three quarters of the time.
TEST(KnownIssue, AStarvedWorkerIsNamedThoughAllAreShortOfProcessorTime) {
  Running run(steady_plan(kMachines, kFewTiles));
  for (NodeId node = 0; node < kMachines; ++node) run.post(Role::worker, node).process.stolen_share = 0.6;
  run.post(Role::worker, run.victim()).process.stolen_share = 0.75;
  EXPECT_TRUE(run.passes_until(12s, [&] { return run.victims_share().has_value(); }));
}

TEST(SlowMachine, ASlowDiskLeavesTheCopysetsAndItsWorkerKeepsItsShare) {
  Running run(steady_plan(kMachines, kFewTiles));
  ASSERT_TRUE(run.passes_until(10s, [&] { return run.status.tick > 120; }) && run.victim_is_in_a_copyset());
  run.post(Role::store, run.victim()).drive->added_delay = 2s;
  run.pass(20s);
  EXPECT_THAT(run.status.slow_machines, ElementsAre(is_victim(SlowCause::disk)));
  EXPECT_EQ(run.victims_share(), 1);
  EXPECT_FALSE(run.victim_is_in_a_copyset());
}

TEST(SlowMachine, AMomentsLossOfItsProcessorDoesNotEvictAMachineWithASlowDisk) {
  Plan plan = steady_plan(kMachines, kFewTiles);
  plan.slowest_step *= 3;
  Running run(plan);
  run.post(Role::store, run.victim()).drive->added_delay = 2s;
  ASSERT_TRUE(run.passes_until(30s, [&] { return run.victims_share().has_value(); }));
  run.post(Role::worker, kVictim).process.stolen_share = 0.7;
  run.pass(600ms);
  run.post(Role::worker, kVictim).process.stolen_share = 0;
  run.pass(10s);
  EXPECT_EQ(run.victims_share(), 1);
}

TEST(SlowMachine, OneThatNoShareSuitsIsEvictedAndReturnsWhenItIsWell) {
  Running run(steady_plan(kMachines, kFewTiles));
  const u64 full_cells = run.cells.at(WorkerId{kVictim});
  run.world().network.impair(run.victim(), {.loss = 0.2});
  ASSERT_TRUE(run.passes_until(40s, [&] { return !run.cells.contains(WorkerId{kVictim}); }));
  EXPECT_EQ(run.victims_share(), 0);
  run.pass(1s);
  EXPECT_LT(in_ms(run.pass(10s).worst_gap), 200);

  run.world().network.repair(kVictim);
  ASSERT_TRUE(run.passes_until(20s, [&] { return run.cells.contains(WorkerId{kVictim}); }));
  run.pass(5s);
  EXPECT_THAT(run.cells.at(WorkerId{kVictim}), AllOf(testing::Gt(0), testing::Lt(full_cells / 4)));
  ASSERT_TRUE(run.passes_until(40s, [&] { return run.status.slow_machines.empty(); }));
  run.pass(5s);
  EXPECT_GT(run.cells.at(WorkerId{kVictim}), full_cells / 3);
}

TEST(SlowMachine, UnequalMachinesWithStallsAndForcedMovesAreLeftAlone) {
  Plan plan = steady_plan(kMachines, kFewTiles);
  plan.run.repartition_every = 10s;
  Running run(plan);
  Random& random = run.world().random;
  for (NodeId node = 0; node < kMachines; ++node)
    run.post(Role::worker, node).process.slowest_step =
        node % 3 == 0 ? plan.slowest_step * 3 / 2 : plan.slowest_step * 3 / 4;
  // Every third stall is on the same machine.
  for (u32 stall = 0; stall < 30; ++stall) {
    Process& worker = run.post(Role::worker, stall % 3 == 0 ? kVictim : NodeId(random.below(kMachines))).process;
    run.world().network.stall_links(worker.endpoint(), 2, random.between(300ms, 1s));
    run.pass(2s);
    ASSERT_THAT(run.status.slow_machines, IsEmpty());
  }
}

TEST(SlowMachine, NoMachineIsBlamedWhenAllLinksAreSlow) {
  Running run(steady_plan(kMachines, kFewTiles));
  for (NodeId node = 0; node < kMachines; ++node) run.cap(node);
  EXPECT_FALSE(run.passes_until(30s, [&] { return !run.status.slow_machines.empty(); }));
}

TEST(SlowMachine, AClusterThatIsTooSmallSaysHowManyCoresItNeeds) {
  Plan plan = steady_plan(4, kFewTiles);
  plan.slowest_step *= 6;
  Running run(plan);
  run.pass(5s);
  EXPECT_EQ(run.status.reason.kind, HaltReason::Kind::cluster_too_small);
  EXPECT_THAT(run.status.slow_machines, IsEmpty());
  const u32 cores = run.status.cores_needed;
  ASSERT_GT(cores, 4);

  for (u32 worker = 4; worker < cores; ++worker) run.cluster().add_worker(true);
  run.pass(15s);
  EXPECT_EQ(run.status.cores_needed, 0);
  const Stretch after = run.pass(2s);
  EXPECT_LT(in_ms(after.last_lag), std::max(in_ms(after.first_lag), 100.0));
}

}  // namespace
}  // namespace tickgrid::sim
