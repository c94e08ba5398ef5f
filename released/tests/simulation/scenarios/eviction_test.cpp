// Whole simulated clusters of noisy machines, of which one is taken out only if the run is better off without it.
#include <gmock/gmock.h>

#include "partition/speed_estimator.hpp"
#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class NoisyRun : public WatchedRun {
 public:
  explicit NoisyRun(Plan plan) : WatchedRun(std::move(plan)) {
    for (NodeId node = 0; node < this->plan().workers; ++node) checker().slow_nodes.insert(node);
    watch_sends([this](const Process&, const Send& send) {
      if (const auto* tick = std::get_if<Published>(&send.message)) {
        last = tick->all_reports();
        for (const WorkerTick& one : last) link_bytes_[one.worker].push_back(double(one.link.bytes));
      }
      const auto* update = std::get_if<LogUpdate>(&send.message);
      if (update == nullptr) return;
      for (const SlowMachine& slow : update->status.slow_machines)
        (slow.share < 1 ? relieved : named).insert(slow.machine);
    });
    run_ticks(30);
  }

  /// The machine's link then takes this long over the messages of a usual tick.
  void cap(NodeId node, Duration time) {
    const double bytes = partition::median_of(link_bytes_.at(WorkerId{node}));
    world().network.impair(node, {.bytes_per_s = 1000 * bytes / in_ms(time)});
  }
  Process& worker(NodeId node) { return cluster().worker(WorkerId{node}).process; }
  bool is_in_roster(NodeId node) {
    return find_member(*checker().state().schedule().newest().roster, WorkerId{node}) != nullptr;
  }

  std::vector<WorkerTick> last;
  /// The machines that have been in quarantine with their whole share, and with less.
  std::set<std::string> named;
  std::set<std::string> relieved;

 private:
  std::map<WorkerId, std::vector<double>> link_bytes_;
};

/// A machine steps for half of the period.
Plan loaded(Plan plan) {
  plan.slowest_step *= 2;
  return plan;
}

TEST(Eviction, SparesTheWorstOfManyBusyLinks) {
  Plan plan = loaded(steady_plan(30, 20));
  plan.run.checkpoint_every = 1000s;
  NoisyRun run(plan);
  for (NodeId place = 0; place < 30; ++place) run.cap(place * 7 % 30, 720ms / (place + 6));
  EXPECT_LT(run.run_ticks(200), 1000);
  EXPECT_THAT(run.relieved, IsEmpty());
}

/// Twelve hosts of forty take processor time at any moment, each for seven seconds.
TEST(Eviction, SparesMostProcessorsThatTakeTurnsAtMakingTicksLate) {
  NoisyRun run(loaded(steady_plan(40, 8, 200)));
  for (NodeId spell = 0; spell < 60; ++spell) {
    run.worker(spell * 7 % 40).stolen_share = spell % 3 == 0 ? 0.4 : 0.2;
    run.worker((spell + 28) * 7 % 40).stolen_share = 0;
    run.run_ticks(6);
  }
  EXPECT_GE(run.named.size(), 10);
  EXPECT_LE(run.relieved.size(), 6);
}

TEST(Eviction, SparesAMachineWhosePartnerCoversForIt) {
  Plan plan = steady_plan(20, 8, 200);
  plan.run.replicas = 2;
  NoisyRun run(plan);
  run.worker(5).stolen_share = 0.5;
  EXPECT_LT(run.run_ticks(200), 200);
  EXPECT_THAT(run.named, ElementsAre("node5"));
  EXPECT_THAT(run.relieved, IsEmpty());
}

TEST(Eviction, TakesSeveralSlowLinksThoughTheyHideEachOther) {
  NoisyRun run(steady_plan(30, 20));
  for (const NodeId node : {3, 13, 28}) run.cap(node, 300ms);
  run.world().timeline.run_until(run.now() + 8s, [&] { return run.relieved.size() >= 3; });
  EXPECT_THAT(run.relieved, ElementsAre("node13", "node28", "node3"));
}

TEST(Eviction, AMachineThatIsOnlyNamedForItsLinkShedsLoadLikeAnyOther) {
  Plan plan = steady_plan(10, 100);
  plan.run.checkpoint_every = 1000s;
  plan.slowest_step /= 2;
  NoisyRun run(plan);
  run.cap(5, 45ms);
  run.run_ticks(60);
  ASSERT_THAT(run.named, ElementsAre("node5"));
  run.world().network.repair(5);
  run.worker(5).slowest_step *= 12;
  run.run_ticks(25);
  EXPECT_THAT(run.relieved, IsEmpty());
  EXPECT_LT(in_ms(std::ranges::max(run.last, {}, &WorkerTick::busy).busy), 50);
}

TEST(Eviction, ALinkThatMakesEachTickTakeASecondIsEvictedWithinFive) {
  for (const std::size_t ticks_before : {30, 32, 35}) {
    NoisyRun run(steady_plan(12, 40));
    run.run_ticks(ticks_before);
    run.cap(5, 1s);
    run.world().timeline.run_until(run.now() + 5s, [] { return false; });
    EXPECT_THAT(run.relieved, ElementsAre("node5")) << ticks_before;
  }
}

TEST(Eviction, ItsShardIsRebuiltElsewhereWithinThatTime) {
  Plan plan = steady_plan(12, 40);
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.use_all_workers = false;
  plan.run.always_used_workers = plan.workers;
  for (const std::size_t ticks_before : {30, 32, 35}) {
    NoisyRun run(plan);
    run.run_ticks(ticks_before);
    run.cap(5, 1s);
    EXPECT_TRUE(run.world().timeline.run_until(run.now() + 5s, [&] { return !run.is_in_roster(5); })) << ticks_before;
  }
}

/// Its messages take half of the period, and its part of each checkpoint more than the rest.
TEST(Eviction, ALinkThatIsTooSlowOnlyForItsCheckpointsDoesNotKeepTheRunBehind) {
  NoisyRun run(loaded(steady_plan(12, 30)));
  run.cap(5, 50ms);
  run.run_ticks(400);
  EXPECT_LT(in_ms(run.ticks.back().lag), 2000);
}

TEST(KnownIssue, ManyLinksThatAreEachALittleTooSlowDoNotKeepTheRunBehind) {
  NoisyRun run(loaded(steady_plan(30, 20)));
  for (NodeId step = 0; step < 6; ++step) run.cap(3 + 5 * step, 40ms + 10ms * step);
  run.run_ticks(250);
  EXPECT_LT(in_ms(run.ticks.back().lag), 10'000);
}

TEST(Eviction, TwoUnequallyHopelessLinksStopTheSavingForUnderAMinute) {
  NoisyRun run(steady_plan(10, 40));
  run.run_ticks(50);
  run.plan().severity = Severity::rough;
  run.cap(4, 12s);
  run.cap(8, 4s);
  EXPECT_TRUE(run.world().timeline.run_until(run.now() + 60s, [&] { return run.checker().state().saved_tick() > 90; }));
}

}  // namespace
}  // namespace tickgrid::sim
