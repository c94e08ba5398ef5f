// How fire behaves at each place and time: Rothermel's equations in the map's coordinates. The results are cached for
// each kind of ground in each period of weather.
#pragma once

#include <optional>
#include <unordered_map>

#include "wildfire/landscape.hpp"
#include "wildfire/polyline.hpp"
#include "wildfire/rothermel.hpp"
#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

/// The shape of a fire on one kind of ground, seen from above. A `run` is a displacement of the fire, in cells.
struct Ellipse {
  Vector gradient;      ///< the gradient of the ground's elevation
  Vector lead;          ///< dot(lead, run) is the eccentricity times the run's component towards the head
  double flank_ms = 0;  ///< the time to cross a cell at right angles to the head; infinite if the fuel is too wet
  double head_m_s = 0;
  double heat_kj_m2 = 0;

  double length_on_slope(Vector run) const {
    return std::sqrt(dot(run, run) + dot(gradient, run) * dot(gradient, run));
  }
  double crossing_ms(Vector run) const { return flank_ms * (length_on_slope(run) - dot(lead, run)); }
};

/// How fire runs along a line.
struct Timing {
  /// When the fire reaches the end, if the weather does not change. It is infinite while fuel on the line is too wet.
  double due_ms = 0;
  /// The share of the line that the fire had run when the present period of weather began.
  double progress = 0;
};

class Behaviour {
 public:
  Behaviour(Landscape landscape, const Options& options);

  const Landscape& landscape() const { return landscape_; }
  /// The imported pages under a square and `margin` cells around it.
  std::vector<PageNumber> pages(Square square, int margin) const;

  /// Must be called in each step, before any of the functions below.
  void begin_step(const Pages& pages, const Weather& weather, const Period& present);
  /// Clears the caches. Must be called when a period of weather is added or changed.
  void clear_caches();

  Ground ground(Vector at) { return landscape_.at(plot_of(at.x), plot_of(at.y)); }

  /// Computes when fire reaches the end of a line, given that it had run the share `progress` of it at `at_ms`. Returns
  /// nothing if some fuel on the line can never burn. The cost grows with the changes of weather since `at_ms`.
  std::optional<Timing> time_along(const Segment& line, double at_ms, double progress = 0);

  /// Byram's intensity for a fire that runs in `direction`, or for the head fire if `direction` is the zero vector.
  /// Returns zero if the ground cannot burn.
  double intensity_kw_m(Vector at, Vector direction, Milliseconds at_ms);

 private:
  struct CacheEntry {
    Ground ground;
    Milliseconds period_ms = kNeverMs;
    Ellipse ellipse;
  };

  /// The small offset keeps rounding from deciding the plot of a cell whose centre is on the border between two.
  double in_plots(double cells) const { return cells * plots_per_cell_ + 1e-6; }
  std::int64_t plot_of(double cells) const { return std::int64_t(std::floor(in_plots(cells))); }
  Timing cross(Ground ground, Vector run, double left_ms);
  const Ellipse& ellipse(Ground ground, const Period& period);
  Ellipse compute_ellipse(Ground ground, const Period& period);

  Landscape landscape_;
  Options options_;
  double plots_per_cell_;
  const Weather* weather_ = nullptr;
  Period present_;
  std::vector<CacheEntry> ellipses_;  ///< a direct-mapped cache
  std::unordered_map<std::uint64_t, FuelBed> fuel_beds_;
};

}  // namespace tickgrid::models::fire
