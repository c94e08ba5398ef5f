// The deterministic simulator: production state machines, simulated networks, disks, clocks and etcd, one seed.
#include <CLI/CLI.hpp>
#include <optional>
#include <thread>

#include "control_plane.hpp"
#include "sweep.hpp"

int main(int argc, char** argv) try {
  using namespace tickgrid;
  using Detail = sim::Timeline::Detail;

  sim::Sweep sweep{.seeds = 100, .jobs = std::thread::hardware_concurrency()};
  std::optional<u64> replayed;
  bool messages = false;
  std::vector<u32> workers;
  u32 workers_per_node = 1;
  u32 replicas = 1;

  CLI::App app("Runs whole tickgrid clusters under simulated faults, and checks every promise.");
  app.add_option("--seeds", sweep.seeds, "How many seeds to run")->capture_default_str();
  app.add_option("--first", sweep.first_seed, "The first of them")->capture_default_str();
  app.add_option("--jobs", sweep.jobs, "How many at once")->check(CLI::PositiveNumber)->capture_default_str();
  app.add_option("--most-failures", sweep.most_failures, "Stop after this many")->capture_default_str();
  // Each of these gains a rare story in every seed; how many more bugs that finds was not measured. Off, so that a
  // sweep has a mixture. Turn them on after a change to the witnesses, or to large messages (journal/simulator.md).
  app.add_flag("--log-loss", sweep.theme.log_loss, "Turn etcd back in every seed, not just in one of twelve");
  app.add_flag("--large-inputs", sweep.theme.large_inputs, "Give every seed a large input log, on slow links");
  app.add_option("--only-replicas", sweep.theme.replicas, "Give every seed this many replicas")
      ->check(CLI::Range(1, 2));
  app.add_flag("--rebuilds", sweep.theme.rebuilds, "Have every seed rebuild lost shards, and lose many");
  app.add_flag("--rollbacks", sweep.theme.rollbacks, "Have no seed rebuild lost shards")->excludes("--rebuilds");
  app.add_flag("--indirect", sweep.theme.indirect, "Give every seed aggregators and forwarding");
  app.add_flag("--many-stores", sweep.theme.many_stores, "Give every seed twenty stores or more");
  app.add_flag("--routed", sweep.theme.routed, "Route messages through hubs in every seed");
  app.add_flag("--spot-stores", sweep.theme.spot_stores, "Give every seed stores that are not lasting");
  app.add_flag("--branches", sweep.theme.branches,
               "Start every seed from a snapshot or with inputs, and copy its checkpoints");
  app.add_option("--all-faults-from", sweep.all_faults_from, "From this many seeds on, every kind of fault must fire")
      ->capture_default_str();
  auto* replay = app.add_option("--replay", replayed, "Run this one seed, and print its transcript");
  // Off for its length. Turn it on to find the cause of a failure; the gain was not measured (journal/simulator.md).
  app.add_flag("--messages", messages, "Put every message in the transcript")->needs(replay);
  auto* sizes = app.add_option("--workers", workers, "Measure the control plane at these sizes instead")
                    ->check(CLI::PositiveNumber);
  app.add_option("--per-machine", workers_per_node, "How many of them share a machine and its store")
      ->check(CLI::PositiveNumber)
      ->needs(sizes);
  app.add_option("--replicas", replicas, "How many of them step each shard")->check(CLI::Range(1, 2))->needs(sizes);
  CLI11_PARSE(app, argc, argv);

  if (replayed) return sim::replay(*replayed, sweep.theme, messages ? Detail::messages : Detail::log_events) ? 0 : 1;
  if (workers.empty()) return sim::run_sweep(sweep, argv[0]) ? 0 : 1;
  sim::print_control_plane(workers, workers_per_node, replicas);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
