#include "control_plane.hpp"

#include "checkers/promise.hpp"
#include "simulation.hpp"

namespace tickgrid::sim {
namespace {

/// What a process has sent and received on the control lane, and how many links it has dialled on any.
struct Use {
  double messages_in = 0;
  double bytes_in = 0;
  double messages_out = 0;
  double bytes_out = 0;
  double links = 0;
};

std::vector<Use> uses_of(Cluster& cluster, Role role) {
  std::vector<Use> uses;
  for (Post* post : cluster.posts_of(role)) {
    const Endpoint& endpoint = post->process.endpoint();
    const Traffic in = endpoint.received[raw(Lane::control)];
    const Traffic out = endpoint.sent[raw(Lane::control)];
    uses.push_back({double(in.messages), double(in.bytes), double(out.messages), double(out.bytes),
                    double(endpoint.links.size())});
  }
  return uses;
}

struct Spread {
  double mean = 0;
  double most = 0;
};

Spread growth(std::span<const Use> before, std::span<const Use> after, double Use::*measure, double ticks) {
  Spread spread;
  for (std::size_t i = 0; i < after.size(); ++i) {
    const double each = (after[i].*measure - (before.empty() ? 0 : before[i].*measure)) / ticks;
    spread = {spread.mean + each / double(after.size()), std::max(spread.most, each)};
  }
  return spread;
}

}  // namespace

void print_control_plane_heading() {
  fmt::print(
      "For each tick, on the control lane, with checkpoints every 5 s and a forced move every 3 s:\n\n"
      "| workers | first tick, ms | leader in: messages / KB | leader out: messages / KB | worker out: messages, mean "
      "/ most "
      "| worker out: KB, mean / most | links of a worker, mean / most | etcd: writes / KB |\n"
      "| --- | --- | --- | --- | --- | --- | --- | --- |\n");
}

void measure_control_plane(u32 workers) {
  const Plan plan = wide_plan(workers);
  Simulation simulation(plan, 1, Timeline::Detail::none);
  Cluster& cluster = simulation.cluster();
  World& world = simulation.world();
  const auto run_to = [&](Tick tick) {
    const auto published = [&] { return simulation.referee().highest_published() >= tick; };
    demand(world.timeline.run_until(120s, published), "progress", "tick {} is never published", tick);
  };

  run_to(0);
  const Duration start_up = world.timeline.now();
  const auto coordinators_before = uses_of(cluster, Role::coordinator);
  const auto workers_before = uses_of(cluster, Role::worker);
  const Traffic etcd_before = world.etcd.written();

  run_to(plan.run.ticks - 1);
  const auto ticks = double(plan.run.ticks - 1);
  const auto coordinators_after = uses_of(cluster, Role::coordinator);
  const auto workers_after = uses_of(cluster, Role::worker);
  const auto leader = [&](auto measure) {
    return growth(coordinators_before, coordinators_after, measure, ticks).most;
  };
  const Spread messages = growth(workers_before, workers_after, &Use::messages_out, ticks);
  const Spread bytes = growth(workers_before, workers_after, &Use::bytes_out, ticks);
  const Spread links = growth({}, workers_after, &Use::links, 1);
  const Traffic etcd = world.etcd.written();

  simulation.run();
  fmt::print(
      "| {} | {:.0f} | {:.0f} / {:.1f} | {:.0f} / {:.1f} | {:.1f} / {:.1f} | {:.2f} / {:.1f} | {:.0f} / {:.0f} | "
      "{:.1f} / {:.1f} |\n",
      workers, in_ms(start_up), leader(&Use::messages_in), leader(&Use::bytes_in) / 1e3, leader(&Use::messages_out),
      leader(&Use::bytes_out) / 1e3, messages.mean, messages.most, bytes.mean / 1e3, bytes.most / 1e3, links.mean,
      links.most, double(etcd.messages - etcd_before.messages) / ticks,
      double(etcd.bytes - etcd_before.bytes) / 1e3 / ticks);
  std::fflush(stdout);
}

}  // namespace tickgrid::sim
