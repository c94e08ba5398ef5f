#include "scenario/run_clock.hpp"

#include <cmath>
#include <regex>

namespace tickgrid::scenario {

std::optional<DateTime> DateTime::parse(const std::string& text) {
  namespace chrono = std::chrono;
  constexpr std::size_t kMostLetters = 40;
  static const std::regex form(
      R"((\d{4})-(\d\d)-(\d\d)[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:\.\d+)?)?(Z|([+-])([01]\d):([0-5]\d))?)");
  std::smatch found;
  if (text.size() > kMostLetters || !std::regex_match(text, found, form)) return std::nullopt;
  const auto number = [&](int group) { return found[group].matched ? std::stoi(found[group]) : 0; };
  const chrono::year_month_day day = chrono::year(number(1)) / number(2) / number(3);
  if (!day.ok()) return std::nullopt;
  const chrono::seconds on_clock = chrono::hours(number(4)) + chrono::minutes(number(5)) + chrono::seconds(number(6));
  const chrono::minutes ahead = (chrono::hours(number(9)) + chrono::minutes(number(10))) * (found[8] == "-" ? -1 : 1);
  return DateTime{chrono::sys_days(day) + on_clock - ahead, found[7].matched};
}

std::optional<RunClock> RunClock::of(const Scenario& scenario) {
  const Description description = scenario.kernel->describe();
  const std::optional<DateTime> start = DateTime::parse(description.start.value_or(""));
  if (!start || !(description.tick_s > 0)) return std::nullopt;
  return RunClock{*start, description.tick_s.value_or(0)};
}

Tick tick_at(const Scenario& scenario, const Settings& time) {
  const std::optional<RunClock> clock = RunClock::of(scenario);
  if (!clock) time.refuse("the run has no date at which it starts; give `tick` instead");
  const std::optional<DateTime> given = DateTime::parse(time.text());
  if (!given) time.refuse("must be a date and time such as 2024-08-01T14:00-07:00");
  if (given->has_zone != clock->start.has_zone) {
    time.refuse(given->has_zone ? "has a zone, and the run's start has none; leave it out"
                                : "needs a zone, as the run's start has one; add Z, or one such as -07:00");
  }
  const auto since_start_s = double((given->time - clock->start.time).count());
  if (since_start_s < 0) time.refuse("is before the run's start");
  const double tick = std::ceil(since_start_s / clock->tick_s);
  if (tick > std::numeric_limits<std::int32_t>::max()) time.refuse("is too long after the run's start");
  return Tick(tick);
}

}  // namespace tickgrid::scenario
