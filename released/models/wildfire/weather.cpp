#include "wildfire/weather.hpp"

#include <algorithm>
#include <utility>

#include "wildfire/forecast_times.hpp"

namespace tickgrid::models::fire {
namespace {

constexpr double kUsualStrongestWind_m_s = 30;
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
  if (times_s.front() > 0 || times_s.back() < -86'400) {
    table.refuse("its bands are from " + first.text() + " to " + bands.back()["time"].text() +
                 ", but the run starts at " + start.text() + "; correct wildfire.start, or name other rasters");
  }
  if (has_run_out(times_s)) {
    table.refuse_if_new("its bands end at " + bands.back()["time"].text() + ", long before the run starts at " +
                        start.text() + "; correct wildfire.start, or name newer rasters");
  }
  return times_s;
}

}  // namespace

Weather::Weather(const Setup& setup, double true_north_deg, const std::optional<Settings>& bands)
    : true_north_deg_(true_north_deg),
      strongest_wind_m_s_(number_or(setup.settings, "strongest_wind_m_s", kUsualStrongestWind_m_s, 0, kHurricane_m_s)),
      calendar_(setup.settings),
      variation_(setup) {
  if (bands) {
    adopt(read_bands(setup.settings, *bands));
    return;
  }
  Forecast forecast;
  for (const auto& [start_ms, row] : read_forecast(setup, calendar_, strongest_wind_m_s_)) {
    strongest_wind_m_s_ = std::max(strongest_wind_m_s_, row.wind.speed_m_s);
    forecast.push_back({start_ms, on_map(row.wind), row.moisture_pct});
  }
  adopt(std::move(forecast));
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
    const double start_ms = std::max(0.0, std::floor(times_s[extremes.size()] * 1000 + 0.5));
    if (start_ms >= kNeverMs) break;
    if (start_ms == 0) forecast.clear();
    const auto moistures = [&](std::string_view key) { return with_live_moistures(band[key], table); };
    const auto speed = [&](std::string_view key) { return band[key].number(-kHurricane_m_s, kHurricane_m_s); };
    forecast.push_back({.start_ms = Milliseconds(start_ms),
                        .wind_m_s = {speed("east_m_s"), speed("south_m_s")},
                        .moisture_pct = moistures("mean_pct"),
                        .band = std::uint16_t(extremes.size() + 1)});
    extremes.push_back({moistures("driest_pct"), speed("strongest_m_s")});
    strongest_wind_m_s_ = std::max(strongest_wind_m_s_, extremes.back().wind_m_s);
  }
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
  live_winds_.replace({.first = from_ms, .last = from_ms}, {from_ms, on_map(wind)});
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
    revised.push_back({std::max(row->first, from_ms), on_map(row->second.wind), row->second.moisture_pct});
  revised.insert(revised.end(), first_from(until_ms), forecast_->end());
  adopt(std::move(revised));
}

double Weather::strongest_live_wind_m_s(Milliseconds from_ms) const {
  const LiveWind* blowing = live_winds_.latest_by(from_ms);
  double most_m_s = 0;
  live_winds_.for_each({.first = blowing != nullptr ? blowing->start_ms : from_ms}, [&](const LiveWind& live) {
    most_m_s = std::max(most_m_s, length(live.wind_m_s.value_or(Vector{})));
  });
  return most_m_s;
}

Period Weather::at(Milliseconds time_ms) const {
  const Period& forecast = *std::prev(forecast_after(time_ms));
  const LiveWind* live = live_winds_.latest_by(time_ms);
  return live != nullptr ? live->over(forecast) : forecast;
}

Extremes Weather::extremes(const Period& period) const {
  if (period.band == 0) return {period.moisture_pct, length(period.wind_m_s)};
  Extremes band = extremes_->at(period.band - 1);
  if (period.is_varied) band = {variation_.moisture_pct(band.moisture_pct), band.wind_m_s * variation_.wind_factor()};
  return {band.moisture_pct, period.wind_is_live ? length(period.wind_m_s) : band.wind_m_s};
}

Milliseconds Weather::next_line_ms(Milliseconds time_ms) const {
  const auto next = forecast_after(time_ms);
  return next != forecast_->end() ? next->start_ms : kNeverMs;
}

}  // namespace tickgrid::models::fire
