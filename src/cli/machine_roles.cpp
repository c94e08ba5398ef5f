#include "cli/machine_roles.hpp"

#include <fmt/format.h>

#include "cli/store_folder.hpp"
#include "etcd/executable.hpp"
#include "etcd/member_service.hpp"
#include "runtime/process/resources.hpp"

namespace tickgrid::cli {
namespace {

constexpr std::string_view kMachineRole = "machine ";

/// Worker 17003 is the fourth on machine 17.
constexpr u32 kWorkerIdsPerMachine = 1000;
static_assert(kMostWorkersOnAMachine <= kWorkerIdsPerMachine);
static_assert(raw(Port::first_worker) + kMostWorkersOnAMachine <= kMetricsOffset);

std::string own_name(const NodeArguments& node, const ClusterFile& cluster) {
  if (!node.name.empty()) {
    if (is_machine_name(node.name)) return node.name;
    throw UserError(fmt::format("--name: \"{}\" is not a host name or an IP address", node.name));
  }
  const auto first_label = [](const std::string& name) { return name.substr(0, name.find('.')); };
  std::string host = runtime::host_name();
  if (place_of(host, cluster.machines)) return host;
  for (const std::string& listed : cluster.machines) {
    if (listed == first_label(host) || first_label(listed) == host) return listed;
  }
  return host;
}

std::string own_zone(const NodeArguments& node, const ClusterFile& cluster, const std::string& name) {
  if (cluster.zones.empty() && !node.zone.empty()) {
    throw UserError(
        "--zone: the cluster file names no zones, and either every machine has one or none has; leave it out");
  }
  if (cluster.zones.empty() || place_of(name, cluster.machines)) {
    std::string listed = cluster.zone_of(name);
    if (node.zone.empty() || node.zone == listed) return listed;
    throw UserError(fmt::format("--zone: the cluster file puts {} in zone {}; leave the option out", name, listed));
  }
  if (is_machine_name(node.zone)) return node.zone;
  throw UserError(fmt::format("--zone: the cluster has zones, and its file does not list {}; name its zone, such as {}",
                              name, cluster.zones[0].name));
}

WorkerLayout own_workers(const NodeArguments& node, const ClusterFile& cluster, const std::string& name) {
  const std::optional<u32> in_file = place_of(name, cluster.no_workers) ? 0 : cluster.workers_per_machine;
  return WorkerLayout::choose({node.workers ? node.workers : in_file, cluster.threads, cluster.worker_memory_bytes},
                              runtime::usable_cores(), runtime::usable_numa_nodes());
}

}  // namespace

std::string DataFolder::machine() const {
  const std::optional<supervisor::FolderOwner> owner = supervisor::read_owner(path);
  if (owner && owner->role.starts_with(kMachineRole)) return owner->role.substr(kMachineRole.size());
  throw UserError(
      fmt::format("{}: does not say which machine it belongs to; name the --data of a `node`", path.string()));
}

MachineRoles::MachineRoles(const NodeArguments& node, const ClusterFile& cluster, const Scenario& scenario,
                           supervisor::Notify notify)
    : cluster_(cluster),
      run_(supervisor::RunIdentity::of_cluster(cluster.name, scenario.fingerprint)),
      notify_(std::move(notify)),
      name_(own_name(node, cluster)),
      zone_(own_zone(node, cluster, name_)),
      workers_(own_workers(node, cluster, name_)),
      etcd_program_(place_of(name_, cluster.etcd) ? etcd::find_etcd() : Path()),
      trusts_etcd_disk_(node.trust_etcd_disk),
      data_{runtime::create_writable_folder(node.data)},
      lock_(data_.path),
      supervisor_(data_.path, lock_, notify_) {
  for (const Path& folder : {cluster.credentials(), cluster.etcd_credentials()}) {
    if (const auto tls = tls_from(folder)) {
      for (const Path& file : {tls->authority, tls->certificate, tls->key}) runtime::read_required_file(file);
    }
  }
  reserve_ports();
  supervisor::claim_folder(data_.path, {std::string(kMachineRole) + name_, run_}, notify_);
}

void MachineRoles::reserve_ports() {
  const auto reserve_role = [&](Port port, u32 offset = 0) {
    ports_.reserve(listen(port, offset));
    ports_.reserve(metrics(port, offset));
  };
  if (place_of(name_, cluster_.etcd)) {
    reserve_role(Port::etcd_client);
    ports_.reserve(listen(Port::etcd_peer));
    ports_.reserve(listen(Port::etcd_status));
    for (const Port port : {Port::local_etcd_client, Port::local_etcd_peer}) ports_.reserve(on_loopback(port));
  }
  if (place_of(name_, cluster_.gateways)) {
    reserve_role(Port::gateway);
    ports_.reserve(listen(Port::http));
  }
  if (place_of(name_, cluster_.coordinators)) reserve_role(Port::coordinator);
  if (!place_of(name_, cluster_.no_store)) reserve_role(Port::store);
  for (u32 i = 0; i < workers_.count; ++i) reserve_role(Port::first_worker, i);
}

bool MachineRoles::start() {
  const auto machine = number();
  if (!machine) return false;
  const std::optional<u32> etcd_index = place_of(name_, cluster_.etcd);
  const bool has_store = !place_of(name_, cluster_.no_store);
  // The roles would refuse these folders themselves. But they would then be restarted for ever, and the store would
  // give the reason only in its log.
  if (etcd_index) supervisor::refuse_other_owner(data_.etcd(), etcd::etcd_owner(*etcd_index, run_));
  if (has_store) check_store_folder(data_.store(), store_owner(*machine, run_));

  if (etcd_index) start_etcd(*etcd_index);
  if (const auto id = place_of(name_, cluster_.coordinators)) start_coordinator(*id);
  if (const auto id = place_of(name_, cluster_.gateways)) {
    launcher_.start_gateway(role(*id, Port::gateway), listen(Port::http), cluster_.gateway_urls());
  }
  if (has_store) launcher_.start(StoreArguments{role(*machine, Port::store), data_.store()});
  for (u32 i = 0; i < workers_.count; ++i)
    launcher_.start(workers_.worker(i, role(*machine * kWorkerIdsPerMachine + i, Port::first_worker, i)));
  notify_(fmt::format("{} is machine {} of {}, with {}; its logs are in {}", name_, *machine, cluster_.name,
                      workers_.describe(), (data_.path / "logs").string()));
  return true;
}

void MachineRoles::drain_workers() {
  for (const u32 worker : supervisor_.workers()) supervisor_.drain(worker);
}

// A machine that is not in the cluster file takes the first number that is free, or that it has claimed before. The
// claims are in etcd, under another prefix than the run's keys.
std::optional<u32> MachineRoles::number() try {
  if (const auto listed = place_of(name_, cluster_.machines)) return listed;
  etcd::EtcdOptions etcd = cluster_.etcd_options();
  for (auto candidate = u32(cluster_.machines.size());; ++candidate) {
    etcd.prefix = fmt::format("/tickgrid-machines/{}/{}/", cluster_.name, candidate);
    if (etcd::EtcdAdmin(etcd).claim(name_)) return candidate;
  }
} catch (const etcd::EtcdError& error) {
  if (!std::exchange(said_it_waits_, true)) {
    notify_(
        fmt::format("{} is not in the cluster file, and waits for etcd to give it a number: {}", name_, error.what()));
  }
  return std::nullopt;
}

// Debian resolves a machine's own name to loopback, so listening on the name would shut the others out.
Address MachineRoles::listen(Port port, u32 offset) const {
  const bool ipv6 = name_.find(':') != std::string::npos;
  const std::string host = name_ == "localhost"          ? "127.0.0.1"
                           : runtime::is_loopback(name_) ? name_
                           : ipv6                        ? "::"
                                                         : "0.0.0.0";
  return cluster_.address(host, port, offset);
}

Address MachineRoles::on_loopback(Port port, u32 offset) const {
  return runtime::is_loopback(name_) ? listen(port, offset) : cluster_.address("127.0.0.1", port, offset);
}

Address MachineRoles::metrics(Port port, u32 offset) const {
  return cluster_.open_metrics ? listen(port, offset + kMetricsOffset) : on_loopback(port, offset + kMetricsOffset);
}

RoleArguments MachineRoles::role(u32 id, Port port, u32 offset) const {
  return {.scenario = scenario_copy_in(cluster_.folder),
          .id = id,
          .cluster = cluster_.name,
          .listen = listen(port, offset),
          .advertise = name_,
          .metrics = metrics(port, offset),
          .machine = name_,
          .zone = zone_,
          .coordinators = cluster_.addresses(cluster_.coordinators, Port::coordinator),
          .credentials = cluster_.credentials(),
          .insecure = cluster_.insecure};
}

void MachineRoles::start_etcd(u32 etcd_index) {
  const std::string scheme = cluster_.insecure ? "http://" : "https://";
  etcd::EtcdServiceOptions options{.program = etcd_program_,
                                   .own_index = etcd_index,
                                   .folder = data_.etcd(),
                                   .run = run_,
                                   .cluster = cluster_.name,
                                   .prefix = cluster_.etcd_options().prefix,
                                   .listen_peer_url = scheme + listen(Port::etcd_peer),
                                   .listen_client = listen(Port::etcd_client),
                                   .listen_status = listen(Port::etcd_status),
                                   .listen_metrics = metrics(Port::etcd_client),
                                   .credentials = tls_from(cluster_.credentials()),
                                   .trusts_disk = trusts_etcd_disk_,
                                   .remembers_disk = true,
                                   .notify = notify_};
  if (options.credentials) {
    options.listen_client = on_loopback(Port::local_etcd_client);
    options.listen_peer_url = scheme + on_loopback(Port::local_etcd_peer);
    etcd_client_proxy_.emplace(listen(Port::etcd_client), options.listen_client, *options.credentials);
    etcd_peer_proxy_.emplace(listen(Port::etcd_peer), on_loopback(Port::local_etcd_peer), *options.credentials);
  }
  for (const std::string& host : cluster_.etcd) {
    options.members.push_back({host, scheme + cluster_.address(host, Port::etcd_peer),
                               cluster_.address(host, Port::etcd_client), cluster_.address(host, Port::etcd_status)});
  }
  supervisor_.start({"etcd", etcd_index, data_.etcd(), options.members[etcd_index].client, options.listen_metrics},
                    etcd::etcd_service(options));
}

void MachineRoles::start_coordinator(u32 id) {
  const etcd::EtcdOptions etcd = cluster_.etcd_options();
  const auto working_machines = u32(cluster_.machines.size() - cluster_.no_workers.size());
  const u32 workers_each = cluster_.workers_per_machine.value_or(u32(runtime::usable_numa_nodes().size()));
  launcher_.start(CoordinatorArguments{.role = role(id, Port::coordinator),
                                       .etcd = etcd.endpoints,
                                       .etcd_prefix = etcd.prefix,
                                       .etcd_credentials = cluster_.etcd_credentials(),
                                       .workers = std::max(1U, working_machines * workers_each),
                                       .run = cluster_.run});
}

}  // namespace tickgrid::cli
