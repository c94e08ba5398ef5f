// The default crown fire and embers, against their published equations.
#include <gmock/gmock.h>

#include <numbers>
#include <ranges>

#include "whole_fire.hpp"

namespace tickgrid::models {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string forest(double density_kg_m3, double wind_m_s, const std::string& more = "tick_s = 10") {
  return fmt::format(
      "cell_m = 10\nsmoke.g_per_kg = 0\nembers.per_hectare = 0\nignitions = [{{ x = 100, y = 500 }}]\n"
      "landscape = {{ generate = 'uniform', fuel = 165, side_m = 10000, canopy_cover_pct = 60, canopy_height_m = 20, "
      "canopy_base_height_m = 1, canopy_bulk_density_kg_m3 = {} }}\n{}{}\n",
      density_kg_m3, steady_weather(wind_m_s), more);
}

/// A field of the cell that is lit, which burns as the head does.
template <class T>
double at_head(std::string_view field, const std::string& settings) {
  return WholeFire(settings).run(1).field<T>(field).at({100, 500});
}

/// By hand: 30 km/h at 10 m and 4% give 11.02 x 21.35 x 0.7365 x 0.5066 = 87.8 m/min, in a fire 3.83 times as long as
/// wide.
TEST(Crowns, AnActiveFireIsCruzsEllipse) {
  WholeFire fire(forest(0.2, 30 / 3.6, "tick_s = 10\nwind_height = '10m'"));
  const WholeFire::Values arrivals_s = fire.run(200).field<float>("arrival_s");
  const double run = 87.8 * 2000 / 60 / 10;
  const double half_length = run / (1 + std::sqrt(1 - 1 / (3.83 * 3.83)));
  EXPECT_NEAR((arrivals_s.rbegin()->first.first - 100) / run, 1, 0.01);
  EXPECT_NEAR(double(arrivals_s.size()) / (std::numbers::pi * half_length * half_length / 3.83), 1, 0.03);
  EXPECT_EQ(fire.field<std::uint8_t>("fire_type").at({300, 500}), 3);
}

/// At 0.03 kg/m3 an active fire would make 61.2 m/min, and needs 100. So it makes 61.2 x exp(-0.612).
TEST(Crowns, APassiveFireIsSlowedByCruzsCriterion) {
  const std::string thin = forest(0.03, 30 / 3.6 / 1.15);
  EXPECT_NEAR(at_head<float>("spread_m_min", thin), 33.2, 0.15);
  EXPECT_EQ(at_head<std::uint8_t>("fire_type", thin), 2);
}

TEST(Crowns, NoFireIsSlowerThanTheSurfaces) {
  EXPECT_EQ(at_head<float>("spread_m_min", forest(0.2, 0)), at_head<float>("spread_m_min", forest(0, 0)));
}

TEST(Crowns, FinneysIsAChoiceAndTheOnlyOneUnderAMidflameWind) {
  const auto speed = [](const std::string& more) {
    return at_head<float>("spread_m_min", forest(0.2, 5, "tick_s = 1\n" + more));
  };
  EXPECT_EQ(speed(""), speed("crown_fire = 'cruz'"));
  EXPECT_LT(speed("crown_fire = 'finney'"), speed("") / 2);
  EXPECT_EQ(speed("wind_height = 'midflame'"), speed("wind_height = 'midflame'\ncrown_fire = 'finney'"));
  EXPECT_THAT([&] { speed("wind_height = 'midflame'\ncrown_fire = 'cruz'"); },
              ThrowsMessage<UserError>(HasSubstr("needs the wind above the trees")));
  EXPECT_THAT([&] { speed("crown_fire = 'scott'"); }, ThrowsMessage<UserError>(HasSubstr(R"("cruz" or "finney")")));
}

/// The head may run 21 cells in a tick, which takes it 145.8 s.
TEST(Crowns, CruzsFireIsTheSameAtTheLongestTick) {
  const auto arrivals_s = [](int tick_s) {
    return WholeFire(forest(0.2, 30 / 3.6 / 1.15, fmt::format("tick_s = {}", tick_s)))
        .run(1450 / tick_s)
        .field<float>("arrival_s");
  };
  EXPECT_TRUE(arrivals_s(145) == arrivals_s(5));
  EXPECT_THAT([&] { arrivals_s(147); }, ThrowsMessage<UserError>(HasSubstr("lower tick_s to 145 or less")));
}

std::string chaparral(const std::string& more, double wind_m_s = 4) {
  return "smoke.g_per_kg = 0\nlandscape = { generate = 'uniform', fuel = 4, side_m = 30000 }\n" +
         steady_weather(wind_m_s, 270) + more + "\n";
}

/// The spot fires of one cell, which is fenced in, before they have spread.
WholeFire::Values spots_of_one_cell(const std::string& embers, std::uint32_t row) {
  WholeFire fire(chaparral(fmt::format(
      "tick_s = 2\nignitions = [{{ x = 100, y = {} }}]\nembers = {{ per_hectare = 1000, decay_m = 1e12{} }}", row,
      embers)));
  fire.input(fmt::format(
      R"({{"kind":"firebreak","width_m":0,"line":[[99.5,{0}],[101.5,{0}],[101.5,{1}],[99.5,{1}],[99.5,{0}]]}})",
      row - 0.5, row + 1.5));
  for (int tick = 0; tick < 700 && fire.total("burnt_cells") <= 1; ++tick) fire.run(1);
  WholeFire::Values spots = fire.field<float>("arrival_s");
  spots.erase({100, row});
  return spots;
}

TEST(Embers, ASpotFireLagsAsAPointFireThatAcceleratesDoes) {
  const auto start_s = [](const std::string& embers) { return spots_of_one_cell(embers, 500).begin()->second; };
  EXPECT_NEAR(start_s("") - start_s(", delay_s = 100") + 100, 60 / 0.115, 0.5);
}

TEST(Embers, TheyScatterByTenDegreesUnlessAWidthIsGiven) {
  /// The deviation across the wind, of those that flew so many cells.
  const auto scatter = [](const std::string& embers, double nearest, double farthest, bool as_share_of_flight) {
    double squares = 0;
    int spots = 0;
    for (std::uint32_t row = 500; row < 520; ++row) {
      for (const auto& [x, y] : spots_of_one_cell(embers + ", delay_s = 2, distance_m = 20", row) | std::views::keys) {
        if (x - 100.0 < nearest || x - 100.0 > farthest) continue;
        squares += std::pow((double(y) - row) / (as_share_of_flight ? x - 100.0 : 1), 2);
        ++spots;
      }
    }
    EXPECT_GT(spots, 100);
    return std::sqrt(squares / spots);
  };
  for (const auto& [nearest, farthest] : {std::pair{8, 16}, {25, 90}}) {
    EXPECT_NEAR(scatter("", nearest, farthest, true), 0.176, 0.02);
    EXPECT_NEAR(scatter(", crosswind_m = 60", nearest, farthest, false), 2, 0.25);
  }
}

TEST(Embers, ArrivalsAreTheSameAtATickAsLongAsTheirDelay) {
  const auto arrivals_s = [](int tick_s) {
    return WholeFire(chaparral(fmt::format("tick_s = {}\nignitions = [{{ x = 120, y = 510 }}]", tick_s)))
        .run(12 * 522 / tick_s)
        .field<float>("arrival_s");
  };
  const WholeFire::Values expected = arrivals_s(58);
  EXPECT_GT(expected.size(), 10'000);
  EXPECT_TRUE(arrivals_s(522) == expected);
  EXPECT_THAT([&] { arrivals_s(523); }, ThrowsMessage<UserError>(HasSubstr("lower tick_s to 522 or less")));
}

TEST(Embers, ARunThatWasBegunWithALongerTickGoesOnAndTakesWinds) {
  WholeFire fire(chaparral("tick_s = 600\nignitions = [{ x = 120, y = 510 }]", 3), {}, Acceptance::accepted);
  const double burnt = fire.run(3).total("burnt_cells");
  fire.input(R"({"kind":"wind","speed_m_s":2,"from_deg":180})");
  EXPECT_GT(fire.run(3).total("burnt_cells"), 2 * burnt);
  EXPECT_GT(fire.total("embers"), 0);
}

}  // namespace
}  // namespace tickgrid::models
