#include "wildfire/appearance.hpp"

#include <algorithm>

#include "wildfire/state.hpp"
#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr std::uint8_t kWater = 98;

std::uint32_t colour_of(std::uint8_t fuel) {
  struct Family {
    std::uint8_t last_code;
    std::uint32_t rgb;
  };
  constexpr std::uint32_t kGrass = 0xcdc693;
  constexpr std::uint32_t kShrub = 0x94a273;
  constexpr std::uint32_t kTimber = 0x62865f;
  constexpr std::uint32_t kSlash = 0x9c8a68;
  constexpr Family kFamilies[] = {
      {0, 0xd9dadc},  {3, kGrass},     {7, kShrub},    {10, kTimber},      {13, kSlash},
      {91, 0xb9b3b0}, {92, 0xf2f5f7},  {93, 0xd8d3b0}, {kWater, 0x7fa9c9}, {99, 0xb8b0a2},
      {109, kGrass},  {124, 0xb2b583}, {149, kShrub},  {189, kTimber},     {255, kSlash},
  };
  return std::ranges::lower_bound(kFamilies, fuel, {}, &Family::last_code)->rgb;
}

}  // namespace

std::vector<Layer> layers(double duration_s) {
  // The steps of PM2.5 are those of the US air quality index, and those of flame length the limits of attack by hand
  // crews, by machines, and at all.
  return {
      {.field = "pm25",
       .title = "Smoke (PM2.5)",
       .stops = {{1, 0xe8eef600},
                 {9, 0xe8eef628},
                 {35, 0xe8ebf054},
                 {125, 0xeae6e084},
                 {225, 0xe4d4bea4},
                 {1000, 0xc09a78cc}},
       .at_tick_start = true},
      {.field = "fire",
       .title = "Fire",
       .stops = {{kBurnt, 0x16110fcc, "burn scar"},
                 {kSmouldering, 0xb8260aff, "smouldering"},
                 {kFlaming, 0xffa51eff, "flaming"}}},
      {.field = "arrival_s",
       .title = "Arrival time",
       .stops =
           {{0.0005, 0x440154e6}, {duration_s / 4, 0x3b528be6}, {duration_s / 2, 0x21918ce6}, {duration_s, 0xfde725e6}},
       .shown = false,
       .outlined = true},
      {.field = "flame_m",
       .title = "Flame length",
       .stops = {{0.01, 0xffffb2e6}, {1.2, 0xfecc5ce6}, {2.4, 0xfd8d3ce6}, {3.4, 0xf03b20e6}, {8, 0x800026e6}},
       .shown = false},
      {.field = "intensity_kw_m",
       .title = "Fireline intensity",
       .stops = {{1, 0xfeebe2e6}, {350, 0xfbb4b9e6}, {1700, 0xf768a1e6}, {3500, 0xc51b8ae6}, {20'000, 0x49006ae6}},
       .shown = false},
      {.field = "spread_m_min",
       .title = "Spread rate",
       .stops = {{0.001, 0xf7fcf0e6}, {2, 0xa8ddb5e6}, {10, 0x4eb3d3e6}, {30, 0x0868ace6}, {100, 0x081d58e6}},
       .shown = false},
      {.field = "fire_type",
       .title = "Fire type",
       .stops = {{1, 0xfee08be6, "surface"}, {2, 0xf46d43e6, "passive crown"}, {3, 0x9e0142e6, "active crown"}},
       .shown = false},
  };
}

Backdrop shaded_relief(const Overview& overview, double plot_m, double cell_m) {
  const double pixel_m = overview.plots_per_pixel * plot_m;
  Backdrop backdrop{pixel_m / cell_m, overview.width, overview.height};
  const auto height_m = [&](int x, int y) {
    return double(overview.elevation_m[std::clamp(y, 0, overview.height - 1) * overview.width +
                                       std::clamp(x, 0, overview.width - 1)]);
  };
  for (int y = 0; y < overview.height; ++y) {
    for (int x = 0; x < overview.width; ++x) {
      const std::uint8_t fuel = overview.fuel[y * overview.width + x];
      const Vector rise{height_m(x + 1, y) - height_m(x - 1, y), height_m(x, y + 1) - height_m(x, y - 1)};
      const Vector gradient = fuel == 0 || fuel == kWater ? Vector{} : rise * (0.5 / pixel_m);
      const double sunlight =
          std::max(0.0, (1 + 0.8 * (gradient.x + gradient.y)) / std::sqrt(1 + dot(gradient, gradient)));
      for (const int shift : {16, 8, 0}) {
        const double value = (colour_of(fuel) >> shift & 0xff) * (0.4 + 0.6 * sunlight);
        backdrop.rgb.push_back(std::uint8_t(std::min(value, 255.0)));
      }
    }
  }
  return backdrop;
}

}  // namespace tickgrid::models::fire
