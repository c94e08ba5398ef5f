// What people do to the land: ignitions and firebreaks, from the scenario or from live inputs.
#pragma once

#include "tickgrid/description.hpp"
#include "tickgrid/kernel.hpp"
#include "wildfire/calendar.hpp"
#include "wildfire/firebreaks.hpp"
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
  void cut_firebreak(const Settings& input, Tick tick);

  bool ignites(Square square, Tick tick) const;
  /// Those of the tick that may touch the square, in the order in which they were added.
  std::vector<const Ignition*> ignitions(Square square, Tick tick) const;
  /// Whether one may touch the square between these times, which are inclusive.
  bool ignites_between(Square square, Milliseconds from_ms, Milliseconds to_ms) const;
  const Firebreaks& firebreaks() const { return firebreaks_; }

 private:
  void require_cells(const Settings& shape, const std::vector<Settings>& chains, double radius) const;
  Vector read_position(const Settings& x, const Settings& y, double cells_per_unit) const;
  std::vector<Vector> read_points(const Settings& points, double cells_per_unit) const;
  Shape read_shape(const Settings& table, double cells_per_unit) const;
  IgnitionSite add_ignition(Shape shape, Tick tick, Milliseconds at_ms);

  Georeference grid_;
  Milliseconds tick_ms_;
  Calendar calendar_;
  InputIndex<Ignition> ignitions_;
  std::size_t ignitions_added_ = 0;
  Firebreaks firebreaks_;
};

}  // namespace tickgrid::models::fire
