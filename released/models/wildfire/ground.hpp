// A landscape is a raster of plots, often 30 m wide. Each is divided into as many cells as the scenario asks for.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace tickgrid::models::fire {

/// What one plot is like. import_landscape.py writes this layout, without the last two bytes if no plot has crowns.
struct Ground {
  std::uint8_t fuel = 0;  ///< a fuel model's code; 91 to 99 do not burn, and 0 is unmapped
  std::uint8_t slope_deg = 0;
  std::uint16_t aspect_deg = 0;  ///< downhill, clockwise from the top of the map
  std::uint8_t canopy_cover_pct = 0;
  std::uint8_t canopy_height_m = 0;
  std::uint8_t canopy_base_dm = 0;
  std::uint8_t canopy_density_kg_100m3 = 0;

  bool has_crowns() const { return canopy_density_kg_100m3 > 0; }
  friend bool operator==(const Ground&, const Ground&) = default;
};
static_assert(sizeof(Ground) == 8);
inline constexpr std::size_t kBytesWithoutCrowns = 6;

/// The weather over a square of plots, in one band of the weather's rasters. import_weather.py writes this layout.
struct LocalWeather {
  std::uint16_t wind_cm_s = 0;
  std::uint16_t wind_to_tenths_deg = 0;  ///< clockwise from the top of the map
  std::array<std::uint16_t, 3> dead_moisture_tenths_pct = {};
};
static_assert(sizeof(LocalWeather) == 10);

/// Pages run row by row from the north-west corner, and so do the plots in each.
inline constexpr int kPageSide = 64;
using GroundPage = std::array<Ground, std::size_t{kPageSide} * kPageSide>;

/// The whole landscape at a low resolution, to be drawn.
struct Overview {
  int plots_per_pixel = 1;
  int width = 0;
  int height = 0;
  std::vector<std::int16_t> elevation_m;
  std::vector<std::uint8_t> fuel;
};

}  // namespace tickgrid::models::fire
