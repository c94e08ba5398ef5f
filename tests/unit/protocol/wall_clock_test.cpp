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

TEST(WallClock, CountsMachinesThatHaveOnlyAStore) {
  const Instant now{1h};
  CoordinatorOptions options;
  options.machine = "leader";
  options.period = 1s;
  options.first_due = 0s;
  options.wall_time = [](Instant) { return 2h; };
  FailureDetector detector;
  detector.pass_time(now);
  for (const u32 id : {0U, 1U})
    detector.hear(StoreHeartbeat{.location = {.id = StoreId{id}, .machine = std::to_string(id)}, .wall_time = 100s});
  WallClock clock;
  clock.read(now, options, detector);
  EXPECT_EQ(clock.tick(), 100);
}

/// The leader's machine is two hours fast.
class SilentMachines : public testing::Test {
 protected:
  SilentMachines() {
    options.machine = "leader";
    options.period = 1s;
    options.first_due = 0s;
    options.wall_time = [](Instant when) { return when.time_since_epoch() + 2h; };
  }

  /// After 100 s more, if these machines' workers are heard with these errors.
  Tick next_tick(const std::map<std::string, Duration>& errors) {
    now += 100s;
    FailureDetector detector;
    detector.pass_time(now);
    for (u32 id = 0; const auto& [machine, error] : errors) {
      detector.hear(WorkerHeartbeat{.member = {.id = WorkerId{id++}, .machine = machine},
                                    .wall_time = now.time_since_epoch() + error});
    }
    clock.read(now, options, detector);
    return clock.tick();
  }

  CoordinatorOptions options;
  Instant now{};
  WallClock clock;
};

TEST_F(SilentMachines, StillOutweighTheLeadersOwnClock) {
  EXPECT_EQ(next_tick({{"0", 0s}, {"1", 0s}}), 100);
  EXPECT_EQ(next_tick({{"leader", 2h}}), 200);
  EXPECT_EQ(next_tick({}), 300);
}

TEST_F(SilentMachines, OfTheClusterFileStillOutweighAMinority) {
  options.machines = {"leader", "0", "1", "2", "3"};
  EXPECT_EQ(next_tick({{"0", 0s}, {"1", 0s}, {"2", 0s}, {"3", 2h}}), 100);
  EXPECT_EQ(next_tick({{"3", 2h}}), 200);
}

TEST_F(SilentMachines, ThatOnlyJoinedGiveWayToOthers) {
  EXPECT_EQ(next_tick({{"0", -50s}, {"1", -50s}}), 50);
  EXPECT_EQ(next_tick({{"2", 0s}}), 200);
}

}  // namespace
}  // namespace tickgrid::protocol
