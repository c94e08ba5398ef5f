// Clusters that are large enough to start without some of their machines, and to pass pages on. All times are
// simulated.
#include <gmock/gmock.h>

#include "protocol/timing/heartbeats.hpp"
#include "protocol/timing/recovery.hpp"
#include "protocol/witness_quorum.hpp"
#include "scenarios/watched_run.hpp"
#include "test_model.hpp"

namespace tickgrid::sim {
namespace {

/// TICKGRID_THOROUGH asks for a thousand, which takes minutes.
const u32 kMachines = std::getenv("TICKGRID_THOROUGH") != nullptr ? 1000 : 40;

bool is_twentieth(u32 machine) { return machine % 20 == 7; }

class ManyWitnesses : public WatchedRun {
 public:
  explicit ManyWitnesses(u32 workers = kMachines) : WatchedRun(plan_for(workers)) { plan().severity = Severity::rough; }

  const RunMetadata& log() { return checker().state().metadata(); }

  bool saves_within(Duration time) {
    const Tick published = std::max<Tick>(checker().highest_published(), 0);
    return world().timeline.run_until(now() + time, [&] { return log().witnessed.saved_tick > published; });
  }

  void cut_power(const std::function<bool(const Post&)>& is_hit, const std::function<bool(u32)>& stays_down) {
    checker().worker_lost = true;
    for (Post& post : cluster().posts()) {
      if (!is_hit(post)) continue;
      post.retired = (post.role == Role::worker || post.role == Role::store) && stays_down(post.id);
      post.process.kill(false);
      if (!post.drive) continue;
      post.drive->lose_power();
      post.remembered = {};
      checker().doubt_disk(StoreId{post.id});
    }
  }

  void restart_without(const std::function<bool(u32)>& stays_down) {
    cut_power([](const Post&) { return true; }, stays_down);
  }

  void lose_stores(const std::function<bool(u32)>& is_lost) {
    cut_power([&](const Post& post) { return post.role == Role::store && is_lost(post.id); }, is_lost);
  }

 private:
  static Plan plan_for(u32 workers) {
    Plan plan = steady_plan(workers, 1, 100);
    plan.slowest_step = 100us;
    plan.stores = kMachines;
    plan.run.checkpoint_every = 1s;
    plan.run.most_chunks_in_entry = kMachines / 4;
    return plan;
  }
};

TEST(ColdStart, ARunBeginsWithoutATwentiethOfItsMachines) {
  ManyWitnesses run;
  run.restart_without(is_twentieth);
  EXPECT_TRUE(run.saves_within(kColdStartTimeout + 5s));
}

TEST(ColdStart, ARunResumesAfterAPowerCutWithoutATwentiethOfItsMachines) {
  ManyWitnesses run;
  ASSERT_TRUE(run.saves_within(10s));
  // Two of them share a chunk, which is left with one copy.
  const auto has_bytes = [](const CheckpointChunk& chunk) { return chunk.ref.size > 0; };
  const std::vector<StoreId> holders = std::ranges::find_if(run.log().saved->chunks, has_bytes)->ref.stores;
  std::set<u32> missing{raw(holders.at(0)), raw(holders.at(1))};
  for (u32 machine = raw(holders[0]); missing.size() < kMachines / 20;) missing.insert(++machine % kMachines);
  run.restart_without([&](u32 machine) { return missing.contains(machine); });
  EXPECT_TRUE(run.saves_within(kColdStartTimeout + 8s));
  EXPECT_THAT(run.log().given_up, testing::IsEmpty());
}

TEST(ColdStart, ARunWaitsIfThoseThatAreMissingMayBeAllThatKnowBetter) {
  ManyWitnesses run(4);
  ASSERT_TRUE(run.saves_within(10s));
  run.restart_without([](u32 machine) { return machine % 8 == 7; });
  EXPECT_FALSE(run.saves_within(2 * kGiveUpOnStoreAfter));
  EXPECT_EQ(run.cluster().posts_of(Role::gateway).front()->gateway->overview().status.reason.kind,
            HaltReason::Kind::log_unconfirmed);
}

TEST(ColdStart, ManyWorkersGetMostOfTheirPagesFromEachOther) {
  Plan plan = wide_plan(140, 10, 1);
  const std::array models{test_model()};
  plan.scenario = grid::read_scenario(
      "test_model",
      "model = 'test_model'\nseed = 1\nticks = 140\n[test_model]\nx = 4000\ny = 4000\nside = 800\nreach = 10\n", models,
      {}, [](const Import&, const std::string&) { return import_soil(); });
  WatchedRun run(plan);
  std::map<bool, int> from_worker;
  run.watch_sends([&](const Process& sender, const Send& send) {
    if (std::holds_alternative<PageReply>(send.message)) ++from_worker[sender.name().starts_with("worker")];
  });
  run.run_ticks(5);
  EXPECT_GT(from_worker[true], 2 * from_worker[false]);
}

TEST(WideQuorum, NoTickWaitsForAThirdOfTheStores) {
  ManyWitnesses run(4);
  ASSERT_TRUE(run.saves_within(10s));
  run.lose_stores([](u32 store) { return store >= 2 * kMachines / 3; });
  EXPECT_LT(run.run_ticks(300), 200);
}

TEST(WideQuorum, AsManyAsAReaderCountsOnCarryOnEvenIfTheRestHadAllTheCopies) {
  ManyWitnesses run(4);
  ASSERT_TRUE(run.saves_within(10s));
  std::set<u32> lost;
  for (const CheckpointChunk& chunk : run.log().saved->chunks) {
    for (const StoreId store : chunk.ref.stores) lost.insert(raw(store));
  }
  for (u32 store = 0; lost.size() < kMachines - assured_quorum(kMachines); ++store) lost.insert(store);
  run.lose_stores([&](u32 store) { return lost.contains(store); });
  run.world().timeline.run_until(run.now() + kGiveUpOnStoreAfter, [] { return false; });
  EXPECT_TRUE(run.saves_within(5s));
  EXPECT_EQ(run.checker().state().schedule().generation(), Generation{1});
}

TEST(WideQuorum, FewerWaitForTheRest) {
  ManyWitnesses run(4);
  ASSERT_TRUE(run.saves_within(10s));
  run.lose_stores([](u32 store) { return store + 1 >= assured_quorum(kMachines); });
  run.world().timeline.run_until(run.now() + kGiveUpOnStoreAfter + 5s, [] { return false; });
  EXPECT_EQ(run.log().stores.size(), kMachines);
  EXPECT_THAT(run.cluster().posts_of(Role::gateway).front()->gateway->overview().status.reason.text,
              testing::HasSubstr("`tickgrid forget`"));
}

}  // namespace
}  // namespace tickgrid::sim
