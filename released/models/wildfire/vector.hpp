#pragma once

#include <cmath>

#include "tickgrid/geometry.hpp"
#include "tickgrid/maths.hpp"

namespace tickgrid::models::fire {

/// These two are quicker than std::floor(), for which the first x86-64 processors have no instruction.
inline std::int64_t floor_of(double value) { return std::int64_t(value) - int{value < double(std::int64_t(value))}; }
inline std::int64_t nearest_to(double value) { return floor_of(value + 0.5); }

/// On the map, x is east and y is south. A position is in cells, and cell (0, 0) spans from 0 to 1.
struct Vector {
  double x = 0;
  double y = 0;

  friend Vector operator+(Vector a, Vector b) { return {a.x + b.x, a.y + b.y}; }
  friend Vector operator-(Vector a, Vector b) { return {a.x - b.x, a.y - b.y}; }
  friend Vector operator*(Vector a, double scale) { return {a.x * scale, a.y * scale}; }
  friend bool operator==(Vector, Vector) = default;
};

inline double dot(Vector a, Vector b) { return a.x * b.x + a.y * b.y; }
inline double cross(Vector a, Vector b) { return a.x * b.y - a.y * b.x; }
inline double length(Vector a) { return std::sqrt(dot(a, a)); }

/// The unit vector at an angle clockwise from the top of the map.
inline Vector heading(double degrees) { return {maths::sin_degrees(degrees), -maths::cos_degrees(degrees)}; }

/// The same, from a table, for a whole number of equal parts of a turn.
template <std::uint32_t Parts>
Vector heading_of(std::uint32_t parts) {
  static const auto all = [] {
    std::array<Vector, Parts> headings;
    for (std::uint32_t n = 0; n < Parts; ++n) headings[n] = heading(n * 360.0 / Parts);
    return headings;
  }();
  return all[parts % Parts];
}

inline double bearing_of(Vector direction) { return maths::atan2_degrees(direction.x, -direction.y); }

inline Vector centre_of(Point cell) { return {cell.x + 0.5, cell.y + 0.5}; }

}  // namespace tickgrid::models::fire
