// A whole simulated cluster whose coordinators are replaced by another build's.
#include <gtest/gtest.h>

#include "scenarios/capped_run.hpp"

namespace tickgrid::sim {
namespace {

TEST(Upgrade, ThatIsNotApprovedWritesNoBaseThoughOneIsDue) {
  Plan plan = steady_plan(3, 8);
  plan.run.archive_every = 1024;
  CappedRun run(plan);
  run.allow_rollbacks();
  run.plan().run.build = "another";
  run.plan().run.archive_every = 8;
  const int terms = run.events["leading"];
  for (Post* coordinator : run.cluster().posts_of(Role::coordinator)) coordinator->process.kill();
  run.world().timeline.run_until(run.now() + 15s, [] { return false; });
  ASSERT_GT(run.events["leading"], terms);
  EXPECT_EQ(run.events["archived"], 0);
}

}  // namespace
}  // namespace tickgrid::sim
