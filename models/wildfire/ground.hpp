// A landscape is a raster, whose pixels are called plots to tell them from the model's cells. A plot is often 30 m
// wide, and is divided into as many cells as the scenario asks for.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace tickgrid::models::fire {

/// The fuel, terrain and canopy of one plot. import_landscape.py writes this layout.
struct Ground {
  std::uint8_t fuel = 0;  ///< a fuel model's code; 91 to 99 do not burn, and 0 is unmapped
  std::uint8_t slope_deg = 0;
  std::uint16_t aspect_deg = 0;  ///< downhill, clockwise from the top of the map
  std::uint8_t canopy_cover_pct = 0;
  std::uint8_t canopy_height_m = 0;

  friend bool operator==(const Ground&, const Ground&) = default;
};
static_assert(sizeof(Ground) == 6);

/// Pages run row by row from the north-west corner, and so do the plots in each.
inline constexpr int kPageSide = 64;
using GroundPage = std::array<Ground, std::size_t{kPageSide} * kPageSide>;

/// The whole landscape at a low resolution, for the map's backdrop.
struct Overview {
  int plots_per_pixel = 1;
  int width = 0;
  int height = 0;
  std::vector<std::int16_t> elevation_m;
  std::vector<std::uint8_t> fuel;
};

}  // namespace tickgrid::models::fire
