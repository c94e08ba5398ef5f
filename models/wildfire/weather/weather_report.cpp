// The weather as a forecaster gives it, for clients to show, and when it runs out.
#include <sstream>

#include "wildfire/weather/weather.hpp"

namespace tickgrid::models::fire {
namespace {

double to_hundredths(double number) { return std::round(number * 100) / 100; }

}  // namespace

ForecastWind Weather::describe_wind(const Period& period) const {
  const double speed_m_s = length(period.wind_m_s);
  const double from_deg = speed_m_s > 0 ? bearing_of(period.wind_m_s) - 180 - true_north_deg_ : 0;
  return {period.start_ms / 1000.0, to_hundredths(speed_m_s), to_hundredths(std::fmod(from_deg + 720, 360))};
}

std::vector<ForecastWind> Weather::describe_winds() const {
  std::vector<ForecastWind> winds;
  for (const Period& period : forecast()) winds.push_back(describe_wind(period));
  return winds;
}

Milliseconds Weather::runs_out_ms() const {
  if (rules_.holds_last) return kNeverMs;
  const auto leaves_gap = [](const Period& period, const Period& next) { return period.runs_out_ms < next.start_ms; };
  const auto before_gap = std::ranges::adjacent_find(*forecast_, leaves_gap);
  return (before_gap != forecast_->end() ? *before_gap : forecast_->back()).runs_out_ms;
}

WeatherReport Weather::report(Milliseconds start_ms, Milliseconds end_ms) const {
  const Period period = at(start_ms);
  const ForecastWind wind = describe_wind(period);
  const auto if_before = [](Milliseconds time_ms, Milliseconds limit_ms) {
    return time_ms < limit_ms ? std::optional(time_ms / 1000.0) : std::nullopt;
  };
  WeatherReport report{wind.speed_m_s, wind.from_deg, to_hundredths(period.live_share),
                       rules_.holds_last ? std::nullopt : if_before(forecast_->back().runs_out_ms, kNeverMs),
                       if_before(runs_out_ms(), end_ms)};
  for (auto one = forecast_->begin(); report.ran_out_s && one != forecast_->end() && one->start_ms < end_ms; ++one) {
    const Milliseconds next_ms = std::next(one) != forecast_->end() ? std::next(one)->start_ms : kNeverMs;
    if (one->runs_out_ms >= std::min(next_ms, end_ms)) continue;
    report.lapsed_s = one->runs_out_ms / 1000.0;
    report.resumed_s = if_before(next_ms, end_ms);
  }
  return report;
}

std::string Weather::says_it_runs_out() const {
  std::ostringstream text;
  text << "the weather runs out " << to_hundredths(runs_out_ms() / 3'600'000.0) << " hours after the start";
  if (std::optional<Moment> moment = calendar_.start()) {
    moment->time += std::chrono::seconds(runs_out_ms() / 1000);
    text << ", at " << moment->text();
  }
  return text.str();
}

void Weather::require_until(Milliseconds end_ms) const {
  if (runs_out_ms() >= end_ms) return;
  throw UserError("wildfire.weather: " + says_it_runs_out() +
                  ", before the last tick; give more weather, lower ticks, or set wildfire.hold_last_weather = true. "
                  "To repeat a live run, name its scenario-copy as the scenario");
}

}  // namespace tickgrid::models::fire
