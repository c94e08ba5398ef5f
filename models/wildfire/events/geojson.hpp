// The one reader of vector input. A live input is GeoJSON, and the import makes GeoJSON of any file, with its positions
// in plots. All that a feature or a collection says of itself is obeyed or refused here, and in labels.hpp.
#pragma once

#include <vector>

#include "tickgrid/description.hpp"
#include "tickgrid/settings.hpp"
#include "wildfire/events/labels.hpp"
#include "wildfire/geometry/vector.hpp"
#include "wildfire/weather/calendar.hpp"

namespace tickgrid::models::fire {

using Rings = std::vector<std::vector<Vector>>;

/// Checking or tracing takes a few seconds for so many cells.
inline constexpr double kLongestOutline = 50e6;
inline constexpr const char* kTooLong =
    "has too long an outline for cells so small; smooth it, as ogr2ogr -simplify does";

/// In cells. A point or a line has one chain of points.
struct Figure {
  enum class Kind : std::uint8_t { point, line, polygon };

  Kind kind = Kind::polygon;
  Rings chains;
};

struct Feature {
  Settings object;
  std::vector<Figure> figures = {};
  /// Since the start.
  std::optional<double> time_s = {};
  /// Its radius, or a barrier's width.
  std::optional<double> size_m = {};
};

struct VectorInput {
  Settings geojson;
  Use use;
  Choices choices;
  /// Of a file: the setting that names it, and its scale.
  std::optional<Settings> path = {};
  double cells_per_plot = 1;
  /// Is told of the features that are left out.
  std::function<void(const std::string&)> note = {};
  /// See Setup::edition.
  int edition = kEdition;
};

/// Those that are of use. Of an observation that a run has accepted, that is every one.
std::vector<Feature> read_features(const VectorInput& input, const Georeference& grid, const Calendar& calendar);

}  // namespace tickgrid::models::fire
