// Stores that together have just the room that the manual asks for.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

struct Machines {
  u32 workers = 1;
  u32 stores = 3;
  u32 replicas = 1;
};

std::ostream& operator<<(std::ostream& out, const Machines& machines) {
  return out << fmt::format("{}_workers_{}_stores_{}_replicas", machines.workers, machines.stores, machines.replicas);
}

Plan plan_with(Machines machines) {
  Plan plan = steady_plan(machines.workers, 120 / machines.workers, 20);
  plan.stores = machines.stores;
  plan.run.replicas = machines.replicas;
  plan.run.checkpoint_every = 1s;
  return plan;
}

bool saves_beyond(WatchedRun& run, Tick tick) {
  return run.world().timeline.run_until(run.now() + 60s,
                                        [&] { return run.checker().state().metadata().witnessed.saved_tick > tick; });
}

class AdvisedDisks : public testing::TestWithParam<Machines> {};

TEST_P(AdvisedDisks, NeverFillUp) {
  WatchedRun roomy(plan_with(GetParam()));
  ASSERT_TRUE(saves_beyond(roomy, 0));
  EXPECT_TRUE(roomy.checker().state().schedule().checkpoint().value().portions.empty());
  const u64 state_bytes = roomy.checker().state().metadata().saved.value().bytes();

  WatchedRun run(plan_with(GetParam()));
  for (Post* store : run.cluster().posts_of(Role::store)) store->drive->capacity = 9 * state_bytes / GetParam().stores;
  bool was_full = false;
  run.watch_sends([&](const Process&, const Send& send) {
    const auto* ack = std::get_if<ChunkAck>(&send.message);
    was_full |= ack != nullptr && ack->state == ChunkAck::State::failed;
  });
  EXPECT_TRUE(saves_beyond(run, 80));
  EXPECT_FALSE(was_full);

  run.plan().severity = Severity::rough;
  const Tick sealed = run.checker().state().schedule().horizon();
  for (Post* worker : run.cluster().posts_of(Role::worker)) worker->process.kill();
  EXPECT_TRUE(saves_beyond(run, sealed));
  EXPECT_GT(run.checker().state().schedule().generation_first_tick(), 80);
}

INSTANTIATE_TEST_SUITE_P(, AdvisedDisks,
                         testing::Values(Machines{1, 5}, Machines{1, 6}, Machines{1, 12}, Machines{2, 5},
                                         Machines{3, 9}, Machines{2, 9, 2}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tickgrid::sim
