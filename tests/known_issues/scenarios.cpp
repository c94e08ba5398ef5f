// Simulated clusters that show bugs which are still open.
#include <gtest/gtest.h>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr Duration kLongestWithoutSaving = 60s;

/// Whether a tick that has not been sealed yet is saved in time.
bool saves_soon(WatchedRun& run) {
  const Tick mark = std::ssize(run.ticks) + 10;
  const auto is_saved = [&] { return run.ticks.back().saved_tick > mark; };
  return run.world().timeline.run_until(run.now() + kLongestWithoutSaving, is_saved);
}

void cap(WatchedRun& run, NodeId node, double bytes_per_s) {
  run.referee().slow_nodes.insert(node);
  run.world().network.impair(node, {.bytes_per_s = bytes_per_s});
}

TEST(KnownIssue, OneFarTooSlowLinkStopsTheSaving) {
  WatchedRun run(steady_plan(10, 40));
  run.run_ticks(80);
  cap(run, 5, 15'000);
  EXPECT_TRUE(saves_soon(run));
}

TEST(KnownIssue, FullLinksStarveTheSaving) {
  WatchedRun run(steady_plan(4, 400));
  run.run_ticks(80);
  for (NodeId node = 0; node < 4; ++node) cap(run, node, 1e6);
  EXPECT_TRUE(saves_soon(run));
}

}  // namespace
}  // namespace tickgrid::sim
