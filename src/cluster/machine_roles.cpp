#include "cluster/machine_roles.hpp"

#include <fmt/format.h>

#include "cluster/etcd_guard.hpp"
#include "cluster/folders/beginning_folder.hpp"
#include "cluster/folders/ending_file.hpp"
#include "cluster/folders/store_folder.hpp"
#include "cluster/guest_number.hpp"
#include "cluster/namesake.hpp"
#include "cluster/settings/seats.hpp"
#include "etcd/calls/external_etcd.hpp"
#include "etcd/files/disk.hpp"
#include "etcd/member/executable.hpp"
#include "etcd/member/scrubber.hpp"
#include "net/security/tls_context.hpp"
#include "os/resources.hpp"
#include "protocol/log/etcd_scrub.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cluster {
namespace {

constexpr std::string_view kMachineRole = "machine ";
constexpr Duration kEtcdTimeout = 4s;
constexpr Duration kEtcdStatusTimeout = 2500ms;
/// A machine keeps its name while one of its roles is being started again.
constexpr Duration kNameIsKeptFor = 10s;

using partition::kWorkerIdsPerMachine;
static_assert(kMostWorkersOnAMachine <= kWorkerIdsPerMachine);
static_assert(raw(Port::first_worker) + kMostWorkersOnAMachine <= kMetricsOffset);

std::string own_name(const NodeArguments& node, const ClusterFile& cluster) {
  if (!node.name.empty()) {
    if (is_machine_name(node.name)) return node.name;
    throw UserError(fmt::format("--name: \"{}\" is not a host name or an IP address", node.name));
  }
  const auto first_label = [](const std::string& name) { return name.substr(0, name.find('.')); };
  std::string host = os::host_name();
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
                              os::usable_cores(), os::usable_numa_nodes());
}

/// A status needs no disk, so it tells a member that is cut off from one whose slow write is worth the wait.
etcd::EtcdOptions others_that_answer(etcd::EtcdOptions etcd, std::optional<u32> own_index) {
  for (std::size_t each = etcd.endpoints.size(); each-- > 0;) {
    if (each == own_index || !etcd::EtcdAdmin(etcd, kEtcdStatusTimeout).status(each))
      etcd.endpoints.erase(etcd.endpoints.begin() + std::ptrdiff_t(each));
  }
  return etcd;
}

/// From each member that takes a write now, and then has an undamaged log.
std::vector<protocol::Head> heads_of_sound_members(const etcd::EtcdOptions& etcd) {
  if (etcd.endpoints.empty()) return {};
  const auto members = etcd::EtcdAdmin(etcd, kEtcdTimeout).sample();
  std::vector<protocol::Head> heads;
  for (std::size_t each = 0; each < members.size(); ++each) {
    if (!members[each] || !find_damage(members, each).empty()) continue;
    if (const auto head = protocol::head_in(members[each]->second_head)) heads.push_back(*head);
  }
  return heads;
}

/// etcd keeps its members' URLs in its data, and would dial the old ones for ever.
void refuse_changed_peer_url(const ClusterFile& cluster, const Path& etcd_folder) {
  const std::optional<std::string> url = etcd::EtcdDisk(etcd_folder).peer_url();
  if (!url) return;
  const auto require_same = [&](std::string_view setting, auto now, auto before) {
    if (now == before) return;
    throw UserError(fmt::format(
        "{}: `{}` cannot change once etcd has data; set it back to {}, or start a new cluster from a snapshot",
        (cluster.folder / kClusterFileName).string(), setting, before));
  };
  const u32 port = net::parse_address(url->substr(url->rfind('/') + 1)).port;
  require_same("base_port", cluster.base_port, port - raw(Port::etcd_peer));
  require_same("insecure", cluster.insecure, url->starts_with("http://"));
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
      scenario_fingerprint_(fingerprint_for_links(scenario)),
      notify_(std::move(notify)),
      name_(own_name(node, cluster)),
      zone_(own_zone(node, cluster, name_)),
      workers_(own_workers(node, cluster, name_)),
      etcd_program_(place_of(name_, cluster.etcd) ? etcd::find_etcd() : Path()),
      trusts_etcd_disk_(node.trust_etcd_disk),
      may_refound_etcd_(node.refound_etcd),
      keeps_stops_(node.never_exit),
      data_{os::create_private_folder_if_absent(node.data)},
      lock_(data_.path),
      supervisor_(data_.path, lock_, notify_) {
  const std::optional<supervisor::FolderOwner> owner = supervisor::read_owner(data_.path);
  if (owner && owner->run == run_) refuse_changed_peer_url(cluster, data_.etcd());
  os::require_own_folder(cluster.folder / ".");
  for (const Path& folder : {cluster.credentials(), cluster.etcd_credentials()}) {
    if (const auto tls = tls_from(folder)) {
      for (const Path& file : {tls->authority, tls->certificate, tls->key}) os::read_required_file(file);
      os::require_own_folder(folder);
    }
  }
  if (cluster.has_beginning && coordinates() && refusal_to_begin(begun_marks()).empty())
    read_beginning(beginning_in(cluster.folder));
  const CredentialsFolder secrets{cluster.credentials()};
  if (!cluster.insecure && place_of(name_, cluster.gateways) && std::filesystem::exists(secrets.public_certificate()))
    net::load_credentials({secrets.tls().authority, secrets.public_certificate(), secrets.public_key()});
  reserve_ports();
  supervisor::claim_folder(data_.path, {std::string(kMachineRole) + name_, run_}, notify_);
  os::create_private_folder(data_.path);
  forget_ending(data_.ending());
}

void MachineRoles::reserve_ports() {
  const auto keep = [&](const Address& address) {
    ports_.reserve(address);
    ports_.keep_for_this_user(address);
  };
  const auto reserve_role = [&](Port port, u32 offset = 0) {
    keep(listen(port, offset));
    keep(metrics(port, offset));
  };
  // The node listens on these itself, but without TLS it leaves two to a guard.
  if (place_of(name_, cluster_.etcd)) {
    for (const Port port : {Port::etcd_client, Port::etcd_peer})
      cluster_.insecure ? keep(listen(port)) : ports_.reserve(listen(port));
    ports_.reserve(metrics(Port::etcd_client));
    ports_.reserve(listen(Port::etcd_status));
  }
  if (place_of(name_, cluster_.gateways)) {
    reserve_role(Port::gateway);
    keep(listen(Port::http));
  }
  if (place_of(name_, cluster_.coordinators)) reserve_role(Port::coordinator);
  if (has_store()) reserve_role(Port::store);
  if (!has_lasting_role()) ports_.reserve(listen(Port::store));
  for (u32 i = 0; i < workers_.count; ++i) reserve_role(Port::first_worker, i);
}

bool MachineRoles::start() {
  if (is_name_taken()) return false;
  const auto machine = number();
  if (!machine) return false;
  seat_ = *machine;
  if (!place_of(name_, cluster_.machines)) own_address_.emplace(name_, cluster_.etcd_options().endpoints);
  shared_cluster_file_ = share_with_roles(cluster_);
  const std::optional<u32> etcd_index = place_of(name_, cluster_.etcd);
  // The roles would refuse these folders themselves. But they would then be restarted for ever, and the store would
  // give the reason only in its log. A folder that names nobody may be one damaged disk. It is left to its role, so
  // that the rest of the machine is not missed.
  if (etcd_index && supervisor::read_owner(data_.etcd()))
    supervisor::refuse_other_owner(data_.etcd(), etcd::etcd_owner(*etcd_index, run_));
  if (has_store() && supervisor::is_nameless(data_.store(), store_owner(*machine, run_))) {
    notify_(data_.store().string() +
            ": nothing says whose its data is, so the store waits for an `owner` or an empty folder");
  } else if (has_store()) {
    check_store_folder(data_.store(), store_owner(*machine, run_));
  }

  if (!has_lasting_role()) watch_for_ending();
  if (etcd_index) start_etcd(*etcd_index);
  if (const auto id = place_of(name_, cluster_.coordinators)) start_coordinator(*id);
  if (const auto id = place_of(name_, cluster_.gateways)) {
    const Path synced_marks = cluster_.run.replicas > 1 ? data_.synced_published() : Path();
    launcher_.start(GatewayArguments{.role = role(*id, Port::gateway),
                                     .http = listen(Port::http),
                                     .snapshots = cluster_.snapshots.folder,
                                     .synced_marks = synced_marks},
                    cluster_.gateway_urls(), gateway_memory_.emplace(cluster_.name, name_, synced_marks).descriptor());
  }
  if (has_store())
    launcher_.start(
        StoreArguments{.role = role(*machine, Port::store), .data = data_.store(), .is_lasting = is_lasting()});
  for (u32 i = 0; i < workers_.count; ++i)
    launcher_.start(workers_.worker(i, role(*machine * kWorkerIdsPerMachine + i, Port::first_worker, i), cluster_.run));
  notify_(fmt::format("{} is machine {} of {}, with {}; its logs are in {}", name_, *machine, cluster_.name,
                      workers_.describe(), (data_.path / "logs").string()));
  return true;
}

std::optional<std::string> MachineRoles::step_down() {
  const std::optional<u32> etcd_index = place_of(name_, cluster_.etcd);
  if (!etcd_index && !coordinates()) return std::nullopt;
  const bool had_ended = !supervisor_.runs("etcd") && !supervisor_.runs("coordinator");
  // A majority that has gone back takes writes too. This comes first, so that a passing election cannot hide it.
  if (had_ended && etcd_member_ && !etcd::do_others_hold_its_log(*etcd_member_))
    return "the other members of etcd may lack what it has";
  const etcd::EtcdOptions others = others_that_answer(cluster_.etcd_options(), etcd_index);
  is_etcd_silent_ = 2 * others.endpoints.size() <= cluster_.etcd.size();
  const std::vector<protocol::Head> heads = heads_of_sound_members(others);
  if (etcd_index && 2 * heads.size() <= cluster_.etcd.size()) return "etcd has no sound majority without it";
  // Only what the others do from now on counts, or two machines that leave at once would each rely on the other.
  supervisor_.retire("etcd");
  supervisor_.retire("coordinator");
  if (!had_ended) return "the others have not been seen to go on without it";
  if (!coordinates()) return std::nullopt;
  if (!heads.empty()) {
    const protocol::Head& newest = *std::ranges::max_element(heads, protocol::is_older);
    if (!head_at_parting_) head_at_parting_ = newest;
    if (is_older(*head_at_parting_, newest)) return std::nullopt;
  }
  return "no other coordinator leads";
}

std::optional<u32> MachineRoles::number() try {
  if (const auto listed = place_of(name_, cluster_.machines)) return listed;
  return claim_guest_number(cluster_, name_);
} catch (const etcd::EtcdError& error) {
  if (!std::exchange(said_it_waits_, true)) {
    notify_(
        fmt::format("{} is not in the cluster file, and waits for etcd to give it a number: {}", name_, error.what()));
  }
  return std::nullopt;
}

// Nothing listens here yet, so a role that answers to this name is on another machine.
bool MachineRoles::is_name_taken() {
  const bool was_taken = std::chrono::steady_clock::now() < name_taken_until_;
  if (!is_address_claimed(cluster_.address(name_, lasting_port()), tls_from(cluster_.credentials()))) return was_taken;
  name_taken_until_ = std::chrono::steady_clock::now() + kNameIsKeptFor;
  if (!was_taken) {
    notify_(fmt::format("another machine answers to the name {}, so this one waits; if it was replaced, switch it off",
                        name_));
  }
  return true;
}

bool MachineRoles::has_store() const { return !place_of(name_, cluster_.no_store); }

bool MachineRoles::may_poll_gateways() const {
  return seat_ < seat_plan(cluster_.run.as_large).most_fully_linked || place_of(name_, cluster_.etcd) ||
         place_of(name_, cluster_.coordinators) || place_of(name_, cluster_.gateways);
}

// Workers can be drained, and etcd hears nothing from the leader.
bool MachineRoles::has_lasting_role() const {
  return has_store() || place_of(name_, cluster_.coordinators) || place_of(name_, cluster_.gateways);
}

// A port at which this machine listens for as long as it runs.
Port MachineRoles::lasting_port() const {
  if (place_of(name_, cluster_.gateways)) return Port::gateway;
  return place_of(name_, cluster_.coordinators) ? Port::coordinator : Port::store;
}

// The leader answers at the port of the store that this machine does not have.
void MachineRoles::watch_for_ending() {
  ending_watcher_.emplace(
      host::HostOptions{.listen = listen(Port::store),
                        .advertised_host = advertised(),
                        .cluster = cluster_.name,
                        .scenario_fingerprint = scenario_fingerprint_,
                        .credentials = tls_from(cluster_.credentials()),
                        .on_ending = EndingWriter(data_.ending(), !may_poll_gateways()),
                        .ending_question = [this] { return ending_question(data_.ending(), begun_marks()); },
                        .coordinators = cluster_.addresses(cluster_.coordinators, Port::coordinator),
                        .routing = routing_for(cluster_, seat_, protocol::Seated::Kind::other)});
}

// Debian resolves a machine's own name to loopback, so listening on the name would shut the others out.
Address MachineRoles::listen(Port port, u32 offset) const {
  const bool is_ipv4 = net::is_ip_address(name_) && name_.find(':') == std::string::npos;
  const std::string host = name_ == "localhost"      ? "127.0.0.1"
                           : net::is_loopback(name_) ? name_
                           : is_ipv4                 ? "0.0.0.0"
                                                     : net::every_address();
  return cluster_.address(host, port, offset);
}

Address MachineRoles::on_loopback(Port port, u32 offset) const {
  return net::is_loopback(name_) ? listen(port, offset) : cluster_.address("127.0.0.1", port, offset);
}

Address MachineRoles::metrics(Port port, u32 offset) const {
  return cluster_.open_metrics ? listen(port, offset + kMetricsOffset) : on_loopback(port, offset + kMetricsOffset);
}

RoleArguments MachineRoles::role(u32 id, Port port, u32 offset) const {
  // The leader answers each role that asks, and workers are many. The first asks since it may outlast the store.
  const bool asks_for_ending = port != Port::first_worker || offset == 0 || !has_store();
  return {.scenario = scenario::scenario_copy_in(cluster_.folder),
          .id = id,
          .cluster = cluster_.name,
          .listen = listen(port, offset),
          .advertise = advertised(),
          .metrics = metrics(port, offset),
          .machine = name_,
          .zone = zone_,
          .coordinators = cluster_.addresses(cluster_.coordinators, Port::coordinator),
          .credentials = cluster_.credentials(),
          .insecure = cluster_.insecure,
          .ports_are_kept = true,
          .ending_file = asks_for_ending ? data_.ending() : Path(),
          .begun_marks = begun_marks(),
          .cluster_file = shared_cluster_file_,
          .seat = seat_};
}

void MachineRoles::start_etcd(u32 etcd_index) {
  const std::string scheme = cluster_.insecure ? "http://" : "https://";
  etcd::EtcdServiceOptions options{
      .program = etcd_program_,
      .own_index = etcd_index,
      .folder = data_.etcd(),
      .run = run_,
      .cluster = cluster_.name,
      .prefix = cluster_.etcd_options().prefix,
      .listen_peer_url = "unix://peers:0",
      .listen_client_url = cluster_.insecure ? "unix://clients:0" : "unixs://clients:0",
      .listen_status = listen(Port::etcd_status),
      .listen_metrics_url = "unix://metrics:0",
      .socket_folder = data_.sockets(),
      .credentials = tls_from(cluster_.credentials()),
      .trusts_disk = trusts_etcd_disk_,
      .may_refound = may_refound_etcd_,
      .stores = cluster_.count_lasting_stores(),
      .witness = has_store() && is_lasting() ? data_.store() / protocol::kWitnessFile : Path(),
      .remembers_disk = true,
      .notify = notify_};
  for (const std::string& host : cluster_.etcd) {
    options.members.push_back({host, scheme + cluster_.address(host, Port::etcd_peer),
                               cluster_.address(host, Port::etcd_client), cluster_.address(host, Port::etcd_status)});
  }
  // etcd has no bound on what strangers may cost it, and even loopback is open to the machine's other users.
  if (options.credentials) {
    etcd_client_proxy_.emplace(listen(Port::etcd_client), data_.sockets() / "clients:0", *options.credentials,
                               etcd::SocketSpeaks::tls);
    etcd_peer_proxy_.emplace(listen(Port::etcd_peer), data_.sockets() / "peers:0", *options.credentials,
                             etcd::SocketSpeaks::plainly, guard_of_log(options));
  } else {
    supervisor_.start({.role = "etcd-guard", .id = etcd_index, .address = cluster_.address(name_, Port::etcd_peer)},
                      etcd_guard_job(options, listen(Port::etcd_peer), listen(Port::etcd_client)));
  }
  if (!std::ranges::all_of(cluster_.etcd, net::is_ip_address))
    options.dialler_url =
        etcd_dialler_.emplace(options.credentials, net::parse_address(listen(Port::etcd_peer)).port).url();
  etcd_metrics_relay_.emplace(metrics(Port::etcd_client), data_.sockets() / "metrics:0");
  supervisor_.start({"etcd", etcd_index, data_.etcd(), options.members[etcd_index].client, metrics(Port::etcd_client)},
                    etcd::etcd_service(options));
  etcd_member_ = std::move(options);
}

void MachineRoles::start_coordinator(u32 id) {
  const etcd::EtcdOptions etcd = cluster_.etcd_options();
  if (!cluster_.external_etcd.empty()) external_etcd_watch_ = etcd::watch_external_etcd(etcd, notify_);
  const auto working_machines = u32(cluster_.machines.size() - cluster_.no_workers.size());
  const u32 workers_each = cluster_.workers_per_machine.value_or(u32(os::usable_numa_nodes().size()));
  Names machines = cluster_.machines;
  std::erase_if(machines, [&](const std::string& name) {
    return place_of(name, cluster_.no_workers) && place_of(name, cluster_.no_store);
  });
  launcher_.start(CoordinatorArguments{.role = role(id, Port::coordinator),
                                       .etcd = etcd.endpoints,
                                       .etcd_prefix = etcd.prefix,
                                       .etcd_credentials = cluster_.etcd_credentials(),
                                       .workers = std::max(1U, working_machines * workers_each),
                                       .run = cluster_.run,
                                       .beginning = cluster_.has_beginning ? beginning_in(cluster_.folder) : Path(),
                                       .machines = std::move(machines),
                                       .keeps_stops = keeps_stops_});
}

}  // namespace tickgrid::cluster
