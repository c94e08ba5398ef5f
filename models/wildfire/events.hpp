// What people do to the land: ignitions and firebreaks, from the scenario or from live inputs.
#pragma once

#include "tickgrid/description.hpp"
#include "tickgrid/kernel.hpp"
#include "wildfire/calendar.hpp"
#include "wildfire/firebreaks.hpp"
#include "wildfire/geojson.hpp"
#include "wildfire/observed_parts.hpp"
#include "wildfire/options.hpp"
#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {

struct Ignition {
  Shape shape;
  Milliseconds at_ms = 0;
  std::size_t number = 0;  ///< how many were added before it
};

class Events {
 public:
  Events(Georeference grid, Milliseconds tick_ms, Calendar calendar);

  /// Refuses a new ignition whose positions are not cells of the landscape.
  void require_cells(const Settings& ignition) const;
  /// One of the scenario's, whose positions are in units of `cells_per_unit` cells.
  Ignition schedule_ignition(const Settings& table, double cells_per_unit);
  IgnitionSite ignite(const Settings& input, Tick tick);
  /// Lights an observed perimeter, and puts out all that is beyond it.
  IgnitionSite observe(const Settings& input, Tick tick);
  /// The inputs that stand for a large observation, and one of those that come before the last.
  std::vector<std::string> condense_observation(const Settings& input, std::size_t most_bytes) const;
  void add_part(const Settings& input, Tick tick) { parts_.add(input, tick); }
  void cut_firebreak(const Settings& input, Tick tick);
  /// One of the scenario's, which stands from the start.
  void add_barrier(const Settings& table, double cells_per_unit);

  bool ignites(Square square, Tick tick) const;
  /// Those of the tick that may touch the square, in the order in which they were added.
  std::vector<const Ignition*> ignitions(Square square, Tick tick) const;
  bool observes(Tick tick) const {
    const Tick* last = observations_.latest_by(tick);
    return last != nullptr && *last == tick;
  }
  /// The cells of a tile that lie inside the rims of the tick's ignitions, which an observation leaves as they are.
  Mask enclosed(Point origin, Tick tick) const;
  const Firebreaks& firebreaks() const { return firebreaks_; }

 private:
  void require_cells(const Settings& shape, const std::vector<Settings>& chains, double radius) const;
  Vector read_position(const Settings& x, const Settings& y, double cells_per_unit) const;
  std::vector<Vector> read_points(const Settings& points, double cells_per_unit) const;
  Rings read_rings(const Settings& rings, double cells_per_unit) const;
  Shape read_shape(const Settings& table, double cells_per_unit) const;
  std::vector<Rings> read_observed(const Settings& perimeter) const;
  std::vector<Shape> take_condensed(const Settings& input, Tick tick);
  double half_width_of(const Settings& firebreak) const;
  IgnitionSite add_ignition(Shape shape, Tick tick, Milliseconds at_ms);

  Georeference grid_;
  Milliseconds tick_ms_;
  Calendar calendar_;
  InputIndex<Ignition> ignitions_;
  InputIndex<Tick> observations_;
  ObservedParts parts_;
  std::size_t ignitions_added_ = 0;
  Firebreaks firebreaks_;
};

}  // namespace tickgrid::models::fire
