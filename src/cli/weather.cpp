#include <fmt/format.h>

#include <random>

#include "cli/operate.hpp"
#include "cli/run_sources.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "scenario/weather_input.hpp"

namespace tickgrid::cli {
namespace {

/// Each of a large input's parts is made durable before the next.
constexpr Duration kPatience = 300s;
constexpr Duration kStatusPatience = 5s;

std::string random_key() {
  std::random_device random;
  return fmt::format("weather-{:08x}{:08x}", random(), random());
}

}  // namespace

int run(const WeatherArguments& weather, scenario::Models models) {
  if (weather.print) {
    const std::unique_ptr<data::RunSource> source = weather.from.empty()
                                                        ? source_at(weather.where, {}, models)
                                                        : std::make_unique<data::SnapshotSource>(weather.from, models);
    fmt::print("{}\n", scenario::weather_input(source->scenario(), weather.files, 0));
    return 0;
  }
  if (!is_live(weather.where))
    throw UserError(
        fmt::format("{}: is not running; start it, or give a branch of it --weather", weather.where.dir.string()));
  cluster::GatewayClient gateway(gateways_of(weather.where));
  gateway.keep_to_one_run();
  const Tick now = std::max<Tick>(gateway.brief_status(kStatusPatience).value_or(cluster::RunStatus{}).tick, 0);
  const std::string input =
      scenario::weather_input(source_at(weather.where, {}, models)->scenario(), weather.files, now);
  const net::Posted posted{input, random_key()};
  const auto send = [&] { return gateway.post("/v1/inputs", kPatience, posted); };
  const net::HttpAnswer answer = cluster::retry_while_unavailable(gateway, send);
  try {
    fmt::print("{}\n", cluster::outcome_of(gateway, answer));
  } catch (const std::runtime_error& refusal) {
    if (answer.status == 400 || answer.status == 413) throw UserError(refusal.what());
    throw;
  }
  return 0;
}

}  // namespace tickgrid::cli
