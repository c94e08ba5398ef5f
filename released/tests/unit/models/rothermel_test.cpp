// Against the US Forest Service's Behave library. tests/golden/behave/SOURCE.txt describes the cases.
#include "wildfire/rothermel.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "wildfire/csv.hpp"

namespace tickgrid::models::fire {
namespace {

/// A tenth of what is promised.
constexpr double kTolerance = 0.001;

Csv behave(const std::string& file) {
  std::ostringstream text;
  text << std::ifstream(TICKGRID_SOURCE_DIR "/tests/golden/behave/" + file).rdbuf();
  return Csv(text.str(), std::array{std::string_view("case")});
}

void check_case(const Csv& cases, std::size_t row) {
  SCOPED_TRACE("case " + cases.text(row, "case"));
  const auto given = [&](const char* column) { return cases.has(column) ? cases.number(row, column, "") : 0; };
  const auto expect = [&](double value, const char* column) {
    EXPECT_NEAR(value, given(column), kTolerance * given(column)) << column;
  };
  const FuelBed bed(*find_fuel_model(std::uint8_t(given("fuel_model"))),
                    {given("m1_pct"), given("m10_pct"), given("m100_pct"), given("mherb_pct"), given("mwoody_pct")});
  const auto along = [](double degrees) { return Vector{maths::cos_degrees(degrees), maths::sin_degrees(degrees)}; };
  Drive drive{along(given("wind_toward_deg_from_upslope")) * given("midflame_wind_ft_min"), given("slope_pct") / 100};

  const Spread spread = bed.spread(drive);
  expect(bed.reaction_btu_ft2_min(), "reaction_btu_ft2_min");
  expect(spread.head_ft_min, "ros_ft_min");
  expect(spread.length_to_width, "length_to_width");
  expect(spread.head_ft_min * (1 - spread.eccentricity()) / (1 + spread.eccentricity()), "backing_ros_ft_min");
  expect(bed.fireline_btu_ft_s(spread.head_ft_min), "fireline_btu_ft_s");
  expect(flame_length_ft(bed.fireline_btu_ft_s(spread.head_ft_min)), "flame_ft");
  EXPECT_LT(length(spread.direction - along(given("max_spread_deg_from_upslope"))), kTolerance);

  drive.wind_limit = true;
  expect(bed.spread(drive).head_ft_min, "ros_limited_ft_min");
  expect(flame_length_ft(bed.fireline_btu_ft_s(bed.spread(drive).head_ft_min)), "flame_limited_ft");
}

TEST(Rothermel, MatchesBehaveWithTheWindUpTheSlope) {
  const Csv cases = behave("rothermel_cases.csv");
  ASSERT_EQ(cases.rows(), 220);
  for (std::size_t row = 0; row < cases.rows(); ++row) check_case(cases, row);
}

TEST(Rothermel, MatchesBehaveWithTheWindAcrossTheSlope) {
  const Csv cases = behave("rothermel_cross_slope_cases.csv");
  ASSERT_EQ(cases.rows(), 53);
  for (std::size_t row = 0; row < cases.rows(); ++row) check_case(cases, row);
}

// Andrews (2012), RMRS-GTR-266, gives 0.36 for a fuel bed one foot deep and 0.55 for one of six.
TEST(Rothermel, TheWindIsWeakerNearTheGroundAndUnderTrees) {
  EXPECT_NEAR(wind_adjustment(*find_fuel_model(1), 0, 0), 0.36, 0.005);
  EXPECT_NEAR(wind_adjustment(*find_fuel_model(4), 0, 0), 0.55, 0.005);
  EXPECT_LT(wind_adjustment(*find_fuel_model(4), 0.6, 60), 0.15);
}

}  // namespace
}  // namespace tickgrid::models::fire
