#pragma once

#include "grid/window.hpp"
#include "tickgrid/description.hpp"

namespace tickgrid::http {

inline constexpr int kMapTilePixels = 256;
inline constexpr i64 kDeepestZoom = 26;

/// std::lerp() branches, for guarantees that no pixel needs.
constexpr double blend(double from, double to, double share) { return from + share * (to - from); }

/// Where a tile of the web's XYZ scheme, in Web Mercator, lies on the grid.
class MapTile {
 public:
  MapTile(const Georeference& place, i64 zoom, i64 x, i64 y);

  /// With patches of about a pixel. Nothing if the tile misses the landscape.
  const std::optional<grid::Window>& window() const { return window_; }
  /// The number of the window's patch under the middle of a pixel, counted row by row.
  std::optional<u64> patch_at(int column, int row) const;

 private:
  using Pair = std::array<double, 2>;

  /// The pixels that the landscape may cover, as west, north, east and south edges.
  std::array<double, 4> covered_{};
  /// Positions on the grid of evenly spaced points of that rectangle.
  std::vector<Pair> mesh_;
  std::optional<grid::Window> window_;
};

}  // namespace tickgrid::http
