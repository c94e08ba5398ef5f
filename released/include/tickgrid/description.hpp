// How a model presents itself to clients: the map, exports and GET /v1/model. No cell depends on any of it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tickgrid {

/// Where the grid lies on the Earth. It covers the cells from (0, 0) up to (width, height), with north up.
struct Georeference {
  std::string crs;  ///< "EPSG:32611", or WKT
  double west_m = 0;
  double north_m = 0;
  double cell_m = 1;
  std::int64_t width = 0;
  std::int64_t height = 0;
  /// Longitude and latitude at n x n evenly spaced points, row by row from the grid's north-west corner to its
  /// south-east corner. Interpolating them places the grid on other maps without a projection library.
  std::vector<std::array<double, 2>> lon_lat;
};

/// A way to draw one field. A cell whose value is below the first stop's is not drawn.
struct Layer {
  struct Stop {
    double value = 0;
    std::uint32_t rgba = 0;  ///< 0xRRGGBBAA
    std::string label;       ///< Only for a field of categories, whose colours are not blended.
  };

  std::string field;
  std::string title;
  std::vector<Stop> stops;
  bool shown = true;
  /// An export includes the outline of the cells that this layer draws.
  bool outlined = false;
  /// The field shows the moment at which its tick began, and not that at which it ended. An export says so.
  bool at_tick_start = false;
};

/// A picture to lie under the layers, with its top left corner at cell (0, 0).
struct Backdrop {
  double cells_per_pixel = 1;
  int width = 0;
  int height = 0;
  std::vector<std::uint8_t> rgb;
};

/// It blows everywhere, until the next one begins or a live input of the kind "wind" replaces the forecast.
struct ForecastWind {
  double from_s = 0;  ///< simulated time
  double speed_m_s = 0;
  double from_deg = 0;  ///< clockwise from true north
};

struct Description {
  std::optional<Georeference> place;
  /// Tick t shows the simulated time (t + 1) * tick_s.
  std::optional<double> tick_s;
  std::vector<Layer> layers;  ///< from the bottom up
  std::optional<Backdrop> backdrop;
  std::vector<std::string> inputs;       ///< the values of "kind" that live inputs may have
  std::vector<ForecastWind> winds = {};  ///< in order
  /// The date and time at which the run starts, such as "2024-08-01T21:00:00Z". It has no Z if its zone is not known.
  std::optional<std::string> start = {};
  /// Boxes of cells, as x, y, width and height, beyond which the model has no data. An export says whether the outlined
  /// layer has reached one, and when, so that layer's field must be the time in seconds at which a cell was reached.
  std::vector<std::array<std::int64_t, 4>> edge = {};
};

}  // namespace tickgrid
