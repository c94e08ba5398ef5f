#include "control_plane.hpp"

#include <unordered_set>

#include "base/hash.hpp"
#include "checkers/promise.hpp"
#include "protocol/log/log_copy.hpp"
#include "simulation.hpp"

namespace tickgrid::sim {
namespace {

constexpr Tick kWarmUpTicks = 40;

/// Counts what each process sends and is sent, from its construction until stop().
class TrafficMeter {
 public:
  explicit TrafficMeter(World& world) : world_(world), others_(world.on_send) {
    world.on_send = [this](Process& process, const Send& send) {
      others_(process, send);
      count(process.endpoint().address, send);
    };
  }

  void stop() { world_.on_send = others_; }

  /// The highest of each figure among these processes.
  ProcessCost most(std::span<Post* const> posts, double seconds) {
    ProcessCost most;
    for (const Post* post : posts) {
      const ProcessCost& total = totals_[post->process.endpoint().address];
      for (const auto rate :
           {&ProcessCost::messages_in, &ProcessCost::messages_out, &ProcessCost::bytes_in, &ProcessCost::bytes_out})
        most.*rate = std::max(most.*rate, total.*rate / seconds);
      most.links = std::max(most.links, total.links);
    }
    return most;
  }

 private:
  void count(const Address& from, const Send& send) {
    ProcessCost& sender = totals_[from];
    ProcessCost& receiver = totals_[send.to];
    if (links_.insert(hash_pair(hash_text(from), hash_pair(hash_text(send.to), raw(send.lane)))).second) {
      ++sender.links;
      ++receiver.links;
    }
    if (send.lane != Lane::control) return;
    const EncodedMessage encoded = encode_message(send.message);
    const auto bytes = double(encoded.head.size() + encoded.body.size());
    ++sender.messages_out;
    ++receiver.messages_in;
    sender.bytes_out += bytes;
    receiver.bytes_in += bytes;
  }

  World& world_;
  std::function<void(Process&, const Send&)> others_;
  std::unordered_map<Address, ProcessCost> totals_;
  std::unordered_set<u64> links_;
};

}  // namespace

ControlPlaneCost measure_control_plane(const Plan& plan) {
  Simulation simulation(plan, 1, Timeline::Detail::none);
  Cluster& cluster = simulation.cluster();
  World& world = simulation.world();
  const auto run_to = [&](Tick tick) {
    const auto published = [&] { return simulation.checker().highest_published() >= tick; };
    demand(world.timeline.run_until(120s, published), "progress", "tick {} is never published", tick);
    return world.timeline.now();
  };

  ControlPlaneCost cost{.start_up = run_to(0)};
  const Duration began = run_to(kWarmUpTicks);
  const u64 requests_before = world.etcd.requests();
  const u64 bytes_before = world.etcd.written().bytes;
  TrafficMeter meter(world);
  const double seconds = in_ms(run_to(plan.run.ticks - 1) - began) / 1000;
  meter.stop();

  std::vector<Post*> coordinators = cluster.posts_of(Role::coordinator);
  std::swap(coordinators[0], coordinators.at(raw(head_in(head_of(world.etcd.contents())).value().leader)));
  cost.leader = meter.most(std::span(coordinators).first(1), seconds);
  cost.standby = meter.most(std::span(coordinators).subspan(1), seconds);
  cost.gateway = meter.most(cluster.posts_of(Role::gateway), seconds);
  cost.worker = meter.most(cluster.posts_of(Role::worker), seconds);
  cost.store = meter.most(cluster.posts_of(Role::store), seconds);
  cost.etcd_requests = double(world.etcd.requests() - requests_before) / seconds;
  cost.etcd_bytes_written = double(world.etcd.written().bytes - bytes_before) / seconds;
  simulation.run();
  return cost;
}

void print_control_plane(std::span<const u32> sizes, u32 workers_per_node, u32 replicas) {
  fmt::print(
      "Messages a second on the control lane, in + out, and links in use on any lane, with checkpoints every 5 s and a "
      "forced move every 3 s:\n\n"
      "| workers | first tick, ms | leader | its KB a second | standby | gateway | busiest worker | busiest store "
      "| etcd: requests, KB written |\n"
      "| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
  const auto show = [](const ProcessCost& one) {
    return fmt::format("{:.0f} + {:.0f}; {:.0f}", one.messages_in, one.messages_out, one.links);
  };
  for (const u32 workers : sizes) {
    const ControlPlaneCost cost = measure_control_plane(wide_plan(workers, workers_per_node, replicas));
    fmt::print("| {} | {:.0f} | {} | {:.0f} + {:.0f} | {} | {} | {} | {} | {:.0f}, {:.0f} |\n", workers,
               in_ms(cost.start_up), show(cost.leader), cost.leader.bytes_in / 1e3, cost.leader.bytes_out / 1e3,
               show(cost.standby), show(cost.gateway), show(cost.worker), show(cost.store), cost.etcd_requests,
               cost.etcd_bytes_written / 1e3);
    std::fflush(stdout);
  }
}

}  // namespace tickgrid::sim
