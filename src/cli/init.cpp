#include <fmt/format.h>

#include <boost/json.hpp>

#include "cli/begun_mark.hpp"
#include "cli/commands.hpp"
#include "cli/worker_layout.hpp"
#include "io/process/resources.hpp"

namespace tickgrid {
namespace {

/// Expands the patterns, and gives the roles that have no machine to the first ones.
ClusterFile complete(ClusterFile cluster) {
  for (Names* names : {&cluster.machines, &cluster.etcd, &cluster.coordinators, &cluster.gateways, &cluster.no_workers,
                       &cluster.no_store, &cluster.lasting}) {
    *names = expand_names(*names);
  }
  const auto fill = [&](Names& role, std::size_t from, std::size_t to) {
    if (role.empty() && cluster.machines.size() >= to)
      role.assign(&cluster.machines[from], &cluster.machines[to - 1] + 1);
  };
  if (cluster.external_etcd.empty()) fill(cluster.etcd, 0, 3);
  fill(cluster.gateways, 0, 3);
  fill(cluster.coordinators, 1, 3);
  cluster.name = fmt::format("cluster-{:016x}", random_word());
  return cluster;
}

/// For Prometheus's discovery by file. Unless the cluster file says otherwise, each machine has one worker.
void write_prometheus_targets(const ClusterFile& cluster) {
  boost::json::array roles;
  const auto add = [&](const char* role, const Names& machines, const Names& but, Port port, u32 count) {
    boost::json::array targets;
    for (const std::string& machine : machines) {
      if (place_of(machine, but)) continue;
      for (u32 i = 0; i < count; ++i) targets.emplace_back(cluster.address(machine, port, kMetricsOffset + i));
    }
    roles.push_back({{"labels", {{"role", role}}}, {"targets", std::move(targets)}});
  };
  if (cluster.open_metrics) {
    add("etcd", cluster.etcd, {}, Port::etcd_client, 1);
    add("coordinator", cluster.coordinators, {}, Port::coordinator, 1);
    add("store", cluster.machines, cluster.no_store, Port::store, 1);
    add("worker", cluster.machines, cluster.no_workers, Port::first_worker, cluster.workers_per_machine.value_or(1));
  }
  boost::json::array gateways;
  gateways.push_back(
      boost::json::object{{"targets", boost::json::value_from(cluster.addresses(cluster.gateways, Port::http))}});
  const Path folder = create_writable_folder(cluster.folder / "prometheus");
  replace_file(folder / "roles.json", boost::json::serialize(roles), Keeping::durable);
  replace_file(folder / "gateways.json", boost::json::serialize(gateways), Keeping::durable);
}

}  // namespace

int run(const InitArguments& init, Models models) {
  const Scenario scenario = load_scenario(init.scenario, models);
  ticks_to_run(scenario, init.cluster.run.ticks);
  if (init.cluster.threads && init.cluster.worker_memory_bytes != 0)
    require_room_for_threads(init.cluster.worker_memory_bytes, *init.cluster.threads);
  const Path file = init.dir / kClusterFileName;
  const std::string text = complete(init.cluster).text();
  const ClusterFile cluster = ClusterFile::parse(file, text);
  if (std::filesystem::exists(file)) {
    throw UserError(fmt::format("{}: already there, and a run may depend on it; use another --dir", file.string()));
  }

  create_writable_folder(init.dir);
  holds_scenario(init.dir, scenario);
  copy_scenario(scenario, init.dir);
  if (!cluster.insecure) {
    Names servers = cluster.etcd;
    servers.insert(servers.end(), cluster.gateways.begin(), cluster.gateways.end());
    CredentialsFolder{cluster.credentials()}.create(cluster.name, servers);
  }
  write_prometheus_targets(cluster);
  std::filesystem::remove(begun_mark_in(init.dir));
  replace_file(file, text, Keeping::durable);

  fmt::print(
      "Wrote {0}, for {1} machines. Copy {2} to each of them, and run there:\n\n    tickgrid node {2}\n\n"
      "The map will be at {3}://{4}/\n",
      file.string(), cluster.machines.size(), init.dir.string(), cluster.insecure ? "http" : "https",
      cluster.address(cluster.gateways[0], Port::http));
  return 0;
}

}  // namespace tickgrid
