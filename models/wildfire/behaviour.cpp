#include "wildfire/behaviour.hpp"

#include <algorithm>
#include <cstring>

namespace tickgrid::models::fire {
namespace {

constexpr int kEllipseBits = 13;
constexpr std::size_t kMostFuelBeds = 4096;
constexpr double kKjM2InOneBtuFt2 = 11.356527;

/// One coordinate of a walk along a line through the plots. Progress runs from 0 to 1.
struct Axis {
  Axis(double from, double to) : plot(std::int64_t(std::floor(from))), step(to > from ? 1 : -1) {
    if (to == from) return;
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

bool burns(Ground ground) { return find_fuel_model(ground.fuel) != nullptr; }

}  // namespace

Behaviour::Behaviour(Landscape landscape, const Options& options)
    : landscape_(std::move(landscape)),
      options_(options),
      plots_per_cell_(options.cell_m / landscape_.place().cell_m) {}

std::vector<PageNumber> Behaviour::pages(Square square, int margin) const {
  const auto plot = [&](std::int64_t cell) { return plot_of(double(cell)); };
  return landscape_.pages(plot(square.x - margin) - 1, plot(square.y - margin) - 1,
                          plot(square.x + square.side + margin) + 1, plot(square.y + square.side + margin) + 1);
}

void Behaviour::begin_step(const Pages& pages, std::span<const Period> periods) {
  landscape_.begin_step(pages);
  periods_ = periods;
  ellipses_.resize(std::size_t{1} << kEllipseBits);
}

void Behaviour::forget() {
  ellipses_.clear();
  fuel_beds_.clear();
}

std::size_t Behaviour::period_at(double time_ms) const {
  std::size_t period = periods_.size() - 1;
  while (periods_[period].start_ms > time_ms) --period;
  return period;
}

std::optional<double> Behaviour::arrival_ms(const Segment& line, double left_ms) {
  constexpr double kTie = 1e-9;
  Axis x(in_plots(line.from.x), in_plots(line.to.x));
  Axis y(in_plots(line.from.y), in_plots(line.to.y));
  double time_ms = left_ms;
  for (double done = 0;;) {
    const double until = std::min({x.next_border, y.next_border, 1.0});
    const Ground ground = landscape_.at(x.plot, y.plot);
    if (!burns(ground)) return std::nullopt;
    if (until > done) time_ms = cross_ms(ground, (line.to - line.from) * (until - done), time_ms);
    if (until == 1) return time_ms;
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

double Behaviour::cross_ms(Ground ground, Vector run, double left_ms) {
  for (std::size_t period = period_at(left_ms);; ++period) {
    const double needed_ms = ellipse(ground, periods_[period]).crossing_ms(run);
    if (period + 1 == periods_.size()) return left_ms + needed_ms;
    const double change_ms = periods_[period + 1].start_ms;
    if (left_ms + needed_ms <= change_ms) return left_ms + needed_ms;
    run = run * (1 - (change_ms - left_ms) / needed_ms);
    left_ms = change_ms;
    if (run == Vector{}) return left_ms;
  }
}

double Behaviour::intensity_kw_m(Vector at, Vector direction, Milliseconds at_ms) {
  if (!burns(ground(at))) return 0;
  const Ellipse& shape = ellipse(ground(at), periods_[period_at(at_ms)]);
  if (direction == Vector{}) return shape.heat_kj_m2 * shape.head_m_s;
  return shape.heat_kj_m2 * shape.length_on_slope(direction) * options_.cell_m * 1000 / shape.crossing_ms(direction);
}

const Ellipse& Behaviour::ellipse(Ground ground, const Period& period) {
  std::uint64_t key = 0;
  std::memcpy(&key, &ground, sizeof ground);
  Known& known = ellipses_[(key + (std::uint64_t{period.start_ms} << 29)) * 0x9e3779b97f4a7c15 >> (64 - kEllipseBits)];
  if (known.ground != ground || known.period_ms != period.start_ms) {
    known = {ground, period.start_ms, work_out(ground, period)};
  }
  return known.ellipse;
}

Ellipse Behaviour::work_out(Ground ground, const Period& period) {
  const FuelModel& fuel = *find_fuel_model(ground.fuel);
  if (fuel_beds_.size() > kMostFuelBeds) fuel_beds_.clear();
  const std::uint64_t bed_key = std::uint64_t{period.start_ms} << 8 | ground.fuel;
  const FuelBed& bed = fuel_beds_.try_emplace(bed_key, fuel, period.moisture_pct).first->second;

  const double shelter = options_.wind_is_midflame
                             ? 1
                             : options_.wind_to_20ft * wind_adjustment(fuel, ground.canopy_cover_pct / 100.0,
                                                                       ground.canopy_height_m / kFoot_m);
  const Vector wind_ft_min = period.wind_m_s * (shelter * 60 / kFoot_m);
  const Vector uphill = heading(ground.aspect_deg + 180);
  const Vector sideways{-uphill.y, uphill.x};
  const double stretch = 1 / maths::cos_degrees(ground.slope_deg);
  const double slope = maths::sin_degrees(ground.slope_deg) * stretch;
  const Spread spread =
      bed.spread({{dot(wind_ft_min, uphill), dot(wind_ft_min, sideways)}, slope, options_.wind_limit});

  const double head_m_s = spread.head_ft_min * kFoot_m / 60;
  const double eccentricity = spread.eccentricity();
  return {.gradient = uphill * slope,
          .lead = (uphill * (spread.direction.x * stretch) + sideways * spread.direction.y) * eccentricity,
          .pace = head_m_s > 0 ? 1000 * options_.cell_m / (head_m_s * (1 - eccentricity)) : HUGE_VAL,
          .head_m_s = head_m_s,
          .heat_kj_m2 = bed.reaction_btu_ft2_min() * bed.residence_min() * kKjM2InOneBtuFt2};
}

}  // namespace tickgrid::models::fire
