// The shape of a fire on one kind of ground, seen from above.
#pragma once

#include "wildfire/vector.hpp"

namespace tickgrid::models::fire {

/// It keeps floats, so that with its key it takes one line of the processor's cache.
class Ellipse {
 public:
  /// How a point of the outline moves, in cells a millisecond.
  struct Motion {
    Vector velocity;
    double radius = 0;  ///< of the outline's curve there
  };

  Ellipse() = default;
  /// `gradient` is that of the ground's height. The dot product of `lead` with a run is the eccentricity times the
  /// run's length towards the head. `pace` is the ms to cross a cell at right angles to the head; infinite if the fuel
  /// is too wet.
  Ellipse(Vector gradient, Vector lead, double pace) : gradient_(gradient), lead_(lead), pace_(float(pace)) {
    // The runs that take `pace` or less are those for which (run - centre)' M (run - centre) <= 1 + lead' centre.
    const double xx = 1 + gradient.x * gradient.x - lead.x * lead.x;
    const double xy = gradient.x * gradient.y - lead.x * lead.y;
    const double yy = 1 + gradient.y * gradient.y - lead.y * lead.y;
    const double over_determinant = 1 / (xx * yy - xy * xy);
    const Vector centre = Vector{yy * lead.x - xy * lead.y, xx * lead.y - xy * lead.x} * over_determinant;
    const double scale = (1 + dot(lead, centre)) * over_determinant / (pace * pace);
    centre_ = Floats(centre * (1 / pace));
    xx_ = float(yy * scale);
    xy_ = float(-xy * scale);
    yy_ = float(xx * scale);
  }

  bool is_too_wet() const { return pace_ == HUGE_VALF; }
  double crossing_ms(Vector run) const { return pace_ * (length_on_slope(run) - dot(lead_.wide(), run)); }

  /// Which way the front faces where the fire runs in this direction. It is not a unit vector.
  Vector normal_at(Vector run) const {
    return (run + gradient_.wide() * dot(gradient_.wide(), run)) * (1 / length_on_slope(run)) - lead_.wide();
  }

  /// The time in which the front there moves a cell at right angles to itself, along the slope.
  double front_crossing_ms(Vector run) const {
    const Vector normal = normal_at(run);
    const Vector gradient = gradient_.wide();
    const double uphill = dot(gradient, normal);
    return pace_ * std::sqrt(dot(normal, normal) - uphill * uphill / (1 + dot(gradient, gradient)));
  }

  /// That of the point which faces along this unit vector. No other gets as far in that direction.
  Motion facing(Vector normal) const {
    const double over_depth = 1 / std::sqrt(dot(normal, outwards(normal)));
    const double determinant = double{xx_} * yy_ - double{xy_} * xy_;
    return {centre_.wide() + outwards(normal) * over_depth, determinant * over_depth * over_depth * over_depth};
  }
  /// How fast that point goes in that direction.
  double speed_facing(Vector normal) const {
    return dot(normal, centre_.wide()) + std::sqrt(dot(normal, outwards(normal)));
  }

 private:
  struct Floats {
    Floats() = default;
    explicit Floats(Vector v) : x(float(v.x)), y(float(v.y)) {}
    Vector wide() const { return {x, y}; }

    float x = 0;
    float y = 0;
  };

  double length_on_slope(Vector run) const {
    const double rise = dot(gradient_.wide(), run);
    return std::sqrt(dot(run, run) + rise * rise);
  }
  Vector outwards(Vector normal) const { return {xx_ * normal.x + xy_ * normal.y, xy_ * normal.x + yy_ * normal.y}; }

  Floats gradient_;
  Floats lead_;
  float pace_ = 0;
  /// The outline after a millisecond: its centre, and the inverse of the matrix of its equation.
  Floats centre_;
  float xx_ = 0;
  float xy_ = 0;
  float yy_ = 0;
};

}  // namespace tickgrid::models::fire
