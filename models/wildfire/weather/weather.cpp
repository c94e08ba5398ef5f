#include "wildfire/weather/weather.hpp"

#include <algorithm>
#include <utility>

#include "wildfire/weather/band_times.hpp"
#include "wildfire/weather/gridded_news.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kUsualStrongestWind_m_s = 30;
/// A reading foretells the wind better than a forecast does only for an hour or two.
constexpr double kUsualFade_s = 7200;

/// Moistures that a forecast never changes were given as numbers, and do not run out with it.
void note_when_moistures_run_out(std::vector<Period>& forecast) {
  const auto is_as_first = [&](const Period& period) { return period.moisture_pct == forecast.front().moisture_pct; };
  const bool are_steady = std::ranges::all_of(forecast, is_as_first);
  for (Period& period : forecast) period.moisture_runs_out_ms = are_steady ? kNeverMs : period.runs_out_ms;
}

/// Of periods that have not been varied.
std::vector<EarlierFuel> fuel_of(const std::vector<Period>& periods) {
  std::vector<EarlierFuel> fuel;
  for (const Period& period : periods) {
    const ByClass& pct = period.moisture_pct;
    fuel.push_back({period.start_ms / 1000.0, {pct[kDead1h], pct[kDead10h], pct[kDead100h]}});
  }
  return fuel;
}

bool have_same_sources(const Period& one, const Period& other) {
  return one.wind_band == other.wind_band && one.moisture_band == other.moisture_band &&
         one.moisture_pct == other.moisture_pct && one.is_varied == other.is_varied;
}

}  // namespace

Weather::Weather(const Setup& setup, const Fuels& fuels, double true_north_deg, const std::optional<Settings>& bands)
    : true_north_deg_(true_north_deg),
      strongest_wind_m_s_(number_or(setup.settings, "strongest_wind_m_s", kUsualStrongestWind_m_s, 0, kHurricane_m_s)),
      calendar_(setup.settings),
      rules_(setup),
      winds_hold_(setup.edition == 0),
      variation_(setup) {
  Forecast forecast;
  if (bands) {
    forecast = read_bands(setup.settings, *bands);
    fuel_.replace_by(fuel_of(forecast));
  } else {
    const Readings readings = read_forecast(setup, calendar_, rules_, strongest_wind_m_s_);
    fuel_.replace_by(readings.fuel);
    for (const auto& [start_ms, row] : readings.lines) {
      strongest_wind_m_s_ = std::max(strongest_wind_m_s_, row.wind.speed_m_s);
      forecast.push_back(period_of(row, start_ms));
    }
  }
  note_when_moistures_run_out(forecast);
  adopt(std::move(forecast));
  set_controls(setup.settings, fuels, 0, calendar_);
  if (runs_out_ms() == 0) {
    setup.settings["weather"].refuse_if_new(
        "has run out before the run starts" + (calendar_.start() ? ", at " + calendar_.start()->text() : "") +
        "; correct its dates or wildfire.start, give newer weather, or set wildfire.hold_last_weather = true");
  }
  if (setup.warn && runs_out_ms() < setup.ticks * tick_ms_of(setup))
    setup.warn(says_it_runs_out() + ", unless a live forecast follows it");
}

Weather Weather::placed_at(const Georeference& grid) && {
  // A made-up landscape, whose corner is at 0 N 0 E, may stand for any place.
  if (!grid.lon_lat.empty() && grid.lon_lat[0][0] != 0) calendar_.place_at(grid.lon_lat[0][0]);
  return std::move(*this);
}

Period Weather::period_of(const Reading& row, Milliseconds start_ms) const {
  return {.start_ms = start_ms,
          .wind_m_s = on_map(row.wind),
          .moisture_pct = row.moisture_pct,
          .runs_out_ms = row.runs_out_ms};
}

Weather::Forecast Weather::read_bands(const Settings& wildfire, const Settings& bands) {
  const Settings table = wildfire["weather"];
  const std::vector<Settings> listed = bands.list();
  if (listed.empty()) bands.refuse("has no band");
  const std::vector<double> times_s = times_of_bands_s(table, listed, calendar_);
  const std::vector<Milliseconds> ends_ms = ends_of_bands_ms(table, listed, times_s, 0, calendar_);
  const double likely_m_s = std::max(kStrongestLikelyWind_m_s, strongest_wind_m_s_);
  Forecast forecast;
  std::vector<Band> kept;
  for (const Settings& band : listed) {
    const Milliseconds start_ms = clamped_ms(times_s[kept.size()]);
    if (start_ms == kNeverMs) break;
    if (start_ms == 0) forecast.clear();
    const auto moistures = [&](std::string_view key) { return with_live_moistures(band[key], table); };
    const auto speed = [&](std::string_view key) { return band[key].number(-kHurricane_m_s, kHurricane_m_s); };
    const auto number = std::uint32_t(kept.size() + 1);
    forecast.push_back({.start_ms = start_ms,
                        .wind_m_s = {speed("east_m_s"), speed("south_m_s")},
                        .moisture_pct = moistures("mean_pct"),
                        .wind_band = number,
                        .moisture_band = number,
                        .runs_out_ms = ends_ms[kept.size()]});
    kept.push_back({{moistures("driest_pct"), speed("strongest_m_s")}});
    strongest_wind_m_s_ = std::max(strongest_wind_m_s_, kept.back().extremes.wind_m_s);
  }
  if (strongest_wind_m_s_ > likely_m_s)
    table.refuse_if_new("its strongest wind " + doubt_about_wind(strongest_wind_m_s_));
  bands_ = std::make_shared<const std::vector<Band>>(std::move(kept));
  return forecast;
}

/// Those of its periods that have not been varied yet.
void Weather::vary(Forecast& forecast) const {
  const Milliseconds from_ms = variation_.from_ms();
  if (from_ms == kNeverMs) return;
  auto period = std::ranges::lower_bound(forecast, from_ms, {}, &Period::start_ms);
  if (period == forecast.end() || period->start_ms > from_ms)
    period = forecast.insert(period, std::prev(period)->since(from_ms));
  for (; period != forecast.end(); ++period) {
    if (std::exchange(period->is_varied, true)) continue;
    period->wind_m_s = variation_.wind_m_s(period->wind_m_s);
    period->moisture_pct = variation_.moisture_pct(period->moisture_pct);
  }
}

bool Weather::set_controls(const Settings& table, const Fuels& fuels, Milliseconds from_ms, const Calendar& calendar) {
  const auto later = std::ranges::upper_bound(*controls_, from_ms, {}, &Timeline::value_type::first);
  const std::optional<Controls> changed = std::prev(later)->second.changed_by(table, fuels, calendar);
  if (!changed) return false;
  auto controls = std::make_shared<Timeline>(*controls_);
  controls->emplace(controls->begin() + (later - controls_->begin()), from_ms, *changed);
  controls_ = std::move(controls);
  adopt(*forecast_);
  return true;
}

/// Its periods are cut wherever the controls change, and wherever a burn period begins or ends.
Weather::Forecast Weather::with_controls(const Forecast& forecast) const {
  Forecast cut;
  auto row = forecast.begin();
  auto set = controls_->begin();
  for (Milliseconds at_ms = 0; at_ms != kNeverMs;) {
    if (std::next(row) != forecast.end() && std::next(row)->start_ms == at_ms) ++row;
    while (std::next(set) != controls_->end() && std::next(set)->first == at_ms) ++set;
    const std::optional<BurnPeriod>& daily = set->second.burn_period;
    Period& period = cut.emplace_back(row->since(at_ms));
    period.controls = std::uint32_t(set - controls_->begin());
    period.rests = daily && !daily->holds(at_ms);
    at_ms = std::min({std::next(row) != forecast.end() ? std::next(row)->start_ms : kNeverMs,
                      std::next(set) != controls_->end() ? std::next(set)->first : kNeverMs,
                      daily ? daily->next_change_ms(at_ms) : kNeverMs});
  }
  return cut;
}

void Weather::adopt(Forecast forecast) {
  vary(forecast);
  if (controls_->size() > 1) forecast = with_controls(forecast);
  forecast.back().moisture_ends_ms = kNeverMs;
  for (std::size_t n = forecast.size() - 1; n > 0; --n) {
    const Period& next = forecast[n];
    Period& period = forecast[n - 1];
    const bool holds = next.moisture_pct == period.moisture_pct && next.moisture_band == period.moisture_band &&
                       (period.moisture_band == 0 || next.is_varied == period.is_varied) &&
                       next.controls == period.controls && next.rests == period.rests;
    period.moisture_ends_ms = holds ? next.moisture_ends_ms : next.start_ms;
  }
  const auto live_fuels = [&](std::size_t n) { return std::span(forecast[n].moisture_pct).subspan(kLiveHerb); };
  for (std::size_t n = 1; n < forecast.size(); ++n)
    forecast[n].live_fuels =
        forecast[n - 1].live_fuels + (std::ranges::equal(live_fuels(n), live_fuels(n - 1)) ? 0 : 1);
  forecast_ = std::make_shared<const Forecast>(std::move(forecast));
}

void Weather::turn_wind(const Settings& input, Milliseconds from_ms) {
  const Wind wind{input["speed_m_s"].number(0, strongest_wind_m_s_), input["from_deg"].number(0, 360)};
  const auto hold = input.find("hold");
  const auto fade = input.find("fade_s");
  const bool holds = hold ? hold->flag() : winds_hold_ && !fade;
  if (holds && fade) fade->refuse("a wind that holds does not fade; remove this, or hold");
  const Milliseconds step_ms = holds ? 0 : clamped_ms(number_or(input, "fade_s", kUsualFade_s, 1, 1e6) / kStepsOfFade);
  live_winds_.replace({.first = from_ms, .last = from_ms}, {from_ms, on_map(wind), step_ms});
}

Milliseconds Weather::LiveWind::next_step_ms(Milliseconds time_ms) const {
  const std::uint64_t next = steps_by(time_ms) + 1;
  if (step_ms == 0 || next > kStepsOfFade) return kNeverMs;
  return Milliseconds(std::min<std::uint64_t>(start_ms + next * step_ms, kNeverMs));
}

Period Weather::LiveWind::over(const Period& row, Milliseconds time_ms) const {
  const std::uint32_t steps = steps_by(time_ms);
  Period period = row.since(start_ms + steps * step_ms);
  if (!wind_m_s) return period;
  period.live_m_s = *wind_m_s;
  period.live_share = double(kStepsOfFade - steps) / kStepsOfFade;
  period.wind_m_s = blend(row.wind_m_s, *wind_m_s, period.live_share);
  return period;
}

void Weather::revise(const Readings& news, Milliseconds issued_ms) {
  fuel_.replace_by(news.fuel);
  Forecast periods;
  for (const auto& [start_ms, row] : news.lines) {
    if (start_ms <= issued_ms) periods.clear();
    periods.push_back(period_of(row, std::max(start_ms, issued_ms)));
  }
  note_when_moistures_run_out(periods);
  replace_by(periods, issued_ms);
}

/// Keeps its bands. The periods are not varied, and have only the moistures that it gives.
Weather::Forecast Weather::periods_of(const GriddedNews& news, const Settings& input) {
  auto bands = std::make_shared<std::vector<Band>>(*bands_);
  Forecast periods;
  for (const WeatherGrid::Band& given : news.grid->bands()) {
    const LocalWeather worst = news.grid->worst_of(periods.size());
    Extremes extremes{.wind_m_s = worst.wind_cm_s / 100.0};
    for (const FuelClass dead : {kDead1h, kDead10h, kDead100h})
      extremes.moisture_pct[dead] = worst.dead_moisture_tenths_pct[dead] / 10.0;
    if (extremes.wind_m_s > strongest_wind_m_s_)
      input.refuse(exceeds_strongest(extremes.wind_m_s, strongest_wind_m_s_));
    if (length(given.mean_m_s) > extremes.wind_m_s + 0.002)
      input.refuse("has a mean wind that is stronger than any in its band; leave out east_m_s and south_m_s");
    bands->push_back({extremes, news.grid, periods.size()});
    const auto number = std::uint32_t(bands->size());
    periods.push_back({.start_ms = given.start_ms,
                       .wind_m_s = given.mean_m_s,
                       .moisture_pct = extremes.moisture_pct,
                       .wind_band = number,
                       .moisture_band = news.grid->has_moisture() ? number : 0,
                       .runs_out_ms = given.runs_out_ms});
  }
  bands_ = std::move(bands);
  note_when_moistures_run_out(periods);
  return periods;
}

/// One of those periods, for as long as it overlaps one of the forecast before. That may have been varied already.
Period Weather::beneath(const Period& winds, const Period& before, const GriddedNews& news) const {
  Period period = winds.since(before.start_ms);
  period.is_varied = before.is_varied;
  if (period.is_varied) {
    period.wind_m_s = variation_.wind_m_s(period.wind_m_s);
    period.moisture_pct = variation_.moisture_pct(period.moisture_pct);
  }
  if (!news.grid->has_moisture()) {
    period.moisture_pct = before.moisture_pct;
    period.moisture_band = before.moisture_band;
    period.moisture_runs_out_ms = before.moisture_runs_out_ms;
    period.runs_out_ms = std::min(period.runs_out_ms, period.moisture_runs_out_ms);
  }
  period.moisture_pct[kLiveHerb] = news.herb_pct.value_or(before.moisture_pct[kLiveHerb]);
  period.moisture_pct[kLiveWoody] = news.woody_pct.value_or(before.moisture_pct[kLiveWoody]);
  return period;
}

void Weather::revise(const GriddedNews& news, Milliseconds issued_ms, const Settings& input) {
  const Forecast given = periods_of(news, input);
  if (news.grid->has_moisture()) {
    std::vector<EarlierFuel> fuel;
    for (const Period& band : given)
      fuel.push_back({band.start_ms / 1000.0, news.grid->mean_moistures_pct(fuel.size())});
    drop_before(issued_ms / 1000.0, fuel);
    fuel_.replace_by(fuel);
  }
  Forecast periods;
  for (auto winds = given.begin(); winds != given.end(); ++winds) {
    const Milliseconds from_ms = std::max(winds->start_ms, issued_ms);
    const Milliseconds until_ms = std::next(winds) != given.end() ? std::next(winds)->start_ms : kNeverMs;
    for (auto before = std::prev(forecast_after(from_ms));
         before != forecast_->end() && std::max(before->start_ms, from_ms) < until_ms; ++before) {
      const Period next = beneath(winds->since(from_ms), *before, news);
      // Each change of weather costs time, so one that changes nothing is left out.
      if (periods.empty() || !have_same_sources(periods.back(), next) || periods.back().runs_out_ms < next.start_ms)
        periods.push_back(next);
      periods.back().runs_out_ms = next.runs_out_ms;
      periods.back().moisture_runs_out_ms = next.moisture_runs_out_ms;
    }
  }
  replace_by(periods, issued_ms);
}

void Weather::replace_by(const Forecast& news, Milliseconds issued_ms) {
  const Milliseconds from_ms = news.front().start_ms;
  Milliseconds until_ms = kNeverMs;
  revisions_.for_each({.first = Tick{issued_ms} + 1},
                      [&](Milliseconds later) { until_ms = std::min(until_ms, later); });
  revisions_.add({.first = issued_ms, .last = issued_ms}, from_ms);
  if (from_ms >= until_ms) return;

  const auto first_from = [](const Forecast& periods, Milliseconds ms) {
    return std::ranges::lower_bound(periods, ms, {}, &Period::start_ms);
  };
  Forecast revised(forecast_->begin(), first_from(*forecast_, from_ms));
  revised.insert(revised.end(), news.begin(), first_from(news, until_ms));
  revised.insert(revised.end(), first_from(*forecast_, until_ms), forecast_->end());
  adopt(std::move(revised));
}

std::map<Milliseconds, Reading> Weather::worst_from(Milliseconds from_ms) const {
  std::map<Milliseconds, Reading> worst;
  for (auto period = std::prev(forecast_after(from_ms)); period != forecast_->end(); ++period) {
    const auto [moisture_pct, wind_m_s] = extremes(*period);
    worst[period->start_ms] = {{wind_m_s}, moisture_pct};
  }
  return worst;
}

double Weather::strongest_live_wind_m_s(Milliseconds from_ms) const {
  const LiveWind* blowing = live_winds_.latest_by(from_ms);
  double most_m_s = 0;
  live_winds_.for_each({.first = blowing != nullptr ? blowing->start_ms : from_ms}, [&](const LiveWind& live) {
    if (live.steps_by(std::max(from_ms, live.start_ms)) == kStepsOfFade) return;
    most_m_s = std::max(most_m_s, length(live.wind_m_s.value_or(Vector{})));
  });
  return most_m_s;
}

Period Weather::at(Milliseconds time_ms) const {
  const Period& forecast = *std::prev(forecast_after(time_ms));
  const LiveWind* live = live_winds_.latest_by(time_ms);
  return live != nullptr ? live->over(forecast, time_ms) : forecast;
}

Extremes Weather::extremes(const Period& period) const {
  if (period.wind_band == 0) return {period.moisture_pct, length(period.wind_m_s)};
  ByClass moisture_pct = period.moisture_pct;
  if (period.moisture_band != 0) {
    std::copy_n(band(period.moisture_band).extremes.moisture_pct.begin(), kDead100h + 1, moisture_pct.begin());
    if (period.is_varied) moisture_pct = variation_.moisture_pct(moisture_pct);
  }
  const double wind_m_s = band(period.wind_band).extremes.wind_m_s * (period.is_varied ? variation_.wind_factor() : 1);
  return {moisture_pct, (1 - period.live_share) * wind_m_s + period.live_share * length(period.live_m_s)};
}

Milliseconds Weather::next_line_ms(Milliseconds time_ms) const {
  const auto next = forecast_after(time_ms);
  const LiveWind* live = live_winds_.latest_by(time_ms);
  return std::min(next != forecast_->end() ? next->start_ms : kNeverMs,
                  live != nullptr ? live->next_step_ms(time_ms) : kNeverMs);
}

}  // namespace tickgrid::models::fire
