#include "stalling_run.hpp"

#include <fstream>
#include <numeric>

#include "scenarios/watched_run.hpp"

namespace tickgrid::sim {
namespace {

constexpr std::size_t kStartUpTicks = 30;
/// A real worker has 512 tiles, which would take too long to step.
constexpr u32 kTilesEach = 32;
constexpr u32 kRealTilesEach = 512;
/// These are set so that the frames, bytes, running time and other work of a tick are those of the traced run.
constexpr u32 kNeighbours = 120;
constexpr u32 kEmberRate = 3000;
constexpr Duration kSlowestTile = 200us;
constexpr NetworkCosts kTracedCosts{.per_packet = 180us, .per_megabyte = 11ms};

Plan plan_of(const StallingRun& run) {
  Plan plan = one_core_plan(run.load > 0 ? run.load : run.machines, kNeighbours, kTilesEach, kEmberRate);
  plan.workers = plan.stores = plan.run.expected_workers = plan.run.always_used_workers = run.machines;
  plan.run.use_all_workers = run.use_all_workers;
  // Evictions, rebuilds and rollbacks are figures here, and no failures.
  plan.severity = Severity::rough;
  plan.run.replicas = run.replicas;
  plan.run.recovery = RecoveryMode::rebuild;
  plan.run.checkpoint_every = std::chrono::round<Duration>(1s * run.checkpoint_every_s);
  plan.slowest_step = kSlowestTile;
  plan.network.body_weight = kRealTilesEach / kTilesEach;
  plan.network.one_core->per_packet = std::chrono::round<Duration>(kTracedCosts.per_packet * run.network_cost);
  plan.network.one_core->per_megabyte = std::chrono::round<Duration>(kTracedCosts.per_megabyte * run.network_cost);
  if (run.trace != "none") {
    std::ifstream file(fmt::format("{}/{}.txt", TRACES, run.trace));
    plan.network.stalls = std::make_shared<StallTrace>(StallTrace::read(file));
    plan.network.stalling_nodes = run.machines;
  }
  return plan;
}

StallingFigures::Spread spread_of(std::vector<double> values) {
  std::ranges::sort(values);
  return {values[values.size() / 2], values[values.size() * 99 / 100], values.back()};
}

double mean_of(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / double(values.size());
}

/// What the workers' machines have done so far.
struct Totals {
  double worked_ms = 0;
  double packets = 0;
  double tick_bytes = 0;

  explicit Totals(WatchedRun& run) {
    for (const Role role : {Role::worker, Role::store}) {
      for (const Post* post : run.cluster().posts_of(role)) {
        const auto& sent = post->process.endpoint().sent;
        if (role == Role::worker) worked_ms += in_ms(run.world().network.core_of(post->process.node())->worked());
        for (const Traffic& lane : sent) packets += double(lane.packets);
        tick_bytes += double(sent[raw(Lane::tick)].weighed_bytes);
      }
    }
  }
};

}  // namespace

StallingFigures measure(const StallingRun& settings) {
  WatchedRun run(plan_of(settings), settings.seed);
  run.run_ticks(kStartUpTicks);

  std::vector<double> steps;
  std::vector<double> running;
  std::vector<double> longest_steps;
  std::set<std::string> evicted;
  double frames = 0;
  run.watch_sends([&](const Process&, const Send& send) {
    if (std::holds_alternative<Frame>(send.message)) ++frames;
    if (const auto* update = std::get_if<LogUpdate>(&send.message)) {
      for (const SlowMachine& slow : update->status.slow_machines)
        if (slow.share == 0) evicted.insert(slow.machine);
    }
    if (const auto* tick = std::get_if<Published>(&send.message); tick != nullptr && !tick->workers.empty()) {
      for (const WorkerTick& worker : tick->workers) {
        steps.push_back(in_ms(worker.busy));
        running.push_back(in_ms(worker.work));
      }
      longest_steps.push_back(in_ms(std::ranges::max(tick->workers, {}, &WorkerTick::busy).busy));
    }
  });
  const Totals before(run);
  run.run_ticks(std::size_t(settings.ticks));
  const Totals after(run);

  StallingFigures figures{.ticks = settings.ticks, .step = spread_of(steps), .evicted = evicted.size()};
  std::vector<double> gaps;
  const Duration began = run.ticks[kStartUpTicks - 1].at;
  for (std::size_t index = kStartUpTicks; index < run.ticks.size(); ++index) {
    const WatchedRun::PublishedTick& tick = run.ticks[index];
    gaps.push_back(in_ms(tick.at - run.ticks[index - 1].at));
    figures.lost_ms = std::max(figures.lost_ms, in_ms(tick.at - began - run.plan().run.period * std::ssize(gaps)));
    const auto saved = std::min(std::size_t(std::max<Tick>(tick.saved_tick, 0)), index);
    figures.oldest_saved_ms = std::max(figures.oldest_saved_ms, in_ms(tick.at - run.ticks[saved].at));
  }
  const double machine_ticks = double(settings.machines) * double(settings.ticks);
  figures.gap = spread_of(gaps);
  figures.later_mean_gap = mean_of({gaps.begin() + std::ssize(gaps) / 2, gaps.end()});
  figures.workers_at_end = run.ticks.back().workers;
  figures.mean_running = mean_of(running);
  figures.mean_longest_step = mean_of(longest_steps);
  figures.mean_work_outside_step = (after.worked_ms - before.worked_ms) / machine_ticks - figures.mean_running;
  figures.mean_frames = frames / machine_ticks;
  figures.mean_packets = (after.packets - before.packets) / machine_ticks;
  figures.mean_tick_mib = (after.tick_bytes - before.tick_bytes) / machine_ticks / (1 << 20);
  return figures;
}

std::string describe(const StallingFigures& figures) {
  const auto spread = [](const StallingFigures::Spread& one) {
    return fmt::format("median {:.0f}, p99 {:.0f}, most {:.0f} ms", one.median, one.p99, one.most);
  };
  return fmt::format(
      "gap           {}; the mean of the second half is {:.0f}\n"
      "lag           {:.1f} s in {} ticks\n"
      "saved tick    up to {:.0f} s old\n"
      "evicted       {}, and {} shards are left\n"
      "step          {}; it runs for {:.1f} ms, and a tick's longest takes {:.0f}\n"
      "beside it     {:.1f} ms of work, {:.0f} frames, {:.0f} packets, {:.2f} MiB for the tick\n",
      spread(figures.gap), figures.later_mean_gap, figures.lost_ms / 1000, figures.ticks,
      figures.oldest_saved_ms / 1000, figures.evicted, figures.workers_at_end, spread(figures.step),
      figures.mean_running, figures.mean_longest_step, figures.mean_work_outside_step, figures.mean_frames,
      figures.mean_packets, figures.mean_tick_mib);
}

}  // namespace tickgrid::sim
