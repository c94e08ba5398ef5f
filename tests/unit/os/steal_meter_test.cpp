#include "os/steal_meter.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tickgrid::os {
namespace {

class StealMeterTest : public testing::Test {
 protected:
  /// In each of these seconds the machine runs and is held up for so many jiffies.
  double after(int seconds, int busy, int stolen) {
    double ratio = 0;
    for (; seconds > 0; --seconds) {
      busy_ += busy;
      stolen_ += stolen;
      ratio = meter.ratio(now += 1s, fmt::format("cpu  {0} 0 {0} 90000 700 0 0 {1} 0 0", busy_ / 2, stolen_));
    }
    return ratio;
  }

  StealMeter meter;
  Instant now;

 private:
  int busy_ = 1000;
  int stolen_ = 50'000;
};

TEST_F(StealMeterTest, TellsOfTheLastSecondsOnceItHasSeenEnough) {
  EXPECT_EQ(after(3, 6, 9), 0);
  EXPECT_NEAR(after(5, 6, 9), 1.5, 0.01);
  EXPECT_GT(after(1, 6, 0), 1);
  EXPECT_LT(after(30, 6, 0), 0.1);
}

TEST_F(StealMeterTest, GivesNothingIfTheKernelSaysNothing) {
  for (int second = 0; second < 3; ++second) EXPECT_EQ(meter.ratio(now += 1s, ""), 0);
  EXPECT_EQ(after(10, 6, 0), 0);
}

}  // namespace
}  // namespace tickgrid::os
