// Smoke is the same at every tick, and is the Gaussian plume where that is known.
#include <gmock/gmock.h>

#include <numbers>
#include <ranges>

#include "whole_fire.hpp"

namespace tickgrid::models {
namespace {

constexpr std::array kLongerTicks_s{5, 10, 15, 30, 40, 60, 120};

struct Cloud {
  WholeFire::Values ug_m3;
  double airborne_ug = 0;

  double peak() const { return std::ranges::max(ug_m3 | std::views::values); }
  /// The cells with at least a tenth of this.
  double core_beside(const Cloud& other) const {
    return double(std::ranges::count_if(ug_m3 | std::views::values,
                                        [least = other.peak() / 10](double one) { return one >= least; }));
  }
};

Cloud cloud_after(int seconds, int tick_s, const std::string& settings, const std::string& csv = {}) {
  WholeFire fire(fmt::format("tick_s = {}\nembers.per_hectare = 0\n{}", tick_s, settings), csv);
  const double airborne_ug = fire.run(seconds / tick_s).total("smoke_airborne_ug");
  return {fire.run(1).field<std::uint16_t>("pm25"), airborne_ug};  // A tick shows the smoke of its start.
}

void expect_same_at_every_tick(int seconds, const std::string& settings, const std::string& csv = {}) {
  const Cloud finest = cloud_after(seconds, 1, settings, csv);
  ASSERT_GT(finest.peak(), 50) << settings;
  for (const int tick_s : kLongerTicks_s) {
    SCOPED_TRACE(fmt::format("ticks of {} s, after {} s, with\n{}", tick_s, seconds, settings));
    Cloud cloud = cloud_after(seconds, tick_s, settings, csv);
    EXPECT_NEAR(cloud.peak() / finest.peak(), 1, 0.1);
    EXPECT_NEAR(cloud.core_beside(finest) / finest.core_beside(finest), 1, 0.1);
    EXPECT_NEAR(cloud.airborne_ug / finest.airborne_ug, 1, 0.02);
    double worst = 0;
    for (const auto& [cell, ug_m3] : finest.ug_m3) worst = std::max(worst, std::abs(cloud.ug_m3[cell] - ug_m3));
    EXPECT_LT(worst / finest.peak(), 0.1);
  }
}

std::string chaparral(double cell_m) {
  return fmt::format(
      "cell_m = {}\nlandscape = {{ generate = 'uniform', fuel = 4, side_m = 12000 }}\n"
      "ignitions = [{{ x = {}, y = {} }}]\n",
      cell_m, std::lround(5000 / cell_m), std::lround(6000 / cell_m));
}

TEST(Smoke, AYoungFiresIsTheSameAtEveryTick) {
  for (const double cell_m : {4.0, 10.0, 12.5, 30.0}) {
    for (const double wind_m_s : {0.0, 2.0})
      expect_same_at_every_tick(120, chaparral(cell_m) + steady_weather(wind_m_s, 250) + "smoke.mixing_height_m = 50");
  }
  for (const double cell_m : {10.0, 30.0}) expect_same_at_every_tick(120, chaparral(cell_m) + steady_weather(5));
  expect_same_at_every_tick(120, chaparral(30) + steady_weather(14, 200));
}

TEST(Smoke, SoIsThatOfItsFirstSeconds) {
  const std::string settings = chaparral(4) + steady_weather(6.6) + "smoke.mixing_height_m = 50";
  const Cloud finest = cloud_after(9, 1, settings);
  Cloud cloud = cloud_after(9, 9, settings);
  for (const auto& [cell, ug_m3] : finest.ug_m3) ASSERT_NEAR(cloud.ug_m3[cell], ug_m3, 0.1 * finest.peak());
}

TEST(Smoke, AnOlderFiresIsTheSameAtEveryTick) {
  for (const double cell_m : {10.0, 30.0}) expect_same_at_every_tick(600, chaparral(cell_m) + steady_weather(5, 250));
}

TEST(Smoke, AWindThatTurnsWithinATickBendsThePlume) {
  expect_same_at_every_tick(240, chaparral(10) + "weather = 'weather.csv'",
                            "hours_since_start,wind_m_s,wind_from_deg,m1_pct,m10_pct,m100_pct,mherb_pct,mwoody_pct\n"
                            "0,5,270,4,5,6,30,60\n0.02,2,180,4,5,6,30,60\n0.05,5,0,4,5,6,30,60\n");
}

TEST(Smoke, WhatSettlesQuicklyDoesSoAtEveryTick) {
  expect_same_at_every_tick(240, chaparral(10) + steady_weather(3) + "smoke.half_life_s = 60");
}

/// One fenced cell of slash smoulders at a steady rate Q. Far downwind, its plume is
/// Q / (H sqrt(4 pi K u x)) exp(-u y^2 / (4 K x)), less what has settled.
TEST(Smoke, ASteadySourceMakesTheGaussianPlume) {
  constexpr double kWind_m_s = 5;
  constexpr double kDiffusivity_m2_s = 50;
  constexpr double kHeight_m = 10;
  for (const int tick_s : {1, 10, 60, 120}) {
    WholeFire fire(fmt::format("cell_m = 10\ntick_s = {}\nembers.per_hectare = 0\nsmoke.mixing_height_m = {}\n"
                               "landscape = {{ generate = 'uniform', fuel = 13, side_m = 8000 }}\n"
                               "ignitions = [{{ x = 100, y = 400 }}]\n",
                               tick_s, kHeight_m) +
                   steady_weather(kWind_m_s));
    fire.input(
        R"({"kind":"firebreak","width_m":0,"line":[[99.5,399.5],[101.5,399.5],[101.5,401.5],[99.5,401.5],[99.5,399.5]]})");
    const double ug_s = fire.run(600 / tick_s).total("smoke_emitted_ug") / tick_s;
    ASSERT_EQ(fire.total("burnt_cells"), 1);
    WholeFire::Values ug_m3 = fire.run(1).field<std::uint16_t>("pm25");
    for (const std::uint32_t east : {100, 150}) {
      const double age_s = 10 * east / kWind_m_s;
      const double variance_m2 = 2 * kDiffusivity_m2_s * age_s;
      const double axis =
          ug_s / (kHeight_m * kWind_m_s * std::sqrt(2 * std::numbers::pi * variance_m2)) * std::pow(0.5, age_s / 3600);
      for (std::uint32_t y = 350; y <= 450; y += 5) {
        const double expected = axis * std::exp(-std::pow(10 * (y - 400.0), 2) / (2 * variance_m2));
        EXPECT_NEAR((ug_m3[{100 + east, y}]), expected, 0.1 * axis) << tick_s << " s, at " << east << ", " << y;
      }
    }
  }
}

/// Each of these takes several steps of diffusion in a tick. The fire is near a corner, and the wind goes all round.
TEST(Smoke, EveryMicrogramIsAccountedForInLongTicks) {
  for (const auto& [cell_m, tick_s] : {std::pair{2.0, 100}, {4.0, 120}, {12.5, 120}, {10.0, 340}, {30.0, 900}}) {
    WholeFire fire(fmt::format("cell_m = {0}\ntick_s = {1}\nembers.per_hectare = 0\nsmoke.mixing_height_m = 10\n"
                               "landscape = {{ generate = 'uniform', fuel = 8, side_m = {2} }}\n"
                               "ignitions = [{{ x = 30, y = 500, radius_m = {3} }}]\n",
                               cell_m, tick_s, 530 * cell_m, 25 * cell_m) +
                   steady_weather(1, 200));
    double airborne_ug = 0;
    for (int tick = 0; tick < 40; ++tick) {
      if (tick % 3 == 2)
        fire.input(fmt::format(R"({{"kind":"wind","speed_m_s":{},"from_deg":{}}})", tick == 20 ? 30 : tick % 4,
                               tick * 47 % 360));
      fire.run(1);
      airborne_ug += fire.total("smoke_emitted_ug") - fire.total("smoke_settled_ug") - fire.total("smoke_dropped_ug");
      ASSERT_EQ(fire.total("smoke_airborne_ug"), airborne_ug) << cell_m << " m, tick " << tick;
    }
    EXPECT_GT(airborne_ug, 0);
  }
}

}  // namespace
}  // namespace tickgrid::models
