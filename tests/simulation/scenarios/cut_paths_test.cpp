// Whole simulated clusters in which paths between workers stay cut.
#include <gtest/gtest.h>

#include "protocol/timing/links.hpp"
#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr u32 kMachines = 12;

/// The cuts of `test_fault_cut_paths.py`, counted from the machine `first`.
void cut_paths(WatchedRun& run, NodeId first) {
  const auto cut = [&](std::initializer_list<NodeId> side, std::initializer_list<NodeId> other_side) {
    for (const NodeId one : side) {
      for (const NodeId other : other_side) {
        run.world().network.cut((first + one) % kMachines, (first + other) % kMachines);
        run.world().network.cut((first + other) % kMachines, (first + one) % kMachines);
      }
    }
  };
  cut({0}, {1, 8, 9, 10, 11});
  cut({2, 3}, {8, 9});
}

/// Moves take the cut paths in and out of use. A run that crawls gets behind with its saving, and evicts both ends.
TEST(CutPaths, AreRelayedRoundPromptlyThoughFramesAreForwardedAndTilesMove) {
  constexpr int kTicks = 100;
  for (const NodeId first : {0, 3}) {
    SCOPED_TRACE(first);
    Plan plan = steady_plan(kMachines, 20);
    plan.run.repartition_every = 1s;
    plan.forwarding = {.most_direct_neighbours = 1, .group_size = 2};
    WatchedRun run(plan);
    run.run_ticks(20);
    run.plan().severity = Severity::gentle;
    cut_paths(run, first);
    const Duration began = run.now();
    int long_gaps = 0;
    for (int tick = 0; tick < kTicks; ++tick) long_gaps += run.run_ticks(1) > in_ms(kPathCutAfter) ? 1 : 0;
    EXPECT_LT(in_ms(run.now() - began) / kTicks, 280);
    EXPECT_LE(long_gaps, 2);
  }
}

TEST(CutPaths, BetweenAllWorkersAreGivenTimeToHeal) {
  CappedRun run(steady_plan(6, 10));
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker") && send.to.starts_with("worker");
  };
  run.world().timeline.run_until(run.now() + 20s, [] { return false; });
  EXPECT_EQ(run.events["generation_over"], 0);
  EXPECT_EQ(run.evicted, std::set<std::string>{});
}

TEST(CutPaths, AroundTwoWorkersKeepBothOutThoughTheyReachEachOther) {
  CappedRun run(steady_plan(6, 10));
  run.allow_rollbacks();
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    const auto is_apart = [](const Address& one) { return one.starts_with("worker4") || one.starts_with("worker5"); };
    return from.address.starts_with("worker") && send.to.starts_with("worker") &&
           is_apart(from.address) != is_apart(send.to);
  };
  run.run_ticks(100);
  EXPECT_LT(run.run_ticks(900), 1000);
}

TEST(CutPaths, ToAllOtherWorkersCostOneShortHaltAndTheWorkerReturnsOnceTheyHeal) {
  for (const bool is_outward : {true, false}) {
    SCOPED_TRACE(is_outward);
    CappedRun run(steady_plan(6, 10));
    run.allow_rollbacks();
    run.world().network.should_drop = [is_outward](const Endpoint& from, const Send& send) {
      return from.address.starts_with("worker") && send.to.starts_with("worker") &&
             (is_outward ? from.address : send.to).starts_with("worker4");
    };
    EXPECT_LT(run.run_ticks(100), 8000);
    EXPECT_LT(run.run_ticks(900), 1000);
    EXPECT_EQ(run.evicted, std::set<std::string>{"node4"});
    run.world().network.should_drop = [](const Endpoint&, const Send&) { return false; };
    EXPECT_EQ(run.events["quarantine_eased"], 0);
    run.run_ticks(50);
    EXPECT_EQ(run.events["quarantine_eased"], 1);
  }
}

TEST(CutPaths, BetweenTheOnlyTwoWorkersThatStayLetADrainEndWithoutARollback) {
  Plan plan = steady_plan(3, 10);
  plan.run.recovery = RecoveryMode::rebuild;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    const auto stays = [](const Address& one) { return one.starts_with("worker0") || one.starts_with("worker1"); };
    return stays(from.address) && stays(send.to);
  };
  Post& leaver = *run.cluster().posts_of(Role::worker).back();
  leaver.process.on_end = [&leaver, supervise = leaver.process.on_end](bool drained) {
    leaver.retired |= drained;
    supervise(drained);
  };
  leaver.process.deliver(Terminate{});
  ASSERT_TRUE(run.world().timeline.run_until(run.now() + 60s, [&] { return leaver.retired; }));
  run.run_ticks(20);
  EXPECT_LT(run.run_ticks(600), 1000);
  EXPECT_EQ(run.evicted.size(), 1U);
  EXPECT_EQ(run.events["generation_over"], 0);
}

TEST(KnownIssue, APathThatCarriesProbesButNoFramesCostsOneShortHalt) {
  CappedRun run(steady_plan(6, 10));
  run.allow_rollbacks();
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker4") && send.to.starts_with("worker") &&
           !std::holds_alternative<PathProbe>(send.message);
  };
  const double gap_ms = run.run_ticks(20);
  EXPECT_LT(gap_ms, 8000);
}

/// Two of the other five machines still hear it. Without the router, this passes.
TEST(KnownIssue, PathsThatAreCutOneWayUnderTheRouterCostOneShortHalt) {
  Plan plan = steady_plan(6, 10);
  plan.forwarding.seats = {.most_fully_linked = 0, .group_size = 2};
  CappedRun run(plan);
  run.allow_rollbacks();
  for (const NodeId other : {0, 2, 5}) run.world().network.cut(4, other);
  const double gap_ms = run.run_ticks(20);
  EXPECT_LT(gap_ms, 8000);
}

TEST(KnownIssue, AWorkerThatIsCutOffForFifteenSecondsCostsNoRollback) {
  CappedRun run(steady_plan(6, 10));
  run.allow_rollbacks();
  for (const NodeId other : {0, 1, 2, 3, 5}) run.world().network.stall_path(4, other, 15s);
  run.run_ticks(20);
  EXPECT_EQ(run.events["generation_over"], 0) << "it has rolled back";
}

}  // namespace
}  // namespace tickgrid::sim
