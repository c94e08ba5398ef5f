#include "wildfire/spread/speed_limit.hpp"

#include <algorithm>
#include <set>
#include <sstream>
#include <utility>

#include "wildfire/physics/behaviour.hpp"
#include "wildfire/smoke/smoke.hpp"

namespace tickgrid::models::fire {
namespace {

/// The top speed, over that of the fastest fire. A narrow fire passes between the centres of its first cells, and
/// lights them late, so it must be able to catch up.
constexpr double kCatchUp = 1.5;
/// However slow the fire. A halo's width of them lasts for the longest tick.
constexpr double kLongestStep_ms = 3'600'000.0 / Halo::kWidth;
/// A new forecast may be drier than the scenario's.
constexpr ByClass kVeryDry_pct{2, 3, 4, 30, 60};
constexpr std::size_t kMostPeriods = 256;

/// Seen from above, with the wind from the worst side. The wind's share of the speed and the slope's add as vectors,
/// and only what runs uphill looks shorter. So a wind that is strong enough does most across the slope.
double head_m_s(const Options& options, Ground ground, const FuelBed& bed, Vector wind_ft_min) {
  const double shortening = maths::cos_degrees(ground.slope_deg);
  const double slope = maths::sin_degrees(ground.slope_deg) / shortening;
  const auto head_ft_min = [&](double rise) { return bed.spread({wind_ft_min, rise, options.wind_limit}).head_ft_min; };
  const double level = head_ft_min(0);
  const double uphill = head_ft_min(slope);
  const bool is_fastest_uphill = slope == 0 || uphill - level >= level * slope * slope;
  return (is_fastest_uphill ? uphill * shortening : length({level, (uphill - level) / slope})) * kFoot_m / 60;
}

/// The strongest wind of the forecast at each moisture, until `end_ms`.
std::map<ByClass, double> strongest_winds(const Weather& weather, Milliseconds end_ms) {
  std::map<ByClass, double> winds_m_s;
  for (const Period& period : weather.forecast()) {
    if (period.start_ms >= end_ms) break;
    const auto [moisture_pct, wind_m_s] = weather.extremes(period);
    winds_m_s[moisture_pct] = std::max(winds_m_s[moisture_pct], wind_m_s);
  }
  return winds_m_s;
}

}  // namespace

SpeedLimit::SpeedLimit(const Setup& setup, const Options& options, const Landscape& landscape, const Weather& weather)
    : options_(options),
      grounds_(landscape.fastest()),
      factors_(weather.factors(weather.at(0))),
      has_one_tile_(double(std::max(landscape.place().width, landscape.place().height)) * landscape.place().cell_m <=
                    kTileSide * options.cell_m),
      ticks_(setup.ticks),
      strongest_live_wind_m_s_(weather.strongest_wind_m_s()) {
  std::erase_if(grounds_, [](Ground ground) { return !is_burnable(ground.fuel); });
  if (has_one_tile_) {
    check_time_for_embers(setup.settings["tick_s"], weather);
    return;
  }

  Fastest worst;
  for (const auto& [moisture_pct, wind_m_s] : strongest_winds(weather, options.start_of(setup.ticks))) {
    worst = std::ranges::max(worst, fastest(moisture_pct, wind_m_s), {}, &Fastest::speed_m_s);
  }
  if (longest_tick_ms(worst.speed_m_s) < options.tick_ms) refuse_tick(setup.settings["tick_s"], worst);
  check_time_for_embers(setup.settings["tick_s"], weather);

  find_strongest_live_wind(weather, 0);

  double most_m_s = fastest(kVeryDry_pct, weather.strongest_wind_m_s()).speed_m_s;
  for (const auto& [moisture_pct, wind_m_s] : strongest_winds(weather, kNeverMs))
    most_m_s = std::max(most_m_s, fastest(moisture_pct, weather.strongest_wind_m_s()).speed_m_s);
  most_steps_in_tick_ = std::min(options.tick_ms / step_ms(most_m_s) + 1, Halo::kWidth);
}

void SpeedLimit::check_time_for_embers(const Settings& tick_s, const Weather& weather) {
  if (options_.embers.per_hectare == 0 || options_.embers.delay_s >= options_.tick_s()) return;
  const auto blows = [&](const Period& period) { return weather.extremes(period).wind_m_s > 0; };
  if (std::ranges::any_of(weather.forecast(), blows)) {
    tick_s.refuse_if_new("a spot fire must take at least a tick to start; " +
                         lower_tick_to(1000 * options_.embers.delay_s) +
                         ", raise embers.delay_s, or set embers.per_hectare = 0");
  } else {
    may_have_wind_ = false;
    strongest_live_wind_m_s_ = 0;
  }
}

void SpeedLimit::find_strongest_live_wind(const Weather& weather, Milliseconds now_ms) {
  double& live_m_s = strongest_live_wind_m_s_;
  live_m_s = may_have_wind_ ? weather.strongest_wind_m_s() : 0;
  // A live wind blows on if the run is given more ticks.
  const Milliseconds end_ms = std::max(latest_end_ms(weather, ticks_), now_ms + 1);
  const std::vector<Period>& forecast = weather.forecast();
  std::set<std::pair<ByClass, std::uint32_t>> tried;
  for (auto period = std::prev(std::ranges::upper_bound(forecast, now_ms, {}, &Period::start_ms));
       period != forecast.end() && period->start_ms < end_ms; ++period) {
    const ByClass moisture_pct = weather.extremes(*period).moisture_pct;
    if (!tried.emplace(moisture_pct, period->controls).second) continue;
    const auto allows = [&](double wind_m_s) { return can_follow(moisture_pct, wind_m_s, &weather.factors(*period)); };
    if (live_m_s <= 0 || allows(live_m_s)) continue;
    int allowed_tenths = 0;
    for (auto refused_tenths = int(std::ceil(live_m_s * 10 - 0.5)); refused_tenths - allowed_tenths > 1;) {
      const int tenths = (allowed_tenths + refused_tenths) / 2;
      (allows(tenths / 10.0) ? allowed_tenths : refused_tenths) = tenths;
    }
    live_m_s = allowed_tenths / 10.0;
  }
}

bool SpeedLimit::can_follow(const ByClass& moisture_pct, double wind_m_s, const SpreadFactors* factors) const {
  if (has_one_tile_) return true;
  const double fire_m_s = fastest(moisture_pct, wind_m_s, factors != nullptr ? *factors : factors_).speed_m_s;
  return most_steps_in_tick_ * step_ms(fire_m_s) >= options_.tick_ms;
}

void SpeedLimit::admit_factors(const Weather& weather, Milliseconds from_ms, const Settings& input) {
  factors_ = weather.factors(weather.at(from_ms));
  AllowedFactors given{from_ms, weather.strongest_live_wind_m_s(from_ms), {}};
  for (const Ground ground : grounds_) given.by_ground.push_back(factors_.of(ground.fuel));
  const bool still_holds = allowed_ && allowed_->from_ms <= from_ms && given.live_m_s <= allowed_->live_m_s;
  if (still_holds && std::ranges::equal(given.by_ground, allowed_->by_ground, std::less_equal())) return;
  if (!check_news(weather.worst_from(from_ms), given.live_m_s, input)) return;
  // The fastest fire is that of one ground, so each may have the higher of its factors.
  for (std::size_t n = 0; still_holds && n < grounds_.size(); ++n)
    given.by_ground[n] = std::max(given.by_ground[n], allowed_->by_ground[n]);
  allowed_ = std::make_shared<const AllowedFactors>(std::move(given));
}

void SpeedLimit::admit_news(const std::map<Milliseconds, Reading>& news, double live_m_s, const Settings& text) {
  allowed_.reset();
  check_news(news, live_m_s, text);
}

bool SpeedLimit::check_news(const std::map<Milliseconds, Reading>& news, double live_m_s, const Settings& text) const {
  bool is_sound = true;
  for (const auto& [start_ms, reading] : news) {
    const double wind_m_s = std::max(reading.wind.speed_m_s, live_m_s);
    if (can_follow(reading.moisture_pct, wind_m_s) && (wind_m_s == 0 || may_have_wind_)) continue;
    std::ostringstream mend;
    mend << "its weather at " << start_ms / 3'600'000.0 << " hours after the start"
         << " could drive the fire further in a tick than the model can follow; "
         << (wind_m_s > reading.wind.speed_m_s ? "lift the live wind first, or " : "")
         << "start a run with a shorter tick_s";
    text.refuse_if_new(mend.str());
    is_sound = false;
  }
  return is_sound;
}

void SpeedLimit::check_variation(const Weather& weather, Milliseconds end_ms) const {
  const auto check = [&](const Period& period, Milliseconds /*until_ms*/) {
    const auto [moisture_pct, wind_m_s] = weather.extremes(period);
    if (can_follow(moisture_pct, wind_m_s, &weather.factors(period))) return false;
    std::ostringstream mend;
    mend << "a member's wind of " << wind_m_s << " m/s, " << period.start_ms / 3'600'000.0
         << " hours after the start, could drive the fire further in a tick than the model can follow; "
            "vary the wind and the moisture less";
    throw UserError(mend.str());
  };
  if (weather.variation().from_ms() >= end_ms) return;
  weather.any_past_period(weather.variation().from_ms(), end_ms - 1, check);
  check(weather.at(end_ms - 1), end_ms);
}

/// How long a run of so many ticks could be made before its tick would be refused.
Milliseconds SpeedLimit::latest_end_ms(const Weather& weather, Tick ticks) const {
  std::map<ByClass, double> followed_m_s;
  for (const Period& period : weather.forecast()) {
    if (period.start_ms < options_.start_of(ticks)) continue;
    const auto [moisture_pct, wind_m_s] = weather.extremes(period);
    const auto [followed, is_new] = followed_m_s.try_emplace(moisture_pct);
    if (!is_new && wind_m_s <= followed->second) continue;
    if (!can_follow(moisture_pct, wind_m_s)) return period.start_ms;
    followed->second = wind_m_s;
  }
  return kNeverMs;
}

void SpeedLimit::refuse_tick(const Settings& tick_s, Fastest fire) const {
  const auto longest_ms = std::min<double>(longest_tick_ms(fire.speed_m_s), Smoke::longest_tick_ms(options_));
  std::ostringstream mend;
  mend << "in fuel " << int(fire.ground.fuel) << (fire.ground.has_crowns() ? " and the crowns above it" : "")
       << " on a slope of " << int(fire.ground.slope_deg) << " degrees this weather can drive a fire "
       << std::ceil(fire.speed_m_s * options_.tick_s() / options_.cell_m)
       << " cells in a tick, but the model can follow only " << int(Halo::kWidth / kCatchUp) << "; "
       << lower_tick_to(longest_ms) << ", or raise cell_m";
  tick_s.refuse_if_new(mend.str());
}

void SpeedLimit::check_live_wind(const Settings& speed_m_s, const Weather& weather) {
  if (const auto from_ms = std::exchange(live_wind_outdated_at_ms_, std::nullopt))
    find_strongest_live_wind(weather, *from_ms);
  if (speed_m_s.number(0, weather.strongest_wind_m_s()) <= strongest_live_wind_m_s_) return;
  std::ostringstream mend;
  mend << "could drive the fire further in a tick than the model can follow; send " << strongest_live_wind_m_s_
       << " or less, or start a run with a shorter tick_s";
  speed_m_s.refuse_if_new(mend.str());
}

Milliseconds SpeedLimit::step_ms(const Weather& weather, const Period& period) {
  if (steps_ms_.size() > kMostPeriods) forget();
  Milliseconds& known_ms = steps_ms_[period.start_ms];
  if (known_ms != 0) return known_ms;
  const auto [moisture_pct, wind_m_s] = weather.extremes(period);
  return known_ms = step_ms(fastest(moisture_pct, wind_m_s, weather.factors(period)).speed_m_s);
}

SpeedLimit::Fastest SpeedLimit::fastest(const ByClass& moisture_pct, double wind_m_s,
                                        const SpreadFactors& factors) const {
  Fastest worst;
  for (const Ground ground : grounds_) {
    const auto speed_m_s = [&](const FuelModel* fuel, double ft_min) {
      return head_m_s(options_, ground, FuelBed(*fuel, moisture_pct), {wind_m_s * ft_min, 0});
    };
    const double surface_m_s =
        factors.of(ground.fuel) * speed_m_s(options_.fuels.find(ground.fuel), midflame_ft_min(options_, ground));
    const auto crowns_m_s = [&] {
      const CrownWeather above{wind_m_s * options_.wind_to_20ft, moisture_pct[kDead1h]};
      return options_.crown_fire == Options::CrownFire::cruz
                 ? above.active_fire_m_s(ground.canopy_density_kg_100m3 / 100.0)
                 : Crowns::kSpeedUp * speed_m_s(find_fuel_model(Crowns::kFuel), in_crowns_ft_min(options_));
    };
    worst = std::ranges::max(worst, {ground, std::max(surface_m_s, ground.has_crowns() ? crowns_m_s() : 0)}, {},
                             &Fastest::speed_m_s);
  }
  return worst;
}

Milliseconds SpeedLimit::least_step_ms(const Weather& weather, Tick tick) {
  const Milliseconds end_ms = options_.start_of(tick + 1);
  Milliseconds least_ms = kNeverMs;
  for (Milliseconds at_ms = options_.start_of(tick); at_ms < end_ms; at_ms = weather.next_line_ms(at_ms)) {
    least_ms = std::min(least_ms, step_ms(weather, weather.at(at_ms)));
  }
  return least_ms;
}

Milliseconds SpeedLimit::step_ms(double fire_m_s) const {
  const double top_cells_ms = kCatchUp * fire_m_s / options_.cell_m / 1000;
  return Milliseconds(top_cells_ms > 0 ? std::clamp(1 / top_cells_ms, 1.0, kLongestStep_ms) : kLongestStep_ms);
}

Milliseconds SpeedLimit::longest_tick_ms(double fire_m_s) const { return Halo::kWidth * step_ms(fire_m_s); }

}  // namespace tickgrid::models::fire
