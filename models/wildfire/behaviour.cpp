#include "wildfire/behaviour.hpp"

#include <algorithm>
#include <utility>

namespace tickgrid::models::fire {
namespace {

constexpr int kEllipseBits = 15;
constexpr int kStandBits = 10;
constexpr std::size_t kMostRecentPeriods = 64;
/// A fire that is slower stands still, so that no float of its ellipse underflows.
constexpr double kSlowestPace_ms = 1e15;
constexpr std::size_t kMostFuelBeds = 4096;
constexpr double kKjM2InOneBtuFt2 = 11.356527;

/// One coordinate of a walk along a line through the plots. Progress runs from 0 to 1.
struct Axis {
  Axis(double from, double to) : plot(floor_of(from)), step(to > from ? 1 : -1) {
    if (floor_of(to) == plot) return;
    stride = 1 / std::abs(to - from);
    next_border = std::abs(double(plot + (to > from ? 1 : 0)) - from) * stride;
  }
  void advance() {
    plot += step;
    next_border += stride;
  }

  std::int64_t plot;
  int step;
  double stride = 0;
  double next_border = HUGE_VAL;
};

std::uint64_t bits_of(Ground ground) { return std::bit_cast<std::uint64_t>(ground); }

std::size_t hash_of(std::uint64_t key, int bits) { return key * 0x9e3779b97f4a7c15 >> (64 - bits); }

bool burns(Ground ground) { return find_fuel_model(ground.fuel) != nullptr; }

double heat_kj_m2(const FuelBed& bed) { return bed.reaction_btu_ft2_min() * bed.residence_min() * kKjM2InOneBtuFt2; }

/// The lie of a plot.
struct Slope {
  explicit Slope(Ground ground) : uphill(heading_of<360>(ground.aspect_deg + 180)), sideways{-uphill.y, uphill.x} {
    const Vector tilt = heading_of<360>(ground.slope_deg);
    stretch = -1 / tilt.y;
    rise = tilt.x * stretch;
  }

  Vector uphill;
  Vector sideways;
  double stretch = 1;  ///< the length along the ground of a unit on the map
  double rise = 0;
};

/// One coordinate of a ray, in plots.
struct RayAxis {
  double until_border_ms(double speed) const {
    return speed == 0 ? HUGE_VAL : std::max(0.0, (double(plot + (speed > 0 ? 1 : 0)) - at) / speed);
  }
  void enter_next(double speed) {
    at = double(plot + (speed > 0 ? 1 : 0));
    entered = speed > 0 ? 1 : -1;
    plot += entered;
  }
  void move(double distance) {
    at += distance;
    if (distance != 0) entered = 0;
  }
  bool would_turn_back(double speed) const { return speed * entered < 0; }

  double at;
  std::int64_t plot = floor_of(at);
  int entered = 0;  ///< the way that it crossed the border on which it stands, if any
};

}  // namespace

double midflame_ft_min(const Options& options, Ground ground) {
  if (options.wind_is_midflame) return 60 / kFoot_m;
  const double shelter =
      options.wind_to_20ft *
      wind_adjustment(*find_fuel_model(ground.fuel), ground.canopy_cover_pct / 100.0, ground.canopy_height_m / kFoot_m);
  return shelter * 60 / kFoot_m;
}

double in_crowns_ft_min(const Options& options) {
  return (options.wind_is_midflame ? 1 : Crowns::kWindShare * options.wind_to_20ft) * 60 / kFoot_m;
}

Behaviour::Behaviour(Landscape landscape, const Options& options)
    : landscape_(std::move(landscape)),
      options_(options),
      plots_per_cell_(options.cell_m / landscape_.place().cell_m) {}

std::vector<PageNumber> Behaviour::pages(Square square, int margin) const {
  const auto plot = [&](std::int64_t cell) { return plot_of(double(cell)); };
  return landscape_.pages(plot(square.x - margin) - 1, plot(square.y - margin) - 1,
                          plot(square.x + square.side + margin) + 1, plot(square.y + square.side + margin) + 1);
}

void Behaviour::begin_step(const Pages& pages, const Weather& weather, const Period& present) {
  landscape_.begin_step(pages);
  weather_ = &weather;
  present_ = present;
  ellipses_.resize(std::size_t{1} << kEllipseBits);
  stands_.resize(std::size_t{1} << kStandBits);
}

void Behaviour::forget() {
  ellipses_.clear();
  stands_.clear();
  recent_.clear();
  fuel_beds_.clear();
}

[[gnu::always_inline]] inline const Behaviour::Known& Behaviour::known(Plot plot, const Period& period) {
  const std::uint64_t ground = bits_of(plot.ground);
  Known& found = ellipses_[hash_of(ground + (std::uint64_t{period.start_ms} << 29) + plot.zone, kEllipseBits)];
  if (found.ground != ground || found.period_ms != period.start_ms || found.zone != plot.zone) [[unlikely]]
    found = work_out(plot, period);
  return found;
}

/// Like Weather::any_past_period() up to the present, but with no search unless it goes far back.
[[gnu::always_inline]] inline void Behaviour::read_past(Milliseconds from_ms, const auto& stops_in) {
  if (recent_until_ms_ != present_.start_ms || recent_.empty() || from_ms < recent_.back().start_ms) [[unlikely]] {
    if (!recall(from_ms)) {
      weather_->any_past_period(from_ms, present_.start_ms,
                                std::function<bool(const Period&, double)>(std::cref(stops_in)));
      return;
    }
  }
  std::size_t n = 0;
  while (recent_[n].start_ms > from_ms) ++n;
  while (!stops_in(recent_[n], n > 0 ? recent_[n - 1].start_ms : present_.start_ms) && n > 0) --n;
}

/// Returns whether the recent periods now go back to that time.
bool Behaviour::recall(Milliseconds from_ms) {
  if (std::exchange(recent_until_ms_, present_.start_ms) != present_.start_ms) recent_.clear();
  const auto oldest_ms = [&] { return recent_.empty() ? present_.start_ms : recent_.back().start_ms; };
  while (oldest_ms() > from_ms && recent_.size() < kMostRecentPeriods) recent_.push_back(weather_->at(oldest_ms() - 1));
  return oldest_ms() <= from_ms;
}

std::optional<Timing> Behaviour::walk(const Segment& line, double at_ms, double progress, const auto& crossing_ms) {
  constexpr double kTie = 1e-9;
  Axis x(in_plots(line.from.x), in_plots(line.to.x));
  Axis y(in_plots(line.from.y), in_plots(line.to.y));
  Timing timing{at_ms, progress};
  for (double done = 0;;) {
    const double until = std::min(std::min(x.next_border, y.next_border), 1.0);
    const Plot plot = plot_at(x.plot, y.plot);
    if (!burns(plot.ground)) return std::nullopt;
    if (const double from = std::max(done, progress); until > from) {
      const Vector run = (line.to - line.from) * (until - from);
      if (timing.due_ms >= present_.start_ms) {
        timing.due_ms += crossing_ms(known(plot, present_).ellipse, run);
      } else {
        const Timing crossed = cross(plot, run, timing.due_ms, crossing_ms);
        timing = {crossed.due_ms, timing.progress + crossed.progress * (until - from)};
      }
    }
    if (until == 1) return timing;
    done = until;

    const bool across = x.next_border <= until + kTie;
    const bool down = y.next_border <= until + kTie;
    // Roads and rivers are often drawn as plots that touch only at their corners.
    if (across && down && !burns(landscape_.at(x.plot + x.step, y.plot)) &&
        !burns(landscape_.at(x.plot, y.plot + y.step))) {
      return std::nullopt;
    }
    if (across) x.advance();
    if (down) y.advance();
  }
}

Timing Behaviour::cross(Plot plot, Vector run, double left_ms, const auto& crossing_ms) {
  double time_ms = left_ms;
  double share_left = 1;
  bool arrives = false;
  const auto stops_in = [&](const Period& period, double end_ms) {
    ++periods_read_;
    const double needed_ms = crossing_ms(known(plot, period).ellipse, run);
    // No wind moves a fire in wet fuel, so the readings of a whole night can be passed over.
    if (needed_ms == HUGE_VAL && period.moisture_ends_ms > end_ms) {
      time_ms = std::min(period.moisture_ends_ms, present_.start_ms);
      return true;
    }
    if (time_ms + needed_ms <= end_ms) {
      time_ms += needed_ms;
      return arrives = true;
    }
    const double rest = 1 - (end_ms - time_ms) / needed_ms;
    run = run * rest;
    share_left *= rest;
    time_ms = end_ms;
    return arrives = run == Vector{};
  };
  while (!arrives && time_ms < present_.start_ms) read_past(Milliseconds(time_ms), stops_in);
  if (arrives) return {time_ms, 1};
  return {time_ms + crossing_ms(known(plot, present_).ellipse, run), 1 - share_left};
}

std::optional<Timing> Behaviour::time_along(const Segment& line, double at_ms) {
  return walk(line, at_ms, 0, [](const Ellipse& shape, Vector run) { return shape.crossing_ms(run); });
}

std::optional<Timing> Behaviour::time_front(const Segment& line, Vector normal, double at_ms, double progress) {
  return walk(line, at_ms, progress, [&](const Ellipse& shape, Vector run) {
    return shape.is_too_wet() ? HUGE_VAL : dot(normal, run) / shape.speed_facing(normal);
  });
}

Ray Behaviour::follow(Vector from, double left_ms, Vector normal, double distance, double longest_stretch,
                      const RayFilter& may_run) {
  constexpr double kStretch = 0.5;
  Ray ray{.at = from, .time_ms = left_ms, .present_at = from};
  RayAxis x{in_plots(from.x)};
  RayAxis y{in_plots(from.y)};
  Vector checked = from;
  int borders_left = 256;  // Four plots can hand a ray round their corner for ever.
  bool stopped = false;

  // Runs to the end of the period, of the plot or of a stretch, whichever is first.
  const auto run_on = [&](const Ellipse& shape, double end_ms) {
    auto [velocity, radius] = shape.facing(normal);
    if (x.would_turn_back(velocity.x) || y.would_turn_back(velocity.y)) {
      // Two plots drive it towards each other, so it runs along their border.
      const Vector along{x.would_turn_back(velocity.x) ? 0 : velocity.x,
                         y.would_turn_back(velocity.y) ? 0 : velocity.y};
      if (dot(along, normal) <= 0) return false;
      velocity = along * (1 / shape.crossing_ms(along));
    }
    const Vector plots = velocity * plots_per_cell_;
    const double across_ms = x.until_border_ms(plots.x);
    const double down_ms = y.until_border_ms(plots.y);
    const double arrives_ms = std::max(0.0, distance - dot(ray.at - from, normal)) / dot(velocity, normal);
    const double stretch_ms = longest_stretch / (std::abs(velocity.x) + std::abs(velocity.y));
    const double step_ms =
        std::min(std::min(std::min(across_ms, down_ms), std::min(arrives_ms, stretch_ms)), end_ms - ray.time_ms);

    ray.at = ray.at + velocity * step_ms;
    ray.radius += radius * step_ms;
    ray.time_ms = step_ms == end_ms - ray.time_ms ? end_ms : ray.time_ms + step_ms;
    x.move(plots.x * step_ms);
    y.move(plots.y * step_ms);
    if (const Vector stretch = ray.at - checked; step_ms == arrives_ms || dot(stretch, stretch) > kStretch * kStretch) {
      if (!may_run({std::exchange(checked, ray.at), ray.at})) return false;
    }
    ray.arrived = step_ms == arrives_ms;
    if (ray.arrived || (step_ms != across_ms && step_ms != down_ms)) return !ray.arrived;
    step_ms == across_ms ? x.enter_next(plots.x) : y.enter_next(plots.y);
    return --borders_left > 0;
  };
  const auto stops_in = [&](const Period& period, double end_ms) {
    ++periods_read_;
    while (!stopped && ray.time_ms < end_ms) {
      const Plot plot = plot_at(x.plot, y.plot);
      if (!burns(plot.ground)) return stopped = true;
      const Ellipse& shape = known(plot, period).ellipse;
      if (shape.is_too_wet()) {
        ray.time_ms = std::max<double>(end_ms, std::min(period.moisture_ends_ms, present_.start_ms));
        return ray.time_ms > end_ms;
      }
      stopped = !run_on(shape, end_ms);
    }
    return stopped;
  };
  while (!stopped && ray.time_ms < present_.start_ms) read_past(Milliseconds(ray.time_ms), stops_in);
  ray.present_at = ray.at;
  stops_in(present_, HUGE_VAL);
  return ray;
}

Period Behaviour::period_at(Milliseconds at_ms) {
  if (at_ms >= present_.start_ms) return present_;
  if (!recall(at_ms)) return weather_->at(at_ms);
  return *std::ranges::find_if(recent_, [&](const Period& period) { return period.start_ms <= at_ms; });
}

const Behaviour::Known& Behaviour::known_at(Plot plot, Milliseconds at_ms) {
  return at_ms >= present_.start_ms ? known(plot, present_) : known(plot, period_at(at_ms));
}

const Ellipse& Behaviour::ellipse_at(Vector at, Milliseconds at_ms) { return known_at(plot_at(at), at_ms).ellipse; }

bool Behaviour::can_burn(Vector at, Milliseconds at_ms) {
  const Plot plot = plot_at(at);
  return burns(plot.ground) && !known_at(plot, at_ms).ellipse.is_too_wet();
}

Flames Behaviour::flames(Vector at, Vector direction, Milliseconds at_ms) {
  const Plot plot = plot_at(at);
  if (!burns(plot.ground)) return {};
  const Known& fire = known_at(plot, at_ms);
  if (fire.ellipse.is_too_wet()) return {};
  const auto head = [&] { return head_of(plot, period_at(at_ms)); };
  const double front_m_s = direction == Vector{} ? head().spread.head_m_s()
                                                 : options_.cell_m * 1000 / fire.ellipse.front_crossing_ms(direction);
  if (plot.ground.has_crowns()) {
    const Crowns crowns(plot.ground, options_.foliar_moisture_pct, fire.heat_kj_m2);
    if (crowns.catch_from(front_m_s)) return crowns.flames(front_m_s, head().surface_m_s);
  }
  return {front_m_s, fire.heat_kj_m2 * front_m_s, FireType::surface};
}

double Behaviour::front_m_s(Vector at, double intensity_kw_m, Milliseconds at_ms) {
  const double heat_kj_m2 = known_at(plot_at(at), at_ms).heat_kj_m2;
  return heat_kj_m2 > 0 ? intensity_kw_m / heat_kj_m2 : 0;
}

Conditions Behaviour::weather_in(std::uint32_t zone, const Period& period) const {
  Conditions here{period.wind_m_s, period.moisture_pct};
  if (period.band == 0) return here;
  const LocalWeather local = landscape_.weather_in(zone, period.band);
  if (!period.wind_is_live) here.wind_m_s = heading_of<3600>(local.wind_to_tenths_deg) * (local.wind_cm_s / 100.0);
  for (const FuelClass dead : {kDead1h, kDead10h, kDead100h})
    here.moisture_pct[dead] = local.dead_moisture_tenths_pct[dead] / 10.0;
  if (!period.is_varied) return here;
  const Variation& variation = weather_->variation();
  return {period.wind_is_live ? here.wind_m_s : variation.wind_m_s(here.wind_m_s),
          variation.moisture_pct(here.moisture_pct)};
}

/// The live fuels of all bands are alike.
const FuelBed& Behaviour::fuel_bed(std::uint8_t fuel, const ByClass& moisture_pct, const Period& period) {
  if (fuel_beds_.size() > kMostFuelBeds) fuel_beds_.clear();
  const auto tenths = [&](FuelClass dead) { return std::uint64_t(nearest_to(moisture_pct[dead] * 10)); };
  const std::uint64_t moisture =
      period.band == 0 ? period.moisture_ends_ms : tenths(kDead1h) << 32 | tenths(kDead10h) << 16 | tenths(kDead100h);
  return fuel_beds_.try_emplace(moisture << 8 | fuel, *find_fuel_model(fuel), moisture_pct).first->second;
}

const Behaviour::Stand& Behaviour::stand(Plot plot, bool is_of_crowns, const Period& period) {
  const Ground ground = is_of_crowns ? Ground{.fuel = Crowns::kFuel, .canopy_cover_pct = UINT8_MAX} : plot.ground;
  const std::uint64_t key =
      std::uint64_t{period.start_ms} << 24 | ground.fuel << 16 | ground.canopy_cover_pct << 8 | ground.canopy_height_m;
  Stand& found = stands_[hash_of(key + (std::uint64_t{plot.zone} << 32), kStandBits)];
  if (found.key == key && found.zone == plot.zone) return found;
  const Conditions weather = weather_in(plot.zone, period);
  const FuelBed& bed = fuel_bed(ground.fuel, weather.moisture_pct, period);
  const Vector wind_ft_min =
      weather.wind_m_s * (is_of_crowns ? in_crowns_ft_min(options_) : midflame_ft_min(options_, ground));
  return found = {key, plot.zone, bed, wind_ft_min, bed.wind_factor(length(wind_ft_min))};
}

Spread Behaviour::spread_in(const Stand& level, Ground ground) const {
  const Slope slope(ground);
  const Vector wind_ft_min{dot(level.wind_ft_min, slope.uphill), dot(level.wind_ft_min, slope.sideways)};
  return level.bed.value().spread({wind_ft_min, slope.rise, options_.wind_limit}, level.wind_factor);
}

Behaviour::Head Behaviour::head_of(Plot plot, const Period& period) {
  const Stand& level = stand(plot, false, period);
  const Spread surface = spread_in(level, plot.ground);
  Head head{surface, surface.head_m_s(), heat_kj_m2(level.bed.value())};
  if (!plot.ground.has_crowns()) return head;
  const Crowns crowns(plot.ground, options_.foliar_moisture_pct, head.heat_kj_m2);
  if (crowns.catch_from(head.surface_m_s))
    head.spread = crowns.spread(surface, spread_in(stand(plot, true, period), plot.ground));
  return head;
}

[[gnu::noinline]] Behaviour::Known Behaviour::work_out(Plot plot, const Period& period) {
  const auto [spread, surface_m_s, heat] = head_of(plot, period);
  const Slope slope(plot.ground);
  const double head_m_s = spread.head_m_s();
  const double eccentricity = spread.eccentricity();
  const Vector lead =
      (slope.uphill * (spread.direction.x * slope.stretch) + slope.sideways * spread.direction.y) * eccentricity;
  const double pace_ms = head_m_s > 0 ? 1000 * options_.cell_m / (head_m_s * (1 - eccentricity)) : HUGE_VAL;
  return {bits_of(plot.ground), period.start_ms, plot.zone, float(heat),
          Ellipse(slope.uphill * slope.rise, lead, pace_ms < kSlowestPace_ms ? pace_ms : HUGE_VAL)};
}

}  // namespace tickgrid::models::fire
