#include "wildfire/bearings.hpp"

#include <gtest/gtest.h>

namespace tickgrid::models::fire {
namespace {

TEST(Bearings, TheQuickWayGivesTheExactOneOnBothSidesOfEveryBorder) {
  for (std::uint32_t bearing = 0; bearing < Path::kBearings; ++bearing) {
    for (const double off : {0.0, 1e-9, 0.001, 0.005, 0.009, 0.011, 0.02, 0.25, 0.5}) {
      for (const double past : {0.5 - off, 0.5 + off}) {
        const Vector direction = heading((bearing + past) * 360 / Path::kBearings) * 3.7;
        ASSERT_EQ(nearest_bearing(direction), nearest_bearing(bearing_of(direction))) << bearing << " + " << past;
      }
    }
  }
  EXPECT_EQ(nearest_bearing(Vector{}), nearest_bearing(bearing_of({})));
}

}  // namespace
}  // namespace tickgrid::models::fire
