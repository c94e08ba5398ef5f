// Whole simulated clusters that are sent bad inputs without end, while part of their storage is down.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// Sends as many bad inputs as a gateway will hold, each time that it has given up on the last ones.
void flood(WatchedRun& run, int rounds, Duration pause = 9s) {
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
    run.world().timeline.run_until(run.now() + pause, [] { return false; });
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

TEST(Refusals, AreNeverForgotten) {
  Plan plan = steady_plan(1, 10);
  plan.stores = 3;
  WatchedRun run(plan);
  run.run_ticks(10);
  const std::vector<RefusedInput>& refused = run.checker().state().metadata().refused_inputs;
  flood(run, 1);
  const u64 first = refused.at(0).hash;
  for (int round = 0; round < 1000 && refused.size() < 32'768; ++round) flood(run, 1, 100ms);
  flood(run, 1);
  const std::size_t full = refused.size();
  flood(run, 6);
  EXPECT_GE(full, 32'768U);
  EXPECT_EQ(refused.size(), full);
  EXPECT_EQ(refused.at(0).hash, first);

  Post& post = *run.cluster().posts_of(Role::gateway).at(0);
  const Command::AddInput good{.json = R"({"spot":{"rounds":1,"keys":[[0,900,900,9,0]]}})"};
  post.process.post([&](Instant now) { post.gateway->ask(now, gateway::RequestId{1}, good); });
  run.run_ticks(20);
  EXPECT_EQ(run.checker().state().schedule().inputs().size(), 1U);
}

}  // namespace
}  // namespace tickgrid::sim
