#include "wildfire/behaviour.hpp"

#include <algorithm>
#include <utility>

#include "wildfire/pair.hpp"

namespace tickgrid::models::fire {
namespace {

/// Each live input starts with an empty table, so that is small until the fire needs more.
constexpr std::size_t kFewestPlots = 1 << 13;
constexpr std::size_t kMostPlots = 1 << 16;
constexpr int kKindBits = 8;
constexpr int kStandBits = 10;
constexpr std::size_t kMostSpans = 4096;
/// A fire that is slower stands still, so that no float of its ellipse underflows.
constexpr double kSlowestPace_ms = 1e15;
constexpr std::size_t kMostFuelBeds = 4096;
constexpr double kKjM2InOneBtuFt2 = 11.356527;

/// A walk along a line through the plots, in both coordinates at once. Progress runs from 0 to 1. Which border comes
/// next cannot be guessed, so that takes no branch.
class PlotWalk {
 public:
  enum Exit { kAcross = 1, kDown, kCorner };

  PlotWalk(Pair from, Pair to) {
    const Pair plot = floor_of(from);
    const Truths crosses = floor_of(to) != plot;
    const Truths onwards = to > from;
    stride_ = where(crosses, 1 / magnitude(to - from));
    next_border_ = magnitude(plot + where(onwards, both(1)) - from) * stride_ + where(~crosses, both(HUGE_VAL));
    place_ = place_of(std::int64_t(plot[0]), std::int64_t(plot[1]));
    across_ = place_of((bits_of(onwards) & 1) * 2 - 1, 0);
    down_ = place_of(0, (bits_of(onwards) & 2) - 1);
  }

  std::int64_t place() const { return place_; }
  /// Where it leaves that plot, or ends.
  double until() const { return least_of(nearest(), both(1))[0]; }
  Exit exit() const { return Exit(bits_of(leaves())); }
  std::int64_t beyond(Exit exit) const { return place_ + (exit & 1) * across_ + (exit >> 1) * down_; }
  void advance() {
    place_ = beyond(exit());
    next_border_ += where(leaves(), stride_);
  }

 private:
  static constexpr double kTie = 1e-9;

  Pair nearest() const { return least_of(next_border_, Pair{next_border_[1], next_border_[0]}); }
  Truths leaves() const { return next_border_ <= nearest() + kTie; }

  Pair stride_;
  Pair next_border_;
  std::int64_t place_;
  std::int64_t across_;
  std::int64_t down_;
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
  if (look_ups_ >= 2 * plots_.size() && plots_.size() < kMostPlots) {
    const std::size_t size = std::max(2 * plots_.size(), kFewestPlots);
    plots_ = std::vector<Known>();  // Both are never held at once.
    plots_.resize(size);
    last_plot_ = size - 1;
    look_ups_ = 0;
  }
  kinds_.resize(std::size_t{1} << kKindBits);
  stands_.resize(std::size_t{1} << kStandBits);
}

void Behaviour::forget() {
  plots_.clear();
  kinds_.clear();
  stands_.clear();
  spans_.clear();
  fuel_beds_.clear();
}

Span Behaviour::find_span(Milliseconds at_ms) {
  if (spans_.size() == kMostSpans) spans_.clear();
  auto span = std::ranges::upper_bound(spans_, double(at_ms), {}, &Span::end_ms);
  if (span == spans_.end() || span->start_ms > at_ms) {
    weather_->any_past_period(at_ms, present_.start_ms, [&](const Period& period, double end_ms) {
      span = spans_.insert(span, {period.start_ms, period.moisture_ends_ms, end_ms});
      return true;
    });
  }
  last_span_ = span - spans_.begin();
  return *span;
}

[[gnu::always_inline]] inline Behaviour::Plot Behaviour::plot_at(std::int64_t place) {
  const std::int64_t column = std::int32_t(place);
  const std::int64_t row = (place - column) >> 32;
  return {landscape_.at(column, row), landscape_.zone_of(column, row)};
}

[[gnu::always_inline]] inline std::optional<Timing> Behaviour::walk(const Segment& line, double at_ms, double progress,
                                                                    auto crossing_ms) {
  const Vector whole = line.to - line.from;
  PlotWalk plots(in_plots(pair_of(line.from)), in_plots(pair_of(line.to)));
  while (progress > 0 && plots.until() <= progress) plots.advance();
  Timing timing{at_ms, progress};
  Span span = span_at(at_ms);
  for (double from = progress;; plots.advance()) {
    const double until = plots.until();
    const Known& plot = known(plots.place(), span.start_ms);
    if (!plot.burns()) return std::nullopt;
    if (until > from) [[likely]] {
      const Vector run = whole * (until - from);
      const double due_ms = timing.due_ms + crossing_ms(plot.ellipse, run);
      if (due_ms >= span.start_ms && (span.is_present() || due_ms < span.end_ms)) [[likely]] {
        timing = {due_ms, span.is_present() ? timing.progress : timing.progress + (until - from)};
      } else {
        const Timing crossed = cross(plots.place(), run, timing.due_ms, crossing_ms);
        timing = {crossed.due_ms, timing.progress + crossed.progress * (until - from)};
        span = span_at(timing.due_ms);
      }
    }
    if (until == 1) return timing;
    from = until;
    // Roads and rivers are often drawn as plots that touch only at their corners.
    if (plots.exit() == PlotWalk::kCorner && !burns(plot_at(plots.beyond(PlotWalk::kAcross)).ground) &&
        !burns(plot_at(plots.beyond(PlotWalk::kDown)).ground)) {
      return std::nullopt;
    }
  }
}

/// A run within one plot, during which the weather changes.
[[gnu::always_inline]] inline Timing Behaviour::cross(std::int64_t place, Vector run, double left_ms,
                                                      auto crossing_ms) {
  double share_left = 1;
  for (double time_ms = left_ms;;) {
    const Span span = span_at(time_ms);
    const double needed_ms = crossing_ms(known(place, span.start_ms).ellipse, run);
    if (span.is_present()) return {time_ms + needed_ms, 1 - share_left};
    if (needed_ms == HUGE_VAL) {
      time_ms = wet_until_ms(span);
      continue;
    }
    if (time_ms + needed_ms <= span.end_ms) return {time_ms + needed_ms, 1};
    const double rest = 1 - (span.end_ms - time_ms) / needed_ms;
    run = run * rest;
    share_left *= rest;
    time_ms = span.end_ms;
    if (run == Vector{}) return {time_ms, 1};
  }
}

std::optional<Timing> Behaviour::time_along(const Segment& line, double at_ms) {
  return walk(line, at_ms, 0, [](const Ellipse& shape, Vector run) { return shape.crossing_ms(run); });
}

std::optional<Timing> Behaviour::time_front(const Segment& line, Vector normal, double at_ms, double progress) {
  return walk(line, at_ms, progress, [normal](const Ellipse& shape, Vector run) {
    return shape.is_too_wet() ? HUGE_VAL : dot(normal, run) / shape.speed_facing(normal);
  });
}

const Behaviour::Known& Behaviour::known_at(Vector at, Milliseconds at_ms) {
  return known(place_at(at), span_at(at_ms).start_ms);
}

const Ellipse& Behaviour::ellipse_at(Vector at, Milliseconds at_ms) { return known_at(at, at_ms).ellipse; }

bool Behaviour::can_burn(Vector at, Milliseconds at_ms) {
  const Known& fire = known_at(at, at_ms);
  return fire.burns() && !fire.ellipse.is_too_wet();
}

Flames Behaviour::flames(Vector at, Vector direction, Milliseconds at_ms) {
  const Known& fire = known_at(at, at_ms);
  if (!fire.burns() || fire.ellipse.is_too_wet()) return {};
  const auto head = [&] { return head_of(plot_at(fire.place), fire.period_ms); };
  const double front_m_s = direction == Vector{} ? head().spread.head_m_s()
                                                 : options_.cell_m * 1000 / fire.ellipse.front_crossing_ms(direction);
  if (fire.ground.has_crowns()) {
    const Crowns crowns(fire.ground, options_.foliar_moisture_pct, fire.heat_kj_m2);
    if (crowns.catch_from(front_m_s)) return crowns.flames(front_m_s, head().surface_m_s);
  }
  return {front_m_s, fire.heat_kj_m2 * front_m_s, FireType::surface};
}

double Behaviour::front_m_s(Vector at, double intensity_kw_m, Milliseconds at_ms) {
  const double heat_kj_m2 = known_at(at, at_ms).heat_kj_m2;
  return heat_kj_m2 > 0 ? intensity_kw_m / heat_kj_m2 : 0;
}

Conditions Behaviour::weather_in(std::uint32_t zone, const Period& period) const {
  Conditions here{landscape_.turned_for(zone, period.wind_m_s), period.moisture_pct};
  if (period.band == 0) return here;
  const LocalWeather local = landscape_.weather_in(zone, period.band);
  if (!period.wind_is_live)
    here.wind_m_s = landscape_.turned_for(zone, heading_of<3600>(local.wind_to_tenths_deg) * (local.wind_cm_s / 100.0));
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

const Behaviour::Stand& Behaviour::stand(Plot plot, bool is_of_crowns, Milliseconds period_ms) {
  const Ground ground = is_of_crowns ? Ground{.fuel = Crowns::kFuel, .canopy_cover_pct = UINT8_MAX} : plot.ground;
  const std::uint64_t key =
      std::uint64_t{period_ms} << 24 | ground.fuel << 16 | ground.canopy_cover_pct << 8 | ground.canopy_height_m;
  Stand& found = stands_[hash_of(key + (std::uint64_t{plot.zone} << 32), kStandBits)];
  if (found.key == key && found.zone == plot.zone) return found;
  const Period period = period_ms < present_.start_ms ? weather_->at(period_ms) : present_;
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

Behaviour::Head Behaviour::head_of(Plot plot, Milliseconds period_ms) {
  const Stand& level = stand(plot, false, period_ms);
  const Spread surface = spread_in(level, plot.ground);
  Head head{surface, surface.head_m_s(), heat_kj_m2(level.bed.value())};
  if (!plot.ground.has_crowns()) return head;
  const Crowns crowns(plot.ground, options_.foliar_moisture_pct, head.heat_kj_m2);
  if (crowns.catch_from(head.surface_m_s))
    head.spread = crowns.spread(surface, spread_in(stand(plot, true, period_ms), plot.ground));
  return head;
}

Behaviour::Known Behaviour::work_out(Plot plot, Milliseconds period_ms) {
  const auto [spread, surface_m_s, heat] = head_of(plot, period_ms);
  const Slope slope(plot.ground);
  const double head_m_s = spread.head_m_s();
  const double eccentricity = spread.eccentricity();
  const Vector lead =
      (slope.uphill * (spread.direction.x * slope.stretch) + slope.sideways * spread.direction.y) * eccentricity;
  const double pace_ms = head_m_s > 0 ? 1000 * options_.cell_m / (head_m_s * (1 - eccentricity)) : HUGE_VAL;
  return {plot.zone, period_ms, float(heat), plot.ground,
          Ellipse(slope.uphill * slope.rise, lead, pace_ms < kSlowestPace_ms ? pace_ms : HUGE_VAL)};
}

[[gnu::noinline]] void Behaviour::look_up(std::int64_t place, Milliseconds period_ms, Known& into) {
  ++look_ups_;
  const Plot plot = plot_at(place);
  if (!burns(plot.ground)) {
    into = {place, period_ms};
    return;
  }
  const std::uint64_t key = bits_of(plot.ground) + (std::uint64_t{period_ms} << 29) + plot.zone;
  Known& kind = kinds_[hash_of(key, kKindBits)];
  if (bits_of(kind.ground) != bits_of(plot.ground) || kind.period_ms != period_ms || kind.place != plot.zone)
    kind = work_out(plot, period_ms);
  into = kind;
  into.place = place;
}

}  // namespace tickgrid::models::fire
