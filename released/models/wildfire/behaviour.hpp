// How fire behaves at each place and time: Rothermel's equations laid on the map, and worked out once for each plot
// in each period of weather.
#pragma once

#include <optional>
#include <unordered_map>

#include "wildfire/crowns.hpp"
#include "wildfire/ellipse.hpp"
#include "wildfire/landscape.hpp"
#include "wildfire/polyline.hpp"
#include "wildfire/rothermel.hpp"
#include "wildfire/weather.hpp"

namespace tickgrid::models::fire {

/// The wind at the flames, for each metre a second that the weather has. The ground must be able to burn.
double midflame_ft_min(const Options& options, Ground ground);
double in_crowns_ft_min(const Options& options);

/// How fire runs along a line.
struct Timing {
  /// When it reaches the end, if the present weather holds. That is infinite while some fuel on the way is too wet.
  double due_ms = 0;
  /// The share of the line that it had run when the present period of weather began.
  double progress = 0;
};

/// A plot's column and row in one number, so that a step is one addition.
constexpr std::int64_t place_of(std::int64_t column, std::int64_t row) { return column + (row << 32); }

/// When a period of weather holds. The present one has no end.
struct Span {
  Milliseconds start_ms = 0;
  Milliseconds moisture_ends_ms = 0;
  double end_ms = HUGE_VAL;

  bool is_present() const { return end_ms == HUGE_VAL; }
};

class Behaviour {
 public:
  /// One plot in one period. It is valid until the next is asked for.
  struct alignas(64) Known {
    std::int64_t place = 0;
    Milliseconds period_ms = kNeverMs;
    float heat_kj_m2 = 0;  ///< of the surface fire
    Ground ground = {};
    Ellipse ellipse = {};

    bool burns() const { return find_fuel_model(ground.fuel) != nullptr; }
  };

  Behaviour(Landscape landscape, const Options& options);

  const Landscape& landscape() const { return landscape_; }
  /// The imported pages under a square and `margin` cells around it.
  std::vector<PageNumber> pages(Square square, int margin) const;

  /// Must be called in each step before what follows.
  void begin_step(const Pages& pages, const Weather& weather, const Period& present);
  /// Must be called if the weather changes within the step.
  void begin_period(const Period& present) { present_ = present; }
  /// Enough for ground(), outside a step.
  void use_pages(const Pages& pages) { landscape_.begin_step(pages); }
  /// Must be called when a period is added or changed.
  void forget();

  Ground ground(Vector at) { return landscape_.at(plot_of(at.x), plot_of(at.y)); }

  /// Times fire that sets out along a line at `at_ms`. Nothing if some fuel on the line can never
  /// burn. This takes time for each change of weather between then and the arrival, but for those in wet fuel.
  std::optional<Timing> time_along(const Segment& line, double at_ms);
  /// The same for a straight front that faces along the unit vector `normal`, and had got the share `progress` of the
  /// way at `at_ms`; it does not look at the ground behind it. No fire on such ground is quicker than that, however it
  /// tacks.
  std::optional<Timing> time_front(const Segment& line, Vector normal, double at_ms, double progress = 0);

  double plots_per_cell() const { return plots_per_cell_; }
  /// Nudged, so that a cell whose centre is on the border of a plot lies clearly inside it.
  template <class T>
  T in_plots(T cells) const {
    return cells * plots_per_cell_ + 1e-6;
  }
  [[gnu::always_inline]] inline Span span_at(double at_ms);
  /// When a fire in fuel that is too wet in that period need next be looked at. No wind moves it, so the readings of a
  /// whole night can be passed over.
  double wet_until_ms(Span span) const {
    return std::max<double>(span.end_ms, std::min(span.moisture_ends_ms, present_.start_ms));
  }
  /// `period_ms` is the start of a period.
  [[gnu::always_inline]] inline const Known& known(std::int64_t place, Milliseconds period_ms);

  /// The ground there must be able to burn.
  const Ellipse& ellipse_at(Vector at, Milliseconds at_ms);

  /// Where a fire runs in this direction, or at its head if that is zero. There are none if it cannot burn.
  Flames flames(Vector at, Vector direction, Milliseconds at_ms);
  bool can_burn(Vector at, Milliseconds at_ms);
  /// The speed of the surface fire that had this intensity at that time. The ground there must be able to burn.
  double front_m_s(Vector at, double intensity_kw_m, Milliseconds at_ms);
  Conditions weather_now(Vector at) { return weather_in(landscape_.zone_of(plot_of(at.x), plot_of(at.y)), present_); }

  /// How many past periods of weather the timing of paths has looked at, which is what it costs.
  std::uint64_t periods_read() const { return periods_read_; }

 private:
  struct Plot {
    Ground ground;
    std::uint32_t zone = 0;
  };

  /// What one fuel in one shelter has in a period and a zone, whatever the slope.
  struct Stand {
    std::uint64_t key = 0;
    std::uint32_t zone = 0;
    std::optional<FuelBed> bed;
    Vector wind_ft_min;
    double wind_factor = 0;
  };

  struct Head {
    Spread spread;
    double surface_m_s = 0;  ///< if the crowns did not carry it
    double heat_kj_m2 = 0;
  };

  std::int64_t plot_of(double cells) const { return floor_of(in_plots(cells)); }
  std::int64_t place_at(Vector at) const { return place_of(plot_of(at.x), plot_of(at.y)); }
  Plot plot_at(std::int64_t place);
  std::optional<Timing> walk(const Segment& line, double at_ms, double progress, auto crossing_ms);
  Timing cross(std::int64_t place, Vector run, double left_ms, auto crossing_ms);
  Span find_span(Milliseconds at_ms);
  const Known& known_at(Vector at, Milliseconds at_ms);
  Conditions weather_in(std::uint32_t zone, const Period& period) const;
  const Stand& stand(Plot plot, bool is_of_crowns, Milliseconds period_ms);
  const FuelBed& fuel_bed(std::uint8_t fuel, const ByClass& moisture_pct, const Period& period);
  Spread spread_in(const Stand& level, Ground ground) const;
  Head head_of(Plot plot, Milliseconds period_ms);
  Known work_out(Plot plot, Milliseconds period_ms);
  void look_up(std::int64_t place, Milliseconds period_ms, Known& into);

  Landscape landscape_;
  Options options_;
  double plots_per_cell_;
  const Weather* weather_ = nullptr;
  Period present_;
  std::uint64_t periods_read_ = 0;
  /// The past periods that have been asked for, in order, and which was the last.
  std::vector<Span> spans_;
  std::size_t last_span_ = 0;
  /// Each of these is in the one place that its hash picks.
  std::vector<Known> plots_;
  std::vector<Known> kinds_;  ///< by ground, with the zone for a place, since plots may be alike
  std::vector<Stand> stands_;
  std::size_t last_plot_ = 0;  ///< one less than the size of `plots_`
  std::size_t look_ups_ = 0;   ///< since that changed
  std::unordered_map<std::uint64_t, FuelBed> fuel_beds_;
};

Span Behaviour::span_at(double at_ms) {
  constexpr int kMostTries = 8;
  if (!(at_ms < present_.start_ms)) return {present_.start_ms};
  ++periods_read_;
  for (int tries = 0; tries < kMostTries && last_span_ < spans_.size(); ++tries) {
    const Span& span = spans_[last_span_];
    if (at_ms >= span.start_ms && at_ms < span.end_ms) return span;
    at_ms < span.start_ms ? --last_span_ : ++last_span_;
  }
  return find_span(Milliseconds(at_ms));
}

/// The plots of a row lie side by side, and none displaces another of its period that is less than 64 away.
const Behaviour::Known& Behaviour::known(std::int64_t place, Milliseconds period_ms) {
  constexpr std::uint32_t kRowsApart = 2999;
  const std::uint32_t first = period_ms * 0x9e3779b1 >> 16;
  Known& found = plots_[(first + std::uint32_t(place) + std::uint32_t(place >> 32) * kRowsApart) & last_plot_];
  if (found.place != place || found.period_ms != period_ms) [[unlikely]]
    look_up(place, period_ms, found);
  return found;
}

}  // namespace tickgrid::models::fire
