#include <fmt/format.h>

#include <boost/json.hpp>

#include "cli/commands.hpp"
#include "cluster/folders/amended_folder.hpp"
#include "cluster/folders/begun_mark.hpp"
#include "cluster/settings/moved_cluster.hpp"
#include "cluster/settings/worker_layout.hpp"
#include "data/amendments/final_link.hpp"
#include "data/start.hpp"
#include "os/resources.hpp"

namespace tickgrid::cli {
namespace {

cluster::Zone parse_zone(const std::string& text) {
  const std::size_t equals = text.find('=');
  if (equals == std::string::npos) {
    throw UserError(fmt::format("--zone: \"{}\" names no machines; write it as in rack1=node[1-40]", text));
  }
  return {text.substr(0, equals), cluster::expand_names({text.substr(equals + 1)})};
}

/// The first lasting machine of each zone, then the second of each, and so on. Without zones, they keep their order.
cluster::Names lasting_across_zones(const cluster::ClusterFile& cluster) {
  std::map<std::string, u32> seen_in_zone;
  std::multimap<u32, std::string> by_turn;
  for (const std::string& machine : cluster.machines) {
    if (cluster.is_lasting(machine)) by_turn.emplace(seen_in_zone[cluster.zone_of(machine)]++, machine);
  }
  cluster::Names order;
  for (const auto& [turn, machine] : by_turn) order.push_back(machine);
  return order;
}

/// Expands the patterns of machine names. A role for which no machine was named goes to the first lasting machines,
/// taken from the zones in turn.
cluster::ClusterFile complete(const InitArguments& init) {
  cluster::ClusterFile cluster = init.cluster;
  const bool drops_zones = init.zones == std::vector<std::string>{"none"};
  if (!drops_zones) std::ranges::transform(init.zones, std::back_inserter(cluster.zones), parse_zone);
  for (cluster::Names* names : {&cluster.machines, &cluster.etcd, &cluster.coordinators, &cluster.gateways,
                                &cluster.no_workers, &cluster.no_store, &cluster.lasting}) {
    *names = cluster::expand_names(*names);
  }
  if (!init.moved_from.empty()) {
    const cluster::ClusterFile earlier = cluster::ClusterFile::load(init.moved_from);
    if (!drops_zones) cluster::inherit_zones(cluster, earlier);
    cluster::inherit_roles(cluster, earlier);
  }
  const cluster::Names order = lasting_across_zones(cluster);
  if (!cluster.lasting.empty() && order.size() < protocol::kCopies)
    throw UserError("--lasting: name at least 3 machines that have a store, and are among --machines");
  const auto fill = [&](cluster::Names& role, int from, int to) {
    if (role.empty() && std::ssize(order) >= to) role.assign(order.begin() + from, order.begin() + to);
  };
  if (cluster.external_etcd.empty()) fill(cluster.etcd, 0, 3);
  fill(cluster.gateways, 0, 3);
  fill(cluster.coordinators, 1, 3);
  cluster.has_beginning = !init.start.from.empty() || !init.start.inputs.empty();
  if (!cluster.snapshots.folder.empty()) cluster.snapshots.folder = std::filesystem::absolute(cluster.snapshots.folder);
  cluster.name = fmt::format("cluster-{:016x}", os::random_word());
  return cluster;
}

/// After a reboot, etcd waits for every member. Of the other roles, one is enough.
void require_lasting_roles(const cluster::ClusterFile& cluster) {
  const auto lasts = [&](const std::string& machine) { return cluster.is_lasting(machine); };
  if (const auto member = std::ranges::find_if_not(cluster.etcd, lasts); member != cluster.etcd.end())
    throw UserError(fmt::format("--etcd: {} may vanish; name only machines that are among --lasting", *member));
  const auto require_one = [&](std::string_view option, const cluster::Names& machines) {
    if (std::ranges::none_of(machines, lasts))
      throw UserError(fmt::format("{}: all of them may vanish; name a machine that is among --lasting", option));
  };
  require_one("--coordinators", cluster.coordinators);
  require_one("--gateways", cluster.gateways);
}

/// Writes the files for Prometheus's file-based service discovery. Unless the cluster file says otherwise, each machine
/// is assumed to have one worker.
void write_prometheus_targets(const cluster::ClusterFile& cluster) {
  boost::json::array roles;
  const auto add = [&](const char* role, const cluster::Names& machines, const cluster::Names& but, cluster::Port port,
                       u32 count) {
    boost::json::array targets;
    for (const std::string& machine : machines) {
      if (cluster::place_of(machine, but)) continue;
      for (u32 i = 0; i < count; ++i) targets.emplace_back(cluster.address(machine, port, cluster::kMetricsOffset + i));
    }
    roles.push_back({{"labels", {{"cluster", cluster.name}, {"role", role}}}, {"targets", std::move(targets)}});
  };
  if (cluster.open_metrics) {
    add("etcd", cluster.etcd, {}, cluster::Port::etcd_client, 1);
    add("coordinator", cluster.coordinators, {}, cluster::Port::coordinator, 1);
    add("store", cluster.machines, cluster.no_store, cluster::Port::store, 1);
    add("worker", cluster.machines, cluster.no_workers, cluster::Port::first_worker,
        cluster.workers_per_machine.value_or(1));
  }
  boost::json::array gateways;
  gateways.push_back(boost::json::object{
      {"labels", boost::json::object{{"cluster", cluster.name}}},
      {"targets", boost::json::value_from(cluster.addresses(cluster.gateways, cluster::Port::http))}});
  const Path folder = os::create_writable_folder(cluster.folder / "prometheus");
  os::replace_file(folder / "roles.json", boost::json::serialize(roles), os::Durability::durable);
  os::replace_file(folder / "gateways.json", boost::json::serialize(gateways), os::Durability::durable);
}

/// Returns whether the scenario is that of the folder's run with more ticks, which the run is then given.
bool lengthen_run(const Path& dir, const data::Start& start, scenario::Models models) {
  const Scenario& scenario = start.scenario;
  if (scenario.added_ticks <= 0 || !scenario::holds_scenario(dir, scenario)) return false;
  if (scenario.ticks == scenario::load_scenario(scenario::scenario_copy_in(dir), models).ticks) return false;
  if (start.offered) cluster::require_same_beginning(dir, *start.offered);
  scenario::copy_scenario(scenario, dir);
  fmt::print(
      "The run in {0} now has {1} ticks, and nothing else has changed. Copy {0} to each machine, and start all of them "
      "again.\n",
      dir.string(), scenario.ticks);
  if (const std::optional<Tick> early = cluster::ClusterFile::load(dir).run.ticks)
    fmt::print("It still stops after {}, unless you remove `ticks` from {}.\n", *early, cluster::kClusterFileName);
  return true;
}

}  // namespace

int run(const InitArguments& init, scenario::Models models) {
  const cluster::ClusterFile wanted = complete(init);
  const Path file = init.dir / cluster::kClusterFileName;
  const data::Start start = data::Start::read(init.start, init.dir, wanted.run.ticks, models);
  const Scenario& scenario = start.scenario;
  wanted.run.for_coordinator(scenario);  // It throws what would only keep the coordinators from starting.
  if (init.cluster.threads && init.cluster.worker_memory_bytes != 0)
    cluster::require_room_for_threads(init.cluster.worker_memory_bytes, *init.cluster.threads);
  const std::string text = wanted.text();
  const cluster::ClusterFile cluster = cluster::ClusterFile::parse(file, text);
  if (std::filesystem::exists(file)) {
    if (lengthen_run(init.dir, start, models)) return 0;
    throw UserError(fmt::format("{}: already there, and a run may depend on it; use another --dir", file.string()));
  }

  require_lasting_roles(cluster);
  os::create_writable_folder(init.dir);
  scenario::holds_scenario(init.dir, scenario);
  if (!cluster.snapshots.folder.empty()) os::create_writable_folder(cluster.snapshots.folder);
  cluster::write_beginning(init.dir, start.offered);
  // `amend` may have worked on copies, out of the reach of these folders.
  const std::vector<protocol::Superseded> superseded = cluster::superseded_in(init.dir);
  data::remove_final_links(cluster.snapshots.folder, superseded);
  if (!init.moved_from.empty()) {
    const cluster::ClusterFile earlier = cluster::ClusterFile::load(init.moved_from);
    data::remove_final_links(earlier.snapshots.folder, superseded);
    cluster::inherit_etcd_credentials(cluster, earlier);
  }
  scenario::copy_scenario(scenario, init.dir);
  if (!cluster.insecure) {
    cluster::Names servers = cluster.etcd;
    servers.insert(servers.end(), cluster.gateways.begin(), cluster.gateways.end());
    const cluster::CredentialsFolder secrets{cluster.credentials()};
    secrets.create(cluster.name, servers, cluster::expand_names(init.may_move_to));
    if (!init.moved_from.empty()) secrets.inherit({init.moved_from / secrets.path.filename()}, cluster.gateways);
  }
  write_prometheus_targets(cluster);
  std::filesystem::remove(cluster::begun_mark_in(init.dir));
  os::replace_file(file, text, os::Durability::durable);

  fmt::print(
      "Wrote {0}, for {1} machines. Copy {2} to each of them, and run there:\n\n    tickgrid node {2}\n\n"
      "The map will be at {3}/\n",
      file.string(), cluster.machines.size(), init.dir.string(), fmt::join(cluster.gateway_urls(), "/ and at "));
  return 0;
}

}  // namespace tickgrid::cli
