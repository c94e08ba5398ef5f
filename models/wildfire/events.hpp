// What people do to the land: ignitions and firebreaks, from the scenario or from live inputs.
#pragma once

#include <map>
#include <ranges>

#include "tickgrid/description.hpp"
#include "wildfire/options.hpp"
#include "wildfire/shape.hpp"

namespace tickgrid::models::fire {

struct Ignition {
  Shape shape;
  Milliseconds at_ms = 0;
};

/// One straight piece. No cell within its half width burns, and only embers cross it.
struct Firebreak {
  Segment line;
  double half_width = 0;
  Tick from_tick = 0;
};

class Events {
 public:
  /// `start_time` is the weather's.
  Events(Georeference grid, Milliseconds tick_ms, std::optional<std::int64_t> start_time);

  /// One of the scenario's, whose positions are in units of `cells_per_unit` cells.
  void schedule_ignition(const Settings& table, double cells_per_unit);
  void ignite(const Settings& input, Tick tick);
  void cut_firebreak(const Settings& input, Tick tick);

  auto ignitions(Tick tick) const {
    const auto [first, end] = ignitions_.equal_range(tick);
    return std::ranges::subrange(first, end) | std::views::values;
  }
  const std::vector<Firebreak>& firebreaks() const { return firebreaks_; }

 private:
  Vector read_position(const Settings& x, const Settings& y, double cells_per_unit) const;
  std::vector<Segment> read_line(const Settings& points, double cells_per_unit) const;
  Shape read_shape(const Settings& table, double cells_per_unit) const;

  Georeference grid_;
  Milliseconds tick_ms_;
  std::optional<std::int64_t> start_time_;
  std::multimap<Tick, Ignition> ignitions_;
  std::vector<Firebreak> firebreaks_;
};

}  // namespace tickgrid::models::fire
