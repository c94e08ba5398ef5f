// Prints how the balancer does in each of a set of trials. Usage: balancer_bench [NAME...] [SETTING=VALUE...]
// A name picks the trials whose own names contain it. The large ones run only when picked.
#include <fmt/format.h>

#include <future>

#include "trial.hpp"

namespace tickgrid::balancing {
namespace {

struct Case {
  std::string name;
  Fire fire;
  Conditions conditions;
};

std::vector<Case> cases() {
  const auto scenario = [](std::string name) { return read_fire(TICKGRID_SOURCE_DIR "/scenarios/" + name + ".toml"); };
  const Fire valleys = scenario("valleys-120m");
  const Fire flash = scenario("flash-100m");
  Fire brief_peak = scenario("peak-2b");
  brief_peak.ticks = 300;
  Fire huge = steady(2'400'000);
  huge.ticks = 60;
  return {
      {"valleys", valleys, {}},
      {"valleys-unpaced", valleys, {.slice_bytes = 4 * MiB, .budget_ns = 0, .survey_age = 8}},
      {"valleys-age-20", valleys, {.slice_bytes = 4 * MiB, .budget_ns = 0, .survey_age = 20}},
      {"valleys-age-64", valleys, {.slice_bytes = 4 * MiB, .budget_ns = 0, .survey_age = 64}},
      {"valleys-thin-link", valleys, {.slice_bytes = 128 * KiB}},
      {"valleys-uneven", valleys, {.speed_spread = 2, .speed_noise = 0.08}},
      {"valleys-crowded", valleys, {.speed_noise = 0.2}},
      {"valleys-memory", valleys, {.capacity_bytes = 52 * MiB}},
      {"valleys-forced", valleys, {.repartition_every = 10}},
      {"valleys-pause", valleys, {.sliced = false}},
      {"valleys-scaled", valleys, {.workers = 12, .scaling = {{600, 24}, {800, 12}}}},
      {"valleys-8m", scenario("valleys-8m"), {.workers = 4}},
      {"flash", flash, {}},
      {"flash-thin-link", flash, {.slice_bytes = 512 * KiB}},
      {"flash-forced", flash, {.repartition_every = 30}},
      {"light", scenario("light-120m"), {.slice_bytes = 4 * MiB, .budget_ns = 0, .survey_every = 4, .survey_age = 12}},
      {"steady", steady(24'000), {}},
      {"wandering", wandering(24'000), {}},
      {"gold", with_embers_of_gold(24'000), {}},
      {"scattered", scattered(24'000), {}},
      {"thin-front", thin_front(10'000), {}},
      {"scar", with_scar(24'000), {.capacity_bytes = 140 * MiB}},
      {"sudden", sudden(24'000), {.capacity_bytes = 52 * MiB}},
      {"large-peak", brief_peak, {.workers = 400, .survey_every = 4}},
      {"large-peak-off", brief_peak, {.workers = 400, .balance = false, .survey_every = 4}},
      {"large-2b", scenario("valleys-2b"), {.workers = 400, .survey_every = 4}},
      {"large-2000", huge, {.workers = 2000, .survey_every = 4}},
  };
}

void apply(const std::string& setting, Conditions& conditions) {
  Tuning& tuning = conditions.tuning;
  const std::map<std::string, double*> settings{{"trend_memory", &tuning.trend_memory},
                                                {"slowness_gain", &tuning.slowness_gain},
                                                {"anchor_gain", &tuning.anchor_gain},
                                                {"lead_ticks", &tuning.lead_ticks},
                                                {"most_trend_ticks", &tuning.most_trend_ticks},
                                                {"spilling_growth", &tuning.spilling_growth},
                                                {"tolerance", &tuning.tolerance},
                                                {"noise_tolerance", &tuning.noise_tolerance},
                                                {"range_price", &tuning.range_price},
                                                {"distance_price", &tuning.distance_price},
                                                {"speed_spread", &conditions.speed_spread},
                                                {"speed_noise", &conditions.speed_noise}};
  const std::size_t equals = setting.find('=');
  *settings.at(setting.substr(0, equals)) = std::stod(setting.substr(equals + 1));
}

std::string report(const Case& trial) {
  const Outcome outcome = run_trial(trial.fire, trial.conditions);
  double busiest_ms = 0;
  double mean_ms = 0;
  double epochs = 0;
  double moves = 0;
  Outcome loaded;
  for (const TickOutcome& tick : std::span(outcome.ticks).subspan(std::min<std::size_t>(30, outcome.ticks.size()))) {
    busiest_ms += tick.busiest_ms;
    mean_ms += tick.mean_ms;
    epochs += tick.moves > 0;
    moves += static_cast<double>(tick.moves);
    if (tick.median_ms >= 20) loaded.ticks.push_back(tick);
  }
  const auto most = [&](auto member) { return outcome.quantile(1, member); };
  const double peak_bytes = most(&TickOutcome::state_bytes);
  const auto ranges_each = [](const TickOutcome& tick) { return static_cast<double>(tick.ranges) / tick.seats; };
  return fmt::format(
      "{:18} {:6.3f} {:6.3f} {:6.1f} {:6.2f} {:6.2f} {:6} {:6} {:6.1f} {:6.1f} {:6.2f} {:6.2f} {:6.1f} {:6.2f} "
      "{:6.2f}\n",
      trial.name, busiest_ms / mean_ms, loaded.quantile(0.95, balance_of, 0), most(&TickOutcome::busiest_ms),
      outcome.unforced_bytes() / peak_bytes, outcome.moved_bytes(MoveReason::requested) / peak_bytes, epochs, moves,
      outcome.quantile(0.9, ranges_each), outcome.neighbours, outcome.cross_worker_share, most(&TickOutcome::fullest),
      most(&TickOutcome::busiest_link_bytes) / trial.conditions.slice_bytes,
      outcome.quantile(0.85, &TickOutcome::planning_ms), most(&TickOutcome::planning_ms));
}

}  // namespace
}  // namespace tickgrid::balancing

int main(int argc, char** argv) {
  using namespace tickgrid::balancing;
  std::vector<std::string> names(argv + 1, argv + argc);
  std::vector<std::string> settings;
  std::erase_if(
      names, [&](const std::string& word) { return word.find('=') != word.npos && (settings.push_back(word), true); });
  fmt::print(
      "{:18} finish    p95 max_ms  moved forced epochs  moves ranges neighb  cross   fill   link plan_ms  worst\n", "");
  for (Case& trial : cases()) {
    const auto picks = [&](const std::string& name) {
      return trial.name == name || trial.name.starts_with(name + "-*");
    };
    if (names.empty() ? trial.name.starts_with("large") : std::ranges::none_of(names, picks)) continue;
    for (const std::string& setting : settings) apply(setting, trial.conditions);
    fmt::print("{}", report(trial));
  }
}
