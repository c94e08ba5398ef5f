// What a worker expects the copies for a version to cost.
#include "protocol/worker/versions.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

grid::TickOutcome step_of(Duration elapsed, Duration preempted = {}) {
  return {.elapsed = elapsed, .stepping = 4 * elapsed, .preempted = 4 * preempted};
}

TEST(VersionsCost, IsAQuarterOfAStepUntilItHasBeenMeasured) {
  Versions versions;
  versions.observe(step_of(80ms), false);
  EXPECT_EQ(versions.cost(), 20ms);
  versions.observe(step_of(120ms), true);
  EXPECT_EQ(versions.cost(), 40ms);
}

TEST(VersionsCost, LeavesOutTheTimeOfAStolenCore) {
  Versions versions;
  versions.observe(step_of(40ms), false);
  versions.observe(step_of(400ms, 350ms), true);
  versions.observe(step_of(40ms), false);
  EXPECT_EQ(versions.cost(), 10ms);
}

TEST(VersionsCost, HardlyFallsAfterOneQuickStep) {
  Versions versions;
  versions.observe(step_of(80ms), false);
  versions.observe(step_of(48ms), false);
  EXPECT_GT(versions.cost(), 18ms);
}

TEST(VersionsCost, ForgetsOneSlowStep) {
  Versions versions;
  versions.observe(step_of(40ms), false);
  versions.observe(step_of(160ms), true);
  versions.observe(step_of(40ms), false);
  EXPECT_GT(versions.cost(), 100ms);
  for (int step = 0; step < 100; ++step) versions.observe(step_of(40ms), false);
  EXPECT_LT(versions.cost(), 40ms);
}

}  // namespace
}  // namespace tickgrid::protocol
