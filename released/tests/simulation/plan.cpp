#include "plan.hpp"

#include "branch_plan.hpp"

#include "bundled.hpp"
#include "test_model.hpp"

namespace tickgrid::sim {
namespace {

/// Morton keys jump here, so the scenario's cells lie across a seam of the curve.
constexpr i64 kSeam = 1 << 20;
constexpr i64 kLifeCorner = kMapSide / 2;

Scenario make_scenario(std::string_view model, u64 seed, Tick ticks, const std::string& settings,
                       const std::string& pattern = {}) {
  const std::array models{models::hotspot(), models::life(), test_model()};
  const std::string text =
      fmt::format("model = \"{0}\"\nseed = {1}\nticks = {2}\n[{0}]\n{3}", model, seed, ticks, settings);
  return grid::read_scenario(
      "simulation", text, models, [&](const std::string&) { return pattern; },
      [](const Import&, const std::string&) { return import_soil(); });
}

Point draw_point(Random& random, const grid::Box& land) {
  const i64 x = land.x + random.between(i64{0}, land.width - 1);
  const i64 y = land.y + random.between(i64{0}, land.height - 1);
  return {u32(x), u32(y)};
}

/// A spot that grows or shrinks, drifts, and may be a ring or go out.
std::string draw_keys(Random& random, const grid::Box& land, Tick first_tick, Tick ticks) {
  std::string keys;
  Point centre = draw_point(random, land);
  Tick tick = first_tick;
  for (int key = 0; key < 3; ++key) {
    const i64 radius = key == 2 && random.one_in(4) ? 0 : random.between(i64{1}, land.width / 4);
    const i64 hole = random.one_in(3) ? radius / 2 : 0;
    keys += fmt::format("{}[{}, {}, {}, {}, {}]", key > 0 ? ", " : "", tick, centre.x, centre.y, radius, hole);
    tick += random.between(Tick{1}, ticks / 2 + 1);
    centre = draw_point(random, {centre.x - 30, centre.y - 30, 60, 60});
  }
  return "[" + keys + "]";
}

std::string draw_hotspot(Random& random, const Plan& plan) {
  const grid::Box& land = plan.land;
  const Tick ticks = plan.run.ticks;
  // Where memory is scarce, some fires have more bytes of messages than of tiles.
  const int most_rate = plan.scarce_memory_bytes > 0 && land.width <= 400 ? 65536 : 6000;
  const int rate = random.pick({0, 100, 1600, most_rate});
  std::string settings = fmt::format("ember_rate = {}\nember_reach = {}\n", rate, random.pick({0, 20, 90, 600}));
  for (int spot = random.between(1, 4); spot > 0; --spot) {
    const Tick first_tick = random.one_in(3) ? random.between(Tick{0}, ticks) : 0;
    settings += "[[hotspot.spots]]\nrounds = 1\nkeys = " + draw_keys(random, land, first_tick, ticks) + "\n";
  }
  return settings;
}

std::string draw_soup(Random& random, i64 side) {
  std::string pattern = fmt::format("x = {0}, y = {0}\n", side);
  for (i64 row = 0; row < side; ++row) {
    for (i64 column = 0; column < side; ++column) pattern += random.one_in(3) ? 'o' : 'b';
    pattern += row + 1 < side ? "$\n" : "!\n";
  }
  return pattern;
}

void draw_scenario(Random& random, Plan& plan) {
  const Tick ticks = plan.run.ticks;
  const u64 seed = random.below(1000);
  // The largest give a worker more than one chunk, and a tick more than one frame for each neighbour.
  const i64 side = plan.severity == Severity::rough && random.one_in(40) ? 1600 : random.between(i64{60}, i64{400});
  plan.land = {kSeam - side / 2, kSeam - side / 3, side, side};
  if (random.one_in(6)) {
    plan.land = {kLifeCorner, kLifeCorner, side / 3, side / 3};
    plan.scenario = make_scenario("life", seed, ticks, "pattern = \"soup.rle\"\n", draw_soup(random, side / 3));
  } else if (random.one_in(3)) {
    const std::string settings = fmt::format("x = {}\ny = {}\nside = {}\nreach = {}\n", plan.land.x, plan.land.y, side,
                                             random.pick({10, 70, 300}));
    plan.scenario = make_scenario("test_model", seed, ticks, settings);
  } else {
    plan.scenario = make_scenario("hotspot", seed, ticks, draw_hotspot(random, plan));
  }
}

void force_aggregators(Plan& plan) {
  plan.run.most_direct_senders = 3;
  plan.run.aggregator_group = 2;
}

void force_forwarding(Plan& plan) {
  plan.forwarding.most_direct_neighbours = 1;
  plan.forwarding.group_size = plan.workers < 6 ? 2 : 3;
}

void draw_run(Random& random, Plan& plan) {
  CoordinatorOptions& run = plan.run;
  run.period = random.pick<Duration>({0ms, 50ms, 100ms, 100ms});
  run.ticks = random.one_in(20) ? random.between(1, 10) : random.between(30, 160);
  run.archive_every = random.pick({8u, 40u, 400u});
  run.cutover = random.pick({CutoverMode::pause, CutoverMode::slices, CutoverMode::slices});
  run.balance = !random.one_in(8);
  run.repartition_every = random.pick<Duration>({0ms, 100ms, 500ms, 3s});
  run.checkpoint_every = random.pick<Duration>({0ms, 100ms, 1s, 1s, 5s});
  run.expected_workers = plan.workers;
  run.use_all_workers = run.ticks % 5 != 0;
  run.always_used_workers = 2;
  // Few seeds have enough workers to use either with the usual options.
  if (run.ticks % 3 == 0) force_aggregators(plan);
  if (run.ticks % 2 == 0) force_forwarding(plan);
  if (run.ticks % 7 < 2) run.most_chunks_in_entry = 3;
  // Unpaced, the run would be over before the first fault if stepping were as quick as it really is.
  plan.slowest_step = run.period == 0ms ? random.scale(200us, 5ms) : random.scale(20us, 150us);
}

constexpr Tick kEndlessTicks = 100'000;

/// A hotspot that keeps its size. It covers about this many tiles.
Plan steady_fire(u32 workers, u32 tiles_each, u32 ember_rate, i64 ember_reach) {
  const auto radius = static_cast<i64>(36 * std::sqrt(workers * tiles_each));
  const std::string settings = fmt::format(
      "ember_rate = {4}\nember_reach = {3}\n[[hotspot.spots]]\nrounds = 1\nkeys = [[0, {0}, {0}, {1}, 0], [{2}, {0}, "
      "{0}, {1}, 0]]\n",
      kSeam, radius, kEndlessTicks, ember_reach, ember_rate);
  return {.scenario = make_scenario("hotspot", 1, kEndlessTicks, settings),
          .land = {kSeam - radius, kSeam - radius, 2 * radius, 2 * radius},
          .run = {.expected_workers = workers, .ticks = kEndlessTicks, .use_all_workers = true},
          .workers = workers,
          .stores = workers,
          .slowest_step = Duration(15ms) / tiles_each,
          .network = {.latency = 500us, .node_bytes_per_s = 220e6},
          .clients = false};
}

Plan draw_any_plan(Random& random, bool always_log_loss) {
  using enum Severity;
  Plan plan;
  plan.severity =
      random.pick({calm, gentle, gentle, gentle, rough, rough, rough, rough, rough, rough, rough, log_loss});
  if (always_log_loss) plan.severity = log_loss;
  plan.workers = random.one_in(16) ? random.between(20u, 45u) : random.between(1u, 7u);
  plan.most_threads = random.pick({1u, 2u, 5u});
  plan.workers_per_node = random.pick({1u, 1u, 2u, 4u});
  plan.stores = random.pick({3u, 3u, 4u, 6u});
  plan.coordinators = random.pick({1u, 2u, 2u, 3u});
  plan.gateways = random.between(1u, 2u);
  plan.etcd_members = random.pick({3u, 3u, 3u, 5u});
  // Five is the fewest of which two may be old.
  if (plan.severity == log_loss && plan.etcd_members == 5) plan.stores = 5;
  if (plan.severity >= rough && random.one_in(5)) plan.scarce_memory_bytes = random.between(300 * KiB, 1500 * KiB);
  plan.network.latency = random.scale(50us, plan.severity == calm ? 1ms : 10ms);
  plan.network.jitter = random.scale(50us, plan.severity == calm ? 1ms : 10ms);
  plan.network.node_bytes_per_s = plan.severity == calm ? 220e6 : random.pick({12.5e6, 220e6, 1e9});
  plan.network.timeout = random.between(1500ms, 5s);
  draw_run(random, plan);
  draw_scenario(random, plan);
  // Otherwise each tick of the largest grids would take seconds, and a correct run would exceed the timeout for
  // progress.
  if (plan.land.width > 400) plan.slowest_step /= 4;
  plan.fault_period = 3s + plan.run.ticks * random.between(60ms, 150ms);
  plan.mean_fault_gap = random.scale(200ms, 3s);
  plan.slowest_model_call = random.pick<Duration>({1ms, 300ms, 12s, 12s});
  plan.run.replicas = random.pick({1u, 2u});
  plan.zones = random.pick({0u, 0u, 2u, 3u});
  if (plan.run.ticks % 11 < 6) plan.run.recovery = RecoveryMode::rebuild;
  return plan;
}

Plan draw_plan_with_rebuilds(Random& random, Theme others) {
  others.replicas = 1;
  Plan plan = draw_plan(random, others);
  while (plan.severity == Severity::calm || plan.workers < 3) plan = draw_plan(random, others);
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.use_all_workers = random.one_in(3);
  plan.run.always_used_workers = random.between(2u, plan.workers);
  plan.loses_many_workers = true;
  return plan;
}

}  // namespace

Plan draw_plan(Random& random, Theme theme) {
  if (std::exchange(theme.rebuilds, false)) return draw_plan_with_rebuilds(random, theme);
  Plan plan = draw_any_plan(random, theme.log_loss);
  if (theme.large_inputs) {
    while (plan.severity == Severity::calm || plan.scenario.model == "life" || plan.scarce_memory_bytes > 0)
      plan = draw_any_plan(random, theme.log_loss);
    plan.large_inputs = true;
    plan.network.node_bytes_per_s = 12.5e6;
  }
  if (theme.many_stores) plan.stores = random.between(20u, 23u);
  // The stories in which etcd goes back choose their minorities among all the stores.
  if (theme.spot_stores && plan.severity != Severity::log_loss) {
    plan.spot_stores = random.between(1u, 7u);
    plan.stores += plan.spot_stores;
  }
  if (theme.branches) make_branch(random, plan);
  if (theme.replicas > 0) plan.run.replicas = theme.replicas;
  if (theme.rollbacks) plan.run.recovery = RecoveryMode::rollback;
  if (theme.routed) plan.forwarding.seats = {.most_fully_linked = 0, .group_size = plan.workers < 20 ? 2u : 4u};
  if (theme.indirect) {
    force_aggregators(plan);
    force_forwarding(plan);
  }
  return plan;
}

Plan wide_plan(u32 workers, u32 workers_per_node, u32 replicas) {
  constexpr Tick kTicks = 140;
  const auto radius = static_cast<i64>(44 * std::sqrt(workers));
  const std::string settings =
      fmt::format("ember_rate = 100\nember_reach = 64\n[[hotspot.spots]]\nrounds = 1\nkeys = [[0, {0}, {0}, {1}, 0]]\n",
                  kSeam, radius);
  Plan plan{.scenario = make_scenario("hotspot", 1, kTicks, settings),
            .land = {kSeam - radius, kSeam - radius, 2 * radius, 2 * radius},
            .run = {.expected_workers = workers,
                    .replicas = replicas,
                    .ticks = kTicks,
                    .repartition_every = 3s,
                    .use_all_workers = true},
            .workers = workers,
            .workers_per_node = workers_per_node,
            .stores = std::max(3u, workers / workers_per_node),
            .gateways = 2,
            .etcd_members = 3,
            .network = {.latency = 1ms, .node_bytes_per_s = 220e6},
            .clients = false};
  return plan;
}

Plan steady_plan(u32 workers, u32 tiles_each, u32 ember_rate) {
  return steady_fire(workers, tiles_each, ember_rate, static_cast<i64>(32 * std::sqrt(tiles_each)));
}

Plan one_core_plan(u32 workers, u32 neighbours) {
  constexpr u32 kTilesEach = 8;
  const double region_side = kTileSide * std::sqrt(kTilesEach);
  Plan plan = steady_fire(workers, kTilesEach, 20, static_cast<i64>(region_side * (std::sqrt(neighbours) - 2) / 2));
  plan.network.one_core.emplace();
  return plan;
}

Plan brief_growth_plan() {
  Plan plan = steady_plan(2, 140);
  const std::string settings = fmt::format(
      "ember_rate = 20\nember_reach = 64\n[[hotspot.spots]]\nrounds = 1\n"
      "keys = [[0, {0}, {0}, 300, 0], [40, {0}, {0}, 300, 0], [70, {0}, {0}, 600, 0], [{1}, {0}, {0}, 600, 0]]\n",
      kSeam, kEndlessTicks);
  plan.scenario = make_scenario("hotspot", 1, kEndlessTicks, settings);
  return plan;
}

Plan crowded_growth_plan() {
  constexpr Tick kTicks = 140;
  constexpr i64 kLastRadius = 6200;
  std::string settings = "ember_rate = 20\nember_reach = 256\n";
  for (const auto& [x, first_radius] :
       {std::pair(kSeam, kLastRadius / 2), std::pair(kSeam + 100'000, kLastRadius / 20)}) {
    settings += fmt::format(
        "[[hotspot.spots]]\nrounds = 1\nkeys = [[0, {0}, {1}, {2}, 0], [20, {0}, {1}, {2}, 0], [{3}, {0}, {1}, {4}, "
        "0]]\n",
        x, kSeam, first_radius, kTicks, kLastRadius);
  }
  Plan plan = one_core_plan(60, 9);
  plan.scenario = make_scenario("hotspot", 1, kTicks, settings);
  plan.run.ticks = kTicks;
  plan.workers_per_node = 10;
  plan.stores = plan.workers / plan.workers_per_node;
  plan.slowest_step = 150us;
  return plan;
}

Plan full_links_plan() {
  Plan plan = steady_fire(12, 500, 1700, 1500);
  plan.stores = kCopies;
  plan.workers += plan.stores;
  return plan;
}

std::string describe(const Plan& plan) {
  constexpr std::array kSeverities{"calm", "gentle", "rough", "log-loss"};
  const CoordinatorOptions& run = plan.run;
  return fmt::format(
      "{} faults for {:.0f} ms; {} workers of up to {} threads, {} stores, {} coordinators, {} gateways, {} etcd "
      "members; {} ticks of {} at {} ms, cutover {}, balance {}, repartition every {} ms, checkpoint every {} ms, "
      "scarce memory {}, {} replicas, rebuilds {}, {} zones",
      kSeverities[raw(plan.severity)], in_ms(plan.fault_period), plan.workers, plan.most_threads, plan.stores,
      plan.coordinators, plan.gateways, plan.etcd_members, run.ticks, plan.scenario.model, in_ms(run.period),
      run.cutover == CutoverMode::pause ? "pause" : "slices", run.balance, in_ms(run.repartition_every),
      in_ms(run.checkpoint_every), plan.scarce_memory_bytes, run.replicas, run.rebuilds(), plan.zones);
}

std::optional<std::string> draw_input(Random& random, const Plan& plan) {
  if (plan.scenario.model == "hotspot")
    return fmt::format(R"({{"spot": {{"rounds": 1, "keys": {}}}}})", draw_keys(random, plan.land, 0, 20));
  if (plan.scenario.model != "test_model") return std::nullopt;
  const Point at = draw_point(random, plan.land);
  return fmt::format(R"({{"x": {}, "y": {}}})", at.x, at.y);
}

}  // namespace tickgrid::sim
