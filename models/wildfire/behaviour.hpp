// How fire behaves at each place and time: Rothermel's equations laid on the map, and worked out once for each kind of
// ground in each period of weather.
#pragma once

#include <optional>
#include <unordered_map>

#include "wildfire/landscape.hpp"
#include "wildfire/polyline.hpp"
#include "wildfire/rothermel.hpp"
#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

/// The shape of a fire on one kind of ground, seen from above.
struct Ellipse {
  Vector gradient;  ///< of the ground's height
  Vector lead;      ///< its dot product with a run is the eccentricity times the run's length towards the head
  double pace = 0;  ///< ms to cross a cell at right angles to the head; infinite if the fuel is too wet
  double head_m_s = 0;
  double heat_kj_m2 = 0;

  double length_on_slope(Vector run) const {
    return std::sqrt(dot(run, run) + dot(gradient, run) * dot(gradient, run));
  }
  double crossing_ms(Vector run) const { return pace * (length_on_slope(run) - dot(lead, run)); }
};

/// How fire runs along a line.
struct Timing {
  /// When it reaches the end, if the present weather holds. That is infinite while some fuel on the way is too wet.
  double due_ms = 0;
  /// The share of the line that it had run when the present period of weather began.
  double progress = 0;
};

class Behaviour {
 public:
  Behaviour(Landscape landscape, const Options& options);

  const Landscape& landscape() const { return landscape_; }
  /// The imported pages under a square and `margin` cells around it.
  std::vector<PageNumber> pages(Square square, int margin) const;

  /// Must be called in each step before what follows.
  void begin_step(const Pages& pages, const Weather& weather, const Period& present);
  /// Enough for ground(), outside a step.
  void use_pages(const Pages& pages) { landscape_.begin_step(pages); }
  /// Must be called when a period is added or changed.
  void forget();

  Ground ground(Vector at) { return landscape_.at(plot_of(at.x), plot_of(at.y)); }

  /// Times fire that has run the share `progress` of a line at `at_ms`. Nothing if some fuel on the line can never
  /// burn. This takes time for each change of weather between then and the arrival, but for those in wet fuel.
  std::optional<Timing> time_along(const Segment& line, double at_ms, double progress = 0);

  /// Byram's intensity where a fire runs in this direction, or at its head if that is zero. Zero if it cannot burn.
  double intensity_kw_m(Vector at, Vector direction, Milliseconds at_ms);

  /// How many past periods of weather time_along() has looked at, which is what it costs.
  std::uint64_t periods_read() const { return periods_read_; }

 private:
  struct Known {
    Ground ground;
    Milliseconds period_ms = kNeverMs;
    Ellipse ellipse;
  };

  /// Nudged, so that a cell whose centre is on the border of a plot lies clearly inside it.
  double in_plots(double cells) const { return cells * plots_per_cell_ + 1e-6; }
  std::int64_t plot_of(double cells) const { return std::int64_t(std::floor(in_plots(cells))); }
  Timing cross(Ground ground, Vector run, double left_ms);
  const Ellipse& ellipse(Ground ground, const Period& period);
  Ellipse work_out(Ground ground, const Period& period);

  Landscape landscape_;
  Options options_;
  double plots_per_cell_;
  const Weather* weather_ = nullptr;
  Period present_;
  std::uint64_t periods_read_ = 0;
  std::vector<Known> ellipses_;  ///< each in the one place that its hash picks
  std::unordered_map<std::uint64_t, FuelBed> fuel_beds_;
};

}  // namespace tickgrid::models::fire
