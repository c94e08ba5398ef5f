// Whole clusters on links that are too slow, in simulated time.
#include <gtest/gtest.h>

#include "bundled.hpp"
#include "cluster.hpp"

namespace tickgrid::sim {
namespace {

TEST(Overload, ASlowCheckpointIsNotAbandonedWhileItMakesProgress) {
  const std::string text =
      "model = 'hotspot'\nseed = 1\nticks = 2\n[hotspot]\nember_rate = 0\nember_reach = 900\n"
      "[[hotspot.spots]]\nrounds = 1\nkeys = [[0, 1048576, 1048576, 900, 0]]\n";
  const Plan plan{.scenario = grid::read_scenario("overload", text, models::bundled(), {}),
                  .run = {.ticks = 2},
                  .network = {.latency = 500us, .node_bytes_per_s = 400e3}};
  World world(1, plan.network, {});
  Cluster cluster(world, plan);
  std::map<std::string_view, u32> log_events;
  world.on_log_event = [&](Process&, const LogEvent& logged) { ++log_events[logged.event]; };

  world.timeline.run_until(150s, [&] { return log_events["saving"] > 0; });
  EXPECT_EQ(log_events["saving"], 1);
  EXPECT_EQ(log_events["checkpoint_abandoned"], 0);
  EXPECT_GT(world.timeline.now(), 50s) << "the checkpoint is meant to take longer than the leader's timeout";
}

}  // namespace
}  // namespace tickgrid::sim
