#include "data/run_source.hpp"

#include <boost/json/parse.hpp>

#include <cmath>

#include "scenario/run_clock.hpp"

namespace tickgrid::data {

Tick tick_by_clock(const Scenario& scenario, const protocol::Excerpt& run) {
  const std::optional<scenario::RunClock> clock = scenario::RunClock::of(scenario);
  if (!run.follows_clock || !clock) return kNoTick;
  const auto since = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) - clock->start.time;
  return Tick(
      std::clamp(std::floor(double(since.count()) / clock->tick_s), double{kNoTick}, double(scenario.ticks - 1)));
}

std::string_view select_records(std::string_view lines, Tick first, Tick last) {
  const auto bytes_before = [&](Tick tick) {
    std::size_t at = 0;
    for (std::size_t end = 0; (end = lines.find('\n', at)) != std::string_view::npos; at = end + 1) {
      if (boost::json::parse(lines.substr(at, end - at)).at("tick").as_int64() >= tick) break;
    }
    return at;
  };
  lines.remove_prefix(bytes_before(first));
  return lines.substr(0, bytes_before(last + 1));
}

}  // namespace tickgrid::data
