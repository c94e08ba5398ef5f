// Whole simulated clusters that are sent bad inputs without end, while part of their storage is down.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// Sends as many bad inputs as a gateway will hold, each time that it has given up on the last ones.
void flood(WatchedRun& run, int rounds) {
  Post& post = *run.cluster().posts_of(Role::gateway).at(0);
  post.process.after_advance = [&post] {
    post.gateway->take_answers();
    post.gateway->take_published();
  };
  // A refusal quotes the key that the model does not know.
  const Command::AddInput input{.json = R"({"spot":{"rounds":1,"keys":[[0,900,900,9,0]]},")" + std::string(600, 'x') +
                                        R"(":1})"};
  for (u64 request = 0; rounds > 0; --rounds) {
    for (int n = 0; n < 256; ++n)
      post.process.post(
          [&post, input, id = ++request](Instant now) { post.gateway->ask(now, gateway::RequestId{id}, input); });
    run.world().timeline.run_until(run.now() + 9s, [] { return false; });
  }
}

TEST(Refusals, DoNotFillEtcdWhileTheLogCannotBeArchived) {
  Plan plan = steady_plan(1, 10);
  plan.stores = 3;
  WatchedRun run(plan);
  run.run_ticks(10);
  for (Post* store : run.cluster().posts_of(Role::store)) store->drive->health = Drive::Health::full;
  const std::vector<RefusedInput>& refused = run.checker().state().metadata().refused_inputs;
  flood(run, 32);
  EXPECT_GT(refused.size(), 1000U);
  EXPECT_LT(refused.size(), 7500U);

  const std::size_t before = refused.size();
  for (Post* store : run.cluster().posts_of(Role::store)) store->drive->health = Drive::Health::good;
  run.run_ticks(10);
  run.world().timeline.run_until(run.now() + 15s, [] { return false; });
  flood(run, 1);
  EXPECT_GE(refused.size(), before + 256);
}

}  // namespace
}  // namespace tickgrid::sim
