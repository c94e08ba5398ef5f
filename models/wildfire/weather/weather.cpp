#include "wildfire/weather/weather.hpp"

#include <algorithm>
#include <utility>

#include "wildfire/weather/forecast_times.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kUsualStrongestWind_m_s = 30;
/// A reading foretells the wind better than a forecast does only for an hour or two.
constexpr double kUsualFade_s = 7200;
/// Fewer were probably meant as hours or minutes.
constexpr double kShortestBand_s = 60;

/// From the run's start, which is the first band's time unless the scenario has one.
std::vector<double> times_of_bands_s(const Settings& table, const std::vector<Settings>& bands, Calendar& calendar) {
  std::vector<double> times_s;
  const auto first_time = bands.front().find("time");
  if (!first_time) {
    const double band_s = bands.size() > 1 || table.find("band_s") ? table["band_s"].number(kShortestBand_s, 1e7) : 0;
    while (times_s.size() < bands.size()) times_s.push_back(double(times_s.size()) * band_s);
    return times_s;
  }
  if (const auto band_s = table.find("band_s")) band_s->refuse("the bands have dates of their own; remove this");
  const Moment first = calendar.read(*first_time);
  const Moment start = calendar.start_by_default(first);
  if (const auto mend = calendar.doubt_about_zone(first)) table.refuse("the time of its first band " + *mend);
  for (const Settings& band : bands) times_s.push_back(double((calendar.read(band["time"]).time - start.time).count()));
  if (times_s.front() > 0) {
    table.refuse("its bands are from " + first.text() + " to " + bands.back()["time"].text() +
                 ", but the run starts at " + start.text() + "; correct wildfire.start, or name other rasters");
  }
  return times_s;
}

/// When the rasters that have one band, and a date, have run out. A moisture's is taken to be its day's.
double end_of_lone_bands_s(const Settings& table, const Settings& first_band, Calendar calendar) {
  double end_s = HUGE_VAL;
  const auto listed = first_band.find("lone_bands");
  for (const Settings& band : listed ? listed->list() : std::vector<Settings>()) {
    const Moment moment = calendar.read(band["time"]);
    const double time_s = double((moment.time - calendar.start_by_default(moment).time).count());
    const std::string key = band["key"].text();
    const double lasts_s = last_line_lasts_s(key.starts_with("wind") ? 3600 : 86'400);
    if (const auto mend = calendar.doubt_about_zone(moment))
      table.refuse_if_new("the time of its " + key + " " + *mend);
    if (time_s > lasts_s) {
      table.refuse_if_new("its " + key + " is of " + moment.text() + ", but the run starts at " +
                          calendar.start()->text() + "; correct wildfire.start, or name another raster");
    }
    end_s = std::min(end_s, time_s + lasts_s);
  }
  return end_s;
}

}  // namespace

Weather::Weather(const Setup& setup, double true_north_deg, const std::optional<Settings>& bands)
    : true_north_deg_(true_north_deg),
      strongest_wind_m_s_(number_or(setup.settings, "strongest_wind_m_s", kUsualStrongestWind_m_s, 0, kHurricane_m_s)),
      calendar_(setup.settings),
      rules_(setup),
      winds_hold_(setup.edition == 0),
      variation_(setup) {
  Forecast forecast;
  if (bands) {
    forecast = read_bands(setup.settings, *bands);
  } else {
    for (const auto& [start_ms, row] : read_forecast(setup, calendar_, rules_, strongest_wind_m_s_)) {
      strongest_wind_m_s_ = std::max(strongest_wind_m_s_, row.wind.speed_m_s);
      forecast.push_back(period_of(row, start_ms));
    }
  }
  adopt(std::move(forecast));
  if (runs_out_ms() == 0) {
    setup.settings["weather"].refuse_if_new(
        "has run out before the run starts" + (calendar_.start() ? ", at " + calendar_.start()->text() : "") +
        "; correct its dates or wildfire.start, give newer weather, or set wildfire.hold_last_weather = true");
  }
  if (setup.warn && runs_out_ms() < setup.ticks * tick_ms_of(setup))
    setup.warn(says_it_runs_out() + ", unless a live forecast follows it");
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
  const double likely_m_s = std::max(kStrongestLikelyWind_m_s, strongest_wind_m_s_);
  Forecast forecast;
  std::vector<Extremes> extremes;
  for (const Settings& band : listed) {
    const Milliseconds start_ms = clamped_ms(times_s[extremes.size()]);
    if (start_ms == kNeverMs) break;
    if (start_ms == 0) forecast.clear();
    const auto moistures = [&](std::string_view key) { return with_live_moistures(band[key], table); };
    const auto speed = [&](std::string_view key) { return band[key].number(-kHurricane_m_s, kHurricane_m_s); };
    forecast.push_back({.start_ms = start_ms,
                        .wind_m_s = {speed("east_m_s"), speed("south_m_s")},
                        .moisture_pct = moistures("mean_pct"),
                        .band = std::uint16_t(extremes.size() + 1)});
    extremes.push_back({moistures("driest_pct"), speed("strongest_m_s")});
    strongest_wind_m_s_ = std::max(strongest_wind_m_s_, extremes.back().wind_m_s);
  }
  const bool is_steady = listed.size() == 1 && !table.find("band_s");
  const double step_s =
      listed.size() > 1 ? times_s.back() - times_s.rbegin()[1] : number_or(table, "band_s", 0, 0, 1e7);
  const Milliseconds end_ms = clamped_ms(std::min(is_steady ? HUGE_VAL : times_s.back() + last_line_lasts_s(step_s),
                                                  end_of_lone_bands_s(table, listed.front(), calendar_)));
  const double longest_s = listed.front().find("time") ? last_line_lasts_s(HUGE_VAL) : HUGE_VAL;
  for (Period& period : forecast)
    period.runs_out_ms = std::min(end_ms, clamped_ms(times_s[period.band - 1] + longest_s));
  if (strongest_wind_m_s_ > likely_m_s)
    table.refuse_if_new("its strongest wind " + doubt_about_wind(strongest_wind_m_s_));
  extremes_ = std::make_shared<const std::vector<Extremes>>(std::move(extremes));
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

void Weather::adopt(Forecast forecast) {
  vary(forecast);
  forecast.back().moisture_ends_ms = kNeverMs;
  for (std::size_t n = forecast.size() - 1; n > 0; --n) {
    const Period& next = forecast[n];
    Period& period = forecast[n - 1];
    const bool holds = next.moisture_pct == period.moisture_pct && next.band == period.band &&
                       (period.band == 0 || next.is_varied == period.is_varied);
    period.moisture_ends_ms = holds ? next.moisture_ends_ms : next.start_ms;
  }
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

std::map<Milliseconds, Reading> Weather::read_news(const Settings& input, Milliseconds issued_ms) const {
  auto news = fire::read_news(input, calendar_, rules_, strongest_wind_m_s_);
  if (news.rbegin()->second.runs_out_ms <= issued_ms)
    input["text"].refuse_if_new("has run out already; correct its dates, or send a newer forecast");
  return news;
}

void Weather::revise(const std::map<Milliseconds, Reading>& news, Milliseconds issued_ms) {
  const Milliseconds from_ms = std::max(issued_ms, news.begin()->first);
  Milliseconds until_ms = kNeverMs;
  revisions_.for_each({.first = Tick{issued_ms} + 1},
                      [&](Milliseconds later) { until_ms = std::min(until_ms, later); });
  revisions_.add({.first = issued_ms, .last = issued_ms}, from_ms);
  if (from_ms >= until_ms) return;

  const auto first_from = [&](Milliseconds ms) {
    return std::ranges::lower_bound(*forecast_, ms, {}, &Period::start_ms);
  };
  Forecast revised(forecast_->begin(), first_from(from_ms));
  for (auto row = std::prev(news.upper_bound(from_ms)); row != news.lower_bound(until_ms); ++row)
    revised.push_back(period_of(row->second, std::max(row->first, from_ms)));
  revised.insert(revised.end(), first_from(until_ms), forecast_->end());
  adopt(std::move(revised));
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
  if (period.band == 0) return {period.moisture_pct, length(period.wind_m_s)};
  Extremes band = extremes_->at(period.band - 1);
  if (period.is_varied) band = {variation_.moisture_pct(band.moisture_pct), band.wind_m_s * variation_.wind_factor()};
  return {band.moisture_pct, (1 - period.live_share) * band.wind_m_s + period.live_share * length(period.live_m_s)};
}

Milliseconds Weather::next_line_ms(Milliseconds time_ms) const {
  const auto next = forecast_after(time_ms);
  const LiveWind* live = live_winds_.latest_by(time_ms);
  return std::min(next != forecast_->end() ? next->start_ms : kNeverMs,
                  live != nullptr ? live->next_step_ms(time_ms) : kNeverMs);
}

}  // namespace tickgrid::models::fire
