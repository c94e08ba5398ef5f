// Runs that nearly fill their workers.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

/// A second's ticks are sealed ahead, so the trend goes on well past the tick at which the fire stops growing.
TEST(FullMemory, AFireThatStopsGrowingInTimeDoesNotHaltTheRun) {
  Plan plan = brief_growth_plan();
  plan.scarce_memory_bytes = 11'300 * KiB;
  WatchedRun run(plan);
  run.run_ticks(30);
  EXPECT_LT(run.run_ticks(100), 1000);
  EXPECT_EQ(run.checker().state().schedule().generation(), Generation{1});
}

}  // namespace
}  // namespace tickgrid::sim
