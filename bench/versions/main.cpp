// What versions of the tiles cost. Two shards step one scenario, tick by tick in turn, so that a busy machine slows
// both alike. One of them keeps versions from the first tick that is measured.
#include <fmt/format.h>

#include <ctime>

#include "bundled.hpp"
#include "grid/step/shard_stepper.hpp"
#include "runtime/thread_pool.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid {
namespace {

struct Stepped {
  Stepped(const Scenario& scenario, u32 threads)
      : shard(grid::Shard::create(scenario.kernel->schema(), threads)),
        stepper(grid::ShardStepper::create(shard, std::chrono::steady_clock::now)) {}

  std::shared_ptr<grid::Shard> shard;
  std::shared_ptr<grid::ShardStepper> stepper;
  std::deque<std::shared_ptr<const grid::Tiles::Version>> versions;
  grid::TickOutcome outcome;
  double processor_ms = 0;
};

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.at(values.size() / 2);
}

void compare(const Scenario& scenario, u32 threads, Tick first, Tick end, std::size_t versions) {
  const JobRunner pool = runtime::blocking_pool(threads);
  Stepped plain(scenario, threads);
  Stepped ahead(scenario, threads);
  const auto step = [&](Stepped& run, Tick tick, std::size_t kept) {
    const std::clock_t began = std::clock();
    if (kept > 0) run.versions.push_back(run.shard->pin());
    if (run.versions.size() > kept) run.versions.pop_front();
    run.outcome = grid::step_and_wait(*run.stepper, {tick, scenario.kernel}, pool).outcome;
    run.processor_ms = double(std::clock() - began) * 1000 / CLOCKS_PER_SEC;
  };
  std::vector<double> plain_ms, ratios;
  for (Tick tick = 0; tick < end; ++tick) {
    step(plain, tick, 0);
    step(ahead, tick, tick >= first - Tick(versions) ? versions : 0);
    ensure(plain.outcome.summary == ahead.outcome.summary, "versions have changed a tick");
    if (tick < first) continue;
    plain_ms.push_back(plain.processor_ms);
    ratios.push_back(ahead.processor_ms / plain.processor_ms);
  }
  fmt::print("a step: {:.1f} ms of processor time, and {:.3f} times that with versions\n", median(plain_ms),
             median(ratios));
  fmt::print("tiles: {} MiB, and {} with versions; messages: {}\n", plain.shard->tiles().bytes() / MiB,
             ahead.shard->tiles().bytes_with_versions() / MiB, plain.outcome.sent_bytes / MiB);
}

}  // namespace
}  // namespace tickgrid

int main(int count, char** words) {
  using namespace tickgrid;
  if (count != 6) return fmt::print(stderr, "usage: versions_bench SCENARIO THREADS FIRST_TICK END_TICK VERSIONS\n"), 2;
  compare(scenario::load_scenario(words[1], models::bundled()), u32(std::stoul(words[2])), std::stol(words[3]),
          std::stol(words[4]), std::stoul(words[5]));
}
