#include "protocol/coordinator/ticks/wall_clock.hpp"

#include <gtest/gtest.h>

namespace tickgrid::protocol {
namespace {

/// The tick that is due, with ticks of a second, if the leader's machine and the others' have these times.
Tick tick_by(Duration own, const std::vector<Duration>& others) {
  const Instant now{1h};
  CoordinatorOptions options;
  options.machine = "leader";
  options.period = 1s;
  options.first_due = 0s;
  options.wall_time = [own](Instant) { return own; };
  FailureDetector detector;
  detector.pass_time(now);
  for (u32 id = 0; const Duration time : others) {
    detector.hear(WorkerHeartbeat{.member = {.id = WorkerId{id}, .machine = std::to_string(id)}, .wall_time = time});
    ++id;
  }
  WallClock clock;
  clock.read(now, options, detector);
  return clock.tick();
}

TEST(WallClock, GoesByMostMachines) {
  EXPECT_EQ(tick_by(2h, {100s, 100s}), 100);
  EXPECT_EQ(tick_by(0s, {100s, 100s}), 100);
  EXPECT_EQ(tick_by(100s, {2h, 99'900ms}), 100);
}

TEST(WallClock, WaitsForTheSlowerOfTwo) {
  EXPECT_EQ(tick_by(2h, {100s}), 100);
  EXPECT_EQ(tick_by(100s, {2h}), 100);
}

}  // namespace
}  // namespace tickgrid::protocol
