// The ground that a named place covers.
#pragma once

#include "tickgrid/description.hpp"
#include "tickgrid/extras.hpp"
#include "wildfire/geometry/shape.hpp"

namespace tickgrid::models::fire {

class PlaceArea {
 public:
  /// What a place's numbers mean.
  struct Units {
    double cells_per_plot = 1;
    bool is_imported = false;  ///< in which case its positions are in plots, and it may have several `parts`
  };

  /// Reads a point, a `line` or a `perimeter`, and any `radius_m`.
  PlaceArea(const Settings& table, Units units, const Georeference& grid);

  /// Around its cells on the landscape.
  Bounds bounds() const { return bounds_; }
  /// A point's own cell, or else the one nearest to its middle. Nothing if it misses the landscape.
  std::optional<Point> cell() const { return cell_; }
  /// Its cells in one tile.
  Mask cover(Point origin) const;
  /// Those in which it has any.
  void for_each_tile(const std::function<void(Point origin, const Mask& cells)>& take,
                     Square square = {0, 0, kMapSide}) const;

 private:
  void add_part(const Settings& part, std::optional<double> radius, Units units, const Georeference& grid);
  /// Moves cell_ to any nearer cell that it has in the square.
  void look_for_middle(Square square);

  std::vector<Shape> parts_;
  Bounds bounds_;
  std::optional<Point> cell_;
};

/// Those of a list that have a cell on the landscape. `given` is the setting that has them, or names their file.
std::vector<std::pair<NamedPlace, PlaceArea>> read_place_areas(const Settings& list, const Settings& given,
                                                               PlaceArea::Units units, const Georeference& grid,
                                                               const std::function<void(const std::string&)>& warn);

}  // namespace tickgrid::models::fire
