#include <fmt/format.h>

#include "cli/commands.hpp"
#include "io/process/resources.hpp"

namespace tickgrid {
namespace {

/// Expands the patterns, and gives the roles that have no machine to the first ones.
ClusterFile complete(ClusterFile cluster) {
  for (Names* names : {&cluster.machines, &cluster.etcd, &cluster.coordinators, &cluster.gateways, &cluster.no_workers,
                       &cluster.no_store}) {
    *names = expand_names(*names);
  }
  const auto fill = [&](Names& role, std::size_t from, std::size_t to) {
    if (role.empty() && cluster.machines.size() >= to)
      role.assign(&cluster.machines[from], &cluster.machines[to - 1] + 1);
  };
  if (cluster.external_etcd.empty()) fill(cluster.etcd, 0, 3);
  fill(cluster.gateways, 0, 1);
  fill(cluster.coordinators, 1, 3);
  cluster.name = fmt::format("cluster-{:016x}", random_word());
  return cluster;
}

/// For Prometheus's discovery by file. The gateways report on every worker.
std::string prometheus_targets(const ClusterFile& cluster) {
  return fmt::format("[{{\"targets\": [\"{}\"]}}]\n",
                     fmt::join(cluster.addresses(cluster.gateways, Port::http), "\", \""));
}

}  // namespace

int run(const InitArguments& init, Models models) {
  const Scenario scenario = load_scenario(init.scenario, models);
  ticks_to_run(scenario, init.cluster.run.ticks);
  const Path file = init.dir / kClusterFileName;
  const std::string text = complete(init.cluster).text();
  const ClusterFile cluster = ClusterFile::parse(file, text);
  if (std::filesystem::exists(file)) {
    throw UserError(fmt::format("{}: already there, and a run may depend on it; use another --dir", file.string()));
  }

  holds_scenario(init.dir, scenario);
  copy_scenario(scenario, init.dir);
  if (!cluster.insecure) {
    Names servers = cluster.etcd;
    servers.insert(servers.end(), cluster.gateways.begin(), cluster.gateways.end());
    CredentialsFolder{cluster.credentials()}.create(cluster.name, servers);
  }
  replace_file(init.dir / "prometheus-targets.json", prometheus_targets(cluster), Keeping::durable);
  replace_file(file, text, Keeping::durable);

  fmt::print(
      "Wrote {0}, for {1} machines. Copy {2} to each of them, and run there:\n\n    tickgrid node {2}\n\n"
      "The map will be at {3}://{4}/\n",
      file.string(), cluster.machines.size(), init.dir.string(), cluster.insecure ? "http" : "https",
      cluster.address(cluster.gateways[0], Port::http));
  return 0;
}

}  // namespace tickgrid
