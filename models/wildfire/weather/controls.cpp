#include "wildfire/weather/controls.hpp"

#include <algorithm>
#include <charconv>

namespace tickgrid::models::fire {
namespace {

constexpr std::int64_t kDay_ms = 86'400'000;

SpreadFactors read_factors(const Settings& table, const Fuels& fuels) {
  SpreadFactors factors;
  for (const std::string& key : table.keys()) {
    const double factor = table[key].number(0, 10);
    if (key == "others") {
      factors.others = factor;
      continue;
    }
    std::uint8_t code = 0;
    std::from_chars(key.data(), key.data() + key.size(), code);
    if (key != std::to_string(code) || fuels.find(code) == nullptr)
      table[key].refuse(R"(is no fuel that burns; write its number, such as 102, or "others")");
    factors.named.emplace_back(code, factor);
  }
  return factors;
}

/// From the run's start to that time on some day.
std::int64_t ms_until(const Settings& time, const Calendar& calendar) {
  const std::optional<Moment> moment = calendar.read("2000-01-01 " + time.text(), DateOrder::day_first);
  if (!moment || calendar.may_be_period(*moment)) time.refuse(R"(must be one time of day, such as "08:00")");
  if (!calendar.start())
    time.refuse(calendar.has_begun() ? "the run has no time of day, as its scenario has no start; remove this"
                                     : "the run has no time of day; set wildfire.start");
  if (const auto doubt = calendar.doubt_about_zone(*moment)) time.refuse(*doubt);
  return std::chrono::milliseconds(moment->time - calendar.start()->time).count();
}

std::optional<BurnPeriod> read_burn_period(const Settings& given, const Calendar& calendar) {
  const std::vector<Settings> times = given.is_list() ? given.list() : std::vector{given};
  if (times.empty()) return std::nullopt;
  if (times.size() != 2) given.refuse(R"(must be its beginning and its end, such as ["08:00", "20:00"], or [])");
  const auto within_day = [](std::int64_t ms) { return Milliseconds((ms % kDay_ms + kDay_ms) % kDay_ms); };
  const std::int64_t begins_ms = ms_until(times[0], calendar);
  const BurnPeriod period{within_day(-begins_ms), within_day(ms_until(times[1], calendar) - begins_ms)};
  if (period.lasts_ms == 0) given.refuse("ends as it begins; write [] for the whole day");
  return period;
}

}  // namespace

double SpreadFactors::of(std::uint8_t fuel) const {
  const auto found = std::ranges::find(named, fuel, &std::pair<std::uint8_t, double>::first);
  return found != named.end() ? found->second : others;
}

bool BurnPeriod::holds(Milliseconds time_ms) const { return (std::int64_t{time_ms} + since_ms) % kDay_ms < lasts_ms; }

Milliseconds BurnPeriod::next_change_ms(Milliseconds time_ms) const {
  const std::int64_t passed_ms = (std::int64_t{time_ms} + since_ms) % kDay_ms;
  return Milliseconds(std::min<std::int64_t>(time_ms - passed_ms + (holds(time_ms) ? lasts_ms : kDay_ms), kNeverMs));
}

std::optional<Controls> Controls::changed_by(const Settings& table, const Fuels& fuels,
                                             const Calendar& calendar) const {
  const auto given_factors = table.find("spread_factors");
  const auto given_period = table.find("burn_period");
  if (!given_factors && !given_period) return std::nullopt;
  return Controls{given_factors ? std::make_shared<const SpreadFactors>(read_factors(*given_factors, fuels)) : factors,
                  given_period ? read_burn_period(*given_period, calendar) : burn_period};
}

}  // namespace tickgrid::models::fire
