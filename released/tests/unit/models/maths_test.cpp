#include "tickgrid/maths.hpp"

#include <gtest/gtest.h>

#include "tickgrid/random.hpp"

namespace tickgrid {
namespace {

TEST(Maths, AgreesWithLibm) {
  constexpr double kRadians = std::numbers::pi / 180;
  for (double x = -400; x < 400; x += 0.37) {
    EXPECT_NEAR(maths::exp(x) / std::exp(x), 1, 1e-13) << x;
    EXPECT_NEAR(maths::log(std::exp(x)), x, 1e-13) << x;
    EXPECT_NEAR(maths::sin_degrees(x), std::sin(x * kRadians), 1e-14) << x;
    EXPECT_NEAR(maths::cos_degrees(x), std::cos(x * kRadians), 1e-14) << x;
    EXPECT_NEAR(maths::atan2_degrees(3 * std::sin(x), 3 * std::cos(x)), std::atan2(std::sin(x), std::cos(x)) / kRadians,
                1e-12);
  }
  EXPECT_EQ(maths::pow(0, 0.46), 0);
}

TEST(Random, NeighbouringCellsAndTicksAreUniformAndUnrelated) {
  constexpr int kDraws = 100'000;
  double sum = 0;
  double across = 0;
  double later = 0;
  for (std::uint32_t x = 0; x < kDraws; ++x) {
    const double here = Random(1, {x, 5}, 9).uniform() - 0.5;
    sum += here;
    across += here * (Random(1, {x + 1, 5}, 9).uniform() - 0.5);
    later += here * (Random(1, {x, 5}, 10).uniform() - 0.5);
  }
  EXPECT_NEAR(sum / kDraws, 0, 0.004);
  EXPECT_NEAR(across / kDraws, 0, 0.0012);
  EXPECT_NEAR(later / kDraws, 0, 0.0012);
}

}  // namespace
}  // namespace tickgrid
