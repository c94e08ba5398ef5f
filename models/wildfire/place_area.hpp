// The ground that a named place covers.
#pragma once

#include "tickgrid/description.hpp"
#include "tickgrid/settings.hpp"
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

 private:
  void add_part(const Settings& part, std::optional<double> radius, Units units, const Georeference& grid);
  /// Moves cell_ to any nearer cell that it has in the square.
  void look_for_middle(Square square);

  std::vector<Shape> parts_;
  Bounds bounds_;
  std::optional<Point> cell_;
};

}  // namespace tickgrid::models::fire
