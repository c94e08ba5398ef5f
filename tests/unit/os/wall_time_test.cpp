#include "os/wall_time.hpp"

#include <gtest/gtest.h>

namespace tickgrid::os {
namespace {

TEST(WallTime, IgnoresAStepThatIsSoonPutRight) {
  WallTime time({10h, 0s});
  EXPECT_EQ(time.believe({11h + 1s, 1s}), 10h + 1s);
  EXPECT_EQ(time.believe({10h + 10s, 10s}), 10h + 10s);
  EXPECT_EQ(time.believe({11h + 6min, 6min}), 10h + 6min);
}

TEST(WallTime, BelievesAStepThatHasLasted) {
  WallTime time({10h, 0s});
  EXPECT_EQ(time.believe({9h, 0s}), 10h);
  EXPECT_EQ(time.believe({9h + 5min, 5min}), 9h + 5min);
}

TEST(WallTime, FollowsASleepAndASmallCorrectionAtOnce) {
  WallTime time({10h, 0s});
  EXPECT_EQ(time.believe({18h, 8h}), 18h);
  EXPECT_EQ(time.believe({18h + 200ms, 8h}), 18h + 200ms);
}

}  // namespace
}  // namespace tickgrid::os
