// Whole simulated clusters in which checkpoints fail, and the leader must tell whose fault that is.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

TEST(Blame, AWorkerIsEvictedIfOneStoreIsFullAndItCannotReachAnother) {
  Plan plan = steady_plan(4, 10);
  plan.stores = 3;
  WatchedRun run(plan);
  run.run_ticks(80);
  run.cluster().posts_of(Role::store).at(0)->drive->health = Drive::Health::full;
  run.world().network.should_drop = [](const Endpoint& from, const Send& send) {
    return from.address.starts_with("worker3") && send.to.starts_with("store1");
  };
  run.run_ticks(30);
  const Tick saved = run.ticks.back().saved_tick;
  run.run_ticks(300);
  EXPECT_GT(run.ticks.back().saved_tick, saved);
}

TEST(Blame, AFewWorkersWhoseStoresTakeNothingAreSentToOthers) {
  WatchedRun run(steady_plan(9, 10));
  run.run_ticks(80);
  run.world().on_log_event = [](Process&, const LogEvent& note) { EXPECT_NE(note.event, "worker_evicted"); };
  run.world().network.should_drop = [](const Endpoint&, const Send& send) {
    return std::holds_alternative<ChunkPart>(send.message) &&
           (send.to.starts_with("store1") || send.to.starts_with("store2"));
  };
  run.run_ticks(200);
  EXPECT_GT(run.ticks.back().saved_tick, 80);
}

TEST(Blame, NobodyIsEvictedForChunksThatTheirStoresCannotRead) {
  WatchedRun run(steady_plan(12, 10));
  run.run_ticks(80);
  run.plan().severity = Severity::rough;
  run.world().on_log_event = [](Process&, const LogEvent& note) {
    EXPECT_FALSE(note.event.ends_with("_evicted")) << note.text;
  };
  for (const StoreId holder : run.checker().state().metadata().saved->chunks.front().ref.stores)
    run.cluster().posts_of(Role::store).at(raw(holder))->drive->unreadable = true;
  run.cluster().posts_of(Role::worker).back()->process.kill();
  run.world().timeline.run_until(run.now() + 60s, [] { return false; });
}

/// Five workers, each with a store beside it.
class MostWorkersCannotSave : public testing::Test {
 protected:
  void SetUp() override {
    run.run_ticks(80);
    run.plan().severity = Severity::rough;
    run.world().on_log_event = [this, others = run.world().on_log_event](Process& process, const LogEvent& note) {
      others(process, note);
      failures += note.event == "checkpoint_abandoned";
      evictions += note.event == "worker_evicted";
    };
  }

  void lose_uploads(std::function<bool(NodeId from, const Address& to)> is_lost) {
    run.world().network.should_drop = [is_lost = std::move(is_lost)](const Endpoint& from, const Send& send) {
      return std::holds_alternative<ChunkPart>(send.message) && is_lost(from.node, send.to);
    };
  }
  void run_until_failures(int count) {
    ASSERT_TRUE(run.world().timeline.run_until(run.now() + 60s, [&] { return failures >= count; }));
  }
  bool saves_soon() {
    const Tick mark = std::ssize(run.ticks);
    return run.world().timeline.run_until(run.now() + 30s, [&] { return run.ticks.back().saved_tick > mark; });
  }

  WatchedRun run{steady_plan(5, 10)};
  int failures = 0;
  int evictions = 0;
};

TEST_F(MostWorkersCannotSave, TheyAreEvictedOnceTheirStoresHaveTwiceTakenAnothersPart) {
  lose_uploads([](NodeId from, const Address&) { return from != 2; });
  run_until_failures(1);
  EXPECT_EQ(evictions, 0);
  EXPECT_TRUE(saves_soon());
  EXPECT_EQ(evictions, 4);
}

TEST_F(MostWorkersCannotSave, NobodyIsEvictedIfTheStoresTakeNothing) {
  lose_uploads([](NodeId, const Address&) { return true; });
  run_until_failures(4);
  EXPECT_EQ(evictions, 0);
}

TEST_F(MostWorkersCannotSave, IfTwoStoresTakeNothingTheOthersAreUsedAndNobodyIsEvicted) {
  lose_uploads([](NodeId, const Address& to) { return to.starts_with("store1") || to.starts_with("store2"); });
  EXPECT_TRUE(saves_soon());
  EXPECT_EQ(evictions, 0);
}

TEST_F(MostWorkersCannotSave, NobodyIsEvictedIfTheStoresTakeOnePartBetweenTwoFaults) {
  lose_uploads([&](NodeId from, const Address&) { return failures != 1 || from != 2; });
  run_until_failures(3);
  EXPECT_EQ(evictions, 0);
}

}  // namespace
}  // namespace tickgrid::sim
