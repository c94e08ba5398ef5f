// What people do to the land: ignitions and firebreaks, from the scenario or from live inputs.
#pragma once

#include "tickgrid/description.hpp"
#include "tickgrid/kernel.hpp"
#include "wildfire/calendar.hpp"
#include "wildfire/firebreaks.hpp"
#include "wildfire/geojson.hpp"
#include "wildfire/observed_parts.hpp"
#include "wildfire/options.hpp"
#include "wildfire/rim_ages.hpp"
#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {

struct Ignition {
  Shape shape;
  Milliseconds at_ms = 0;
  std::size_t number = 0;  ///< how many were added before it
  bool is_observed = false;
  std::uint32_t fire_age_s = 0;  ///< of an exported perimeter that has lost the ages of its rim
};

class Events {
 public:
  Events(Georeference grid, Milliseconds tick_ms, Calendar calendar);

  /// Refuses a new ignition whose positions are not cells of the landscape.
  void require_cells(const Settings& ignition) const;
  /// One of the scenario's, whose positions are in units of `cells_per_unit` cells.
  Ignition schedule_ignition(const Settings& table, double cells_per_unit, std::uint32_t fire_age_s);
  /// One of the import's `earlier_rims`.
  void add_rim_ages(const Settings& rim);
  /// What ignite() would add.
  Ignition read_live_ignition(const Settings& input, Tick tick) const;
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
  /// The cells of a tile that it takes. One that lies beside a firebreak burns on its own side, however wide the cells.
  Shape::Cover cover(const Ignition& ignition, Point origin) const;
  std::optional<Tick> latest_observation(Tick by) const {
    const Observed* last = observations_.latest_by(by);
    return last != nullptr ? std::optional(last->tick) : std::nullopt;
  }
  bool observes(Tick tick) const { return latest_observation(tick) == tick; }
  /// The cells of a tile that an observation or an ignition of that moment holds.
  Mask cells_lit(Point origin, Milliseconds at_ms) const;
  /// Whether any ignition is a run's exported perimeter.
  bool has_earlier_fire() const { return has_earlier_fire_; }
  const RimAges& rim_ages() const { return *rim_ages_; }
  const Firebreaks& firebreaks() const { return firebreaks_; }

 private:
  struct Observed {
    Tick tick = 0;
    std::size_t first_ignition = 0;
  };

  Milliseconds time_of(const Settings& ignition) const;
  bool may_light(const Ignition& ignition, Square square, Tick tick) const;
  void require_cells(const Settings& shape, const std::vector<Settings>& chains, double radius) const;
  void require_rings_of_cells(const Settings& perimeter, double radius) const;
  void require_present(const Settings& perimeter, std::span<const double> seen_s, Tick tick) const;
  Vector read_position(const Settings& x, const Settings& y, double cells_per_unit) const;
  std::vector<Vector> read_points(const Settings& points, double cells_per_unit) const;
  Rings read_rings(const Settings& rings, double cells_per_unit) const;
  Shape read_shape(const Settings& table, double cells_per_unit) const;
  std::vector<Rings> read_observed(const Settings& perimeter) const;
  std::vector<Shape> take_condensed(const Settings& input, Tick tick);
  double half_width_of(const Settings& firebreak) const;
  /// Gives it its number.
  IgnitionSite add_ignition(Ignition ignition);

  Georeference grid_;
  Milliseconds tick_ms_;
  Calendar calendar_;
  InputIndex<Ignition> ignitions_;
  InputIndex<Observed> observations_;
  ObservedParts parts_;
  std::shared_ptr<RimAges> rim_ages_ = std::make_shared<RimAges>();  ///< No input changes them.
  bool has_earlier_fire_ = false;
  std::size_t ignitions_added_ = 0;
  std::size_t scheduled_ = 0;  ///< how many are the scenario's, which come first
  Firebreaks firebreaks_;
};

}  // namespace tickgrid::models::fire
