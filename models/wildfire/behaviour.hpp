// How fire behaves at each place and time: Rothermel's equations laid on the map, and worked out once for each kind of
// ground in each period and zone of weather.
#pragma once

#include <functional>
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

/// Where a point of the front has got to that always faces the same way, which is Huygens's principle.
struct Ray {
  Vector at;
  double time_ms = 0;
  double radius = 0;  ///< how far sideways it would be if it faced a radian further round
  Vector present_at;  ///< where it was when the present period of weather began
  bool arrived = false;
};

/// Sees each stretch of a ray, of half a cell or more, and returns whether it may go on.
using RayFilter = std::function<bool(const Segment&)>;

class Behaviour {
 public:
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
  /// way at `at_ms`. No fire on such ground is quicker than that, however it tacks.
  std::optional<Timing> time_front(const Segment& line, Vector normal, double at_ms, double progress = 0);
  /// Follows a ray over the ground that it really meets, until it is `distance` further along `normal` or is stopped.
  /// A stretch ends where the ray bends, or after about `longest_stretch` cells.
  Ray follow(Vector from, double left_ms, Vector normal, double distance, double longest_stretch,
             const RayFilter& may_run);

  /// The ground there must be able to burn.
  const Ellipse& ellipse_at(Vector at, Milliseconds at_ms);

  /// Where a fire runs in this direction, or at its head if that is zero. There are none if it cannot burn.
  Flames flames(Vector at, Vector direction, Milliseconds at_ms);
  bool can_burn(Vector at, Milliseconds at_ms);
  /// The speed of the surface fire that had this intensity at that time. The ground there must be able to burn.
  double front_m_s(Vector at, double intensity_kw_m, Milliseconds at_ms);
  Conditions weather_now(Vector at) { return weather_in(plot_at(at).zone, present_); }

  /// How many past periods of weather the timing of paths has looked at, which is what it costs.
  std::uint64_t periods_read() const { return periods_read_; }

 private:
  struct Plot {
    Ground ground;
    std::uint32_t zone = 0;
  };

  struct alignas(64) Known {
    std::uint64_t ground = 0;  ///< its bits
    Milliseconds period_ms = kNeverMs;
    std::uint32_t zone = 0;
    float heat_kj_m2 = 0;  ///< of the surface fire
    Ellipse ellipse;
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

  /// Nudged, so that a cell whose centre is on the border of a plot lies clearly inside it.
  double in_plots(double cells) const { return cells * plots_per_cell_ + 1e-6; }
  std::int64_t plot_of(double cells) const { return floor_of(in_plots(cells)); }
  Plot plot_at(std::int64_t x, std::int64_t y) { return {landscape_.at(x, y), landscape_.zone_of(x, y)}; }
  Plot plot_at(Vector at) { return plot_at(plot_of(at.x), plot_of(at.y)); }
  std::optional<Timing> walk(const Segment& line, double at_ms, double progress, const auto& crossing_ms);
  Timing cross(Plot plot, Vector run, double left_ms, const auto& crossing_ms);
  void read_past(Milliseconds from_ms, const auto& stops_in);
  bool recall(Milliseconds from_ms);
  Period period_at(Milliseconds at_ms);
  const Known& known(Plot plot, const Period& period);
  const Known& known_at(Plot plot, Milliseconds at_ms);
  Conditions weather_in(std::uint32_t zone, const Period& period) const;
  const Stand& stand(Plot plot, bool is_of_crowns, const Period& period);
  const FuelBed& fuel_bed(std::uint8_t fuel, const ByClass& moisture_pct, const Period& period);
  Spread spread_in(const Stand& level, Ground ground) const;
  Head head_of(Plot plot, const Period& period);
  Known work_out(Plot plot, const Period& period);

  Landscape landscape_;
  Options options_;
  double plots_per_cell_;
  const Weather* weather_ = nullptr;
  Period present_;
  std::uint64_t periods_read_ = 0;
  /// Some of the periods before the one that starts at `recent_until_ms_`, from the last backwards.
  std::vector<Period> recent_;
  Milliseconds recent_until_ms_ = 0;
  /// Each of these is in the one place that its hash picks.
  std::vector<Known> ellipses_;
  std::vector<Stand> stands_;
  std::unordered_map<std::uint64_t, FuelBed> fuel_beds_;
};

}  // namespace tickgrid::models::fire
