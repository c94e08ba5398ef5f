// Which spares and stores a simulated cluster uses, if the hosts of some take much of their processor time.
#include <gmock/gmock.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

using testing::ElementsAre;

/// Those that join when two of the eight at work are drained. The first three spares have such hosts.
std::vector<u32> joiners(u32 machines) {
  Plan plan = steady_plan(8, 10);
  plan.workers = plan.run.expected_workers = machines;
  plan.slowest_step = 100us;
  plan.run.use_all_workers = false;
  plan.run.always_used_workers = 8;
  WatchedRun run(plan);
  run.run_ticks(10);
  for (const u32 spare : {8, 9, 10}) run.cluster().worker(WorkerId{spare}).steal_ratio = 1.5;
  run.run_ticks(10);
  for (const u32 leaver : {0, 1}) {
    Post& post = run.cluster().worker(WorkerId{leaver});
    post.retired = true;
    post.process.deliver(Terminate{});
  }
  run.run_ticks(50);
  std::vector<u32> ids;
  for (const Member& worker : *run.checker().state().schedule().newest().roster) {
    if (raw(worker.id) >= 8) ids.push_back(raw(worker.id));
  }
  return ids;
}

TEST(StarvedSpares, ArePassedOverInALargeCluster) { EXPECT_THAT(joiners(32), ElementsAre(11, 12)); }

TEST(StarvedSpares, TakeTheirTurnInASmallOne) { EXPECT_THAT(joiners(16), ElementsAre(8, 9)); }

TEST(StarvedMachines, StoreOnlyTheirOwnPartsOfACheckpoint) {
  Plan plan = steady_plan(32, 4);
  plan.stores = 32;
  plan.slowest_step = 100us;
  WatchedRun run(plan);
  run.run_ticks(1);
  const std::set<u32> starved{3, 4, 20};
  for (const u32 machine : starved) run.cluster().worker(WorkerId{machine}).steal_ratio = 1.5;
  while (run.ticks.back().saved_tick < 0) run.run_ticks(1);
  std::set<u32> holders;
  for (const CheckpointChunk& chunk : run.checker().state().metadata().saved.value().chunks) {
    EXPECT_TRUE(chunk.ref.size == 0 || chunk.ref.stores.size() == kCopies);
    for (const StoreId store : chunk.ref.stores) {
      holders.insert(raw(store));
      EXPECT_TRUE(!starved.contains(raw(store)) || raw(chunk.ref.name.worker) == raw(store)) << raw(store);
    }
  }
  EXPECT_EQ(holders.size(), 32);
}

}  // namespace
}  // namespace tickgrid::sim
