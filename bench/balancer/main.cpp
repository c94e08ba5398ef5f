// Prints how the balancer does in a set of trials: balancer_bench [TRIAL...] [SETTING=VALUE...]
// The large trials run only when named. journal/balancer.md explains the columns.
#include <fmt/format.h>

#include <ranges>
#include <set>
#include <variant>

#include "trial.hpp"

namespace tickgrid::balancing {
namespace {

constexpr u32 kSeeds = 3;
constexpr std::size_t kSettledTicks = 150;

struct Case {
  std::string name;
  Fire fire;
  Conditions conditions;
};

std::vector<Case> cases() {
  const auto scenario = [](std::string name) { return read_fire(TICKGRID_SOURCE_DIR "/scenarios/" + name + ".toml"); };
  const Fire valleys = scenario("valleys-120m");
  const Fire flash = scenario("flash-100m");
  const Fire storm = scenario("storm-2b");
  Fire storm_start = storm;
  storm_start.ticks = 250;
  const Conditions large{.workers = 400, .capacity_bytes = 16'384 * MiB, .link_mbit_s = 2000, .sample_every = 4};
  Conditions crowded = large;
  crowded.workers = 300;
  crowded.contention = 10;
  Conditions cloud = large;
  cloud.workers = 300;
  cloud.sample_age = 8;
  cloud.theft = 1;
  cloud.seated = 1;
  cloud.enough_ms = 10;
  Conditions shared = large;
  shared.workers = 50;
  shared.threads = 8;
  shared.sample_every = 2;
  shared.sample_age = 8;
  shared.uncontended_speed = 1.2;
  shared.shared_hosts = 1;
  const auto on_eight_cores = [](Fire fire) {
    fire.cost_factor = 0.6;
    return fire;
  };
  Fire slow_storm = scenario("storm-600m");
  slow_storm.cost_factor = 1.4;
  Fire huge = steady(2'400'000);
  huge.ticks = 60;
  return {
      {"valleys", valleys, {}},
      {"valleys-unpaced", valleys, {.slice_bytes = 4 * MiB, .budget_ns = 0, .sample_age = 8}},
      {"valleys-age-20", valleys, {.slice_bytes = 4 * MiB, .budget_ns = 0, .sample_age = 20}},
      {"valleys-age-64", valleys, {.slice_bytes = 4 * MiB, .budget_ns = 0, .sample_age = 64}},
      {"valleys-thin-link", valleys, {.slice_bytes = 128 * KiB}},
      {"valleys-uneven", valleys, {.speed_spread = 2}},
      {"valleys-quiet", valleys, {.uncontended_speed = 1}},
      {"valleys-off", valleys, {.balance = false}},
      {"valleys-recut", valleys, {.budget_ns = 0, .recut_every = 10}},
      {"valleys-tight", valleys, {.capacity_bytes = 45 * MiB}},
      {"valleys-memory", valleys, {.capacity_bytes = 52 * MiB}},
      {"valleys-forced", valleys, {.repartition_every = 10}},
      {"valleys-pause", valleys, {.sliced = false}},
      {"valleys-scaled", valleys, {.workers = 12, .scaling = {{600, 24}, {800, 12}}}},
      {"valleys-8m", scenario("valleys-8m"), {.workers = 4}},
      {"flash", flash, {}},
      {"flash-thin-link", flash, {.slice_bytes = 512 * KiB}},
      {"flash-recut", flash, {.budget_ns = 0, .recut_every = 10}},
      {"flash-memory", flash, {.capacity_bytes = 52 * MiB}},
      {"flash-forced", flash, {.repartition_every = 30}},
      {"light", scenario("light-120m"), {.slice_bytes = 4 * MiB, .budget_ns = 0, .sample_every = 4, .sample_age = 12}},
      {"steady", steady(24'000), {}},
      {"wandering", wandering(24'000), {}},
      {"specks", with_costly_specks(24'000), {}},
      {"scattered", scattered(24'000), {}},
      {"thin-front", thin_front(10'000), {}},
      {"scar", with_scar(24'000), {.capacity_bytes = 140 * MiB}},
      {"sudden", sudden(24'000), {.capacity_bytes = 52 * MiB}},
      {"explosive", explosive(60'000), {.workers = 100, .link_mbit_s = 2000}},
      {"gale", in_a_gale(60'000), {.workers = 64, .link_mbit_s = 2000, .sample_age = 8}},
      {"steady-source", with_steady_source(24'000), {}},
      {"pulsing-source", with_pulsing_source(24'000), {}},
      {"storm", scenario("storm-120m"), {.link_mbit_s = 10'000}},
      {"storm-thin-link", scenario("storm-120m"), {.link_mbit_s = 200}},
      {"large-peak", scenario("peak-2b"), large},
      {"large-storm", storm, large},
      {"large-storm-crowded", storm_start, crowded},
      {"large-cloud", slow_storm, cloud},
      {"large-shared-ridges", on_eight_cores(scenario("ridges-2b")), shared},
      {"large-shared-storm", on_eight_cores(storm), shared},
      {"large-shared-peak", on_eight_cores(scenario("peak-2b")), shared},
      {"large-shared-valleys", on_eight_cores(scenario("valleys-2b")), shared},
      {"large-2b", scenario("valleys-2b"), {.workers = 400, .sample_every = 4}},
      {"large-2000", huge, {.workers = 2000, .sample_every = 4}},
  };
}

void apply(const std::string& setting, Case& trial) {
  Conditions& conditions = trial.conditions;
  Tuning& tuning = conditions.tuning;
  const std::string name = setting.substr(0, setting.find('='));
  const double value = std::stod(setting.substr(name.size() + 1));
  if (name == "coarsen") {
    trial.fire = coarsened(trial.fire, static_cast<u32>(value));
    return;
  }
  const std::map<std::string, std::variant<double*, u32*, u64*, Tick*>> settings{
      {"size_trend_memory", &tuning.size_trend_memory},
      {"cost_trend_memory", &tuning.cost_trend_memory},
      {"imbalance_tolerance", &tuning.imbalance_tolerance},
      {"slowness_gain", &tuning.slowness_gain},
      {"stretch_rise_gain", &tuning.stretch_rise_gain},
      {"stretch_fall_gain", &tuning.stretch_fall_gain},
      {"stretch_caution", &tuning.stretch_caution},
      {"anchor_gain", &tuning.anchor_gain},
      {"lead_ticks", &tuning.lead_ticks},
      {"most_trend_ticks", &tuning.most_trend_ticks},
      {"front_growth", &tuning.front_growth},
      {"surge_contrast", &tuning.surge_contrast},
      {"front_margin", &tuning.front_margin},
      {"tolerance", &tuning.tolerance},
      {"noise_tolerance", &tuning.noise_tolerance},
      {"range_price", &tuning.range_price},
      {"distance_price", &tuning.distance_price},
      {"bytes_for_a_place", &tuning.bytes_for_a_place},
      {"near_workers", &tuning.near_workers},
      {"outlier_distance", &tuning.outlier_distance},
      {"most_size", &tuning.most_size},
      {"workers", &conditions.workers},
      {"threads", &conditions.threads},
      {"link_mbit_s", &conditions.link_mbit_s},
      {"contention", &conditions.contention},
      {"sample_every", &conditions.sample_every},
      {"sample_age", &conditions.sample_age},
      {"shared_hosts", &conditions.shared_hosts},
      {"budget_ns", &conditions.budget_ns},
      {"theft", &conditions.theft},
      {"enough_ms", &conditions.enough_ms},
      {"seated", &conditions.seated},
      {"slice_bytes", &conditions.slice_bytes},
      {"seed", &conditions.seed},
      {"planning_ticks", &conditions.planning_ticks},
      {"recut_every", &conditions.recut_every},
      {"repartition_every", &conditions.repartition_every},
      {"ticks", &trial.fire.ticks},
      {"warning_ticks", &trial.fire.gale.warning_ticks},
      {"speed_spread", &conditions.speed_spread},
      {"uncontended_speed", &conditions.uncontended_speed}};
  std::visit([&]<class Number>(Number* target) { *target = static_cast<Number>(value); }, settings.at(name));
}

struct Figure {
  std::string_view name;
  double value = 0;
};

std::vector<Figure> figures_of(const Outcome& outcome, const Conditions& conditions) {
  double busiest_ms = 0;
  double mean_ms = 0;
  double noisy_busiest_ms = 0;
  double noisy_mean_ms = 0;
  double tick_ms = 0;
  double epochs = 0;
  Outcome loaded;
  for (const TickOutcome& tick : outcome.ticks | std::views::drop(kStartUpTicks)) {
    busiest_ms += tick.busiest_ms;
    mean_ms += tick.mean_ms;
    noisy_busiest_ms += tick.noisy_busiest_ms;
    noisy_mean_ms += tick.noisy_mean_ms;
    tick_ms += tick.tick_ms;
    epochs += tick.moves > 0;
    if (tick.median_ms >= 20) loaded.ticks.push_back(tick);
  }
  const auto most = [&](auto member) { return outcome.quantile(1, member); };
  const double peak_bytes = most(&TickOutcome::state_bytes);
  const auto ranges_each = [](const TickOutcome& tick) { return static_cast<double>(tick.ranges) / tick.workers; };
  return {{"tick_ms", tick_ms / static_cast<double>(outcome.ticks.size() - kStartUpTicks)},
          {"p90_ms", outcome.quantile(0.9, &TickOutcome::tick_ms)},
          {"noisy", noisy_busiest_ms / noisy_mean_ms},
          {"usual", busiest_ms / mean_ms},
          {"mean_ms", noisy_mean_ms / static_cast<double>(outcome.ticks.size() - kStartUpTicks)},
          {"p95", loaded.quantile(0.95, balance_of, 0)},
          {"max_ms", most(&TickOutcome::busiest_ms)},
          {"moved", outcome.unforced_bytes() / peak_bytes},
          {"merged", outcome.moved_bytes(MoveReason::merge) / peak_bytes},
          {"forced", outcome.moved_bytes(MoveReason::requested) / peak_bytes},
          {"ticks", static_cast<double>(outcome.ticks.size())},
          {"epochs", epochs},
          {"ranges", outcome.quantile(0.9, ranges_each)},
          {"neighb", outcome.neighbours},
          {"most_nb", outcome.most_neighbours},
          {"groups", outcome.neighbouring_groups},
          {"packets", outcome.packets},
          {"2hops", outcome.unlinked_bytes / peak_bytes},
          {"find_us", outcome.neighbour_search_us},
          {"cross", outcome.cross_worker_share},
          {"kmsgs", outcome.cross_worker_messages / 1000},
          {"cells", outcome.quantile(1, &TickOutcome::fullest_over_median, kSettledTicks)},
          {"ship_ms", most(&TickOutcome::shipping_ms)},
          {"fill", most(&TickOutcome::fullest)},
          {"link", most(&TickOutcome::busiest_link_bytes) / static_cast<double>(conditions.slice_bytes)},
          {"plan_ms", outcome.quantile(0.9, &TickOutcome::planning_ms)},
          {"idle_ms", outcome.quantile(0.25, &TickOutcome::planning_ms)}};
}

void report(Case& trial, u32 seeds) {
  std::vector<double> means;
  for (u32 run = 0; run < seeds; ++run, ++trial.conditions.seed) {
    const std::vector<Figure> figures = figures_of(run_trial(trial.fire, trial.conditions), trial.conditions);
    means.resize(figures.size());
    for (std::size_t i = 0; i < figures.size(); ++i) means[i] += figures[i].value / seeds;
  }
  fmt::print("{:20}{:7.4g}\n", trial.name, fmt::join(means, " "));
}

void run(std::span<char*> arguments) {
  std::set<std::string> names;
  std::vector<std::string> settings;
  for (const std::string word : arguments) {
    if (word.find('=') == std::string::npos) {
      names.insert(word);
    } else {
      settings.push_back(word);
    }
  }
  fmt::print("{:19}", "");
  for (const Figure& figure : figures_of({}, {})) fmt::print("{:>8}", figure.name);
  fmt::print("\n");
  for (Case& trial : cases()) {
    const bool large = trial.name.starts_with("large");
    if (names.empty() ? large : !names.contains(trial.name)) continue;
    for (const std::string& setting : settings) apply(setting, trial);
    report(trial, large ? 1 : kSeeds);
  }
}

}  // namespace
}  // namespace tickgrid::balancing

int main(int argc, char** argv) { tickgrid::balancing::run({argv + 1, argv + argc}); }
