#include "cli/local_cluster.hpp"

#include <fmt/format.h>

#include <sstream>
#include <thread>

#include "cli/store_folder.hpp"
#include "etcd/executable.hpp"
#include "runtime/process/resources.hpp"

namespace tickgrid::cli {
namespace {

constexpr u32 kCoordinators = 2;

std::string url_of(const Address& listen) {
  runtime::HostAndPort where = runtime::parse_address(listen);
  if (where.host == "0.0.0.0" || where.host == "::") where.host = where.host == "::" ? "::1" : "127.0.0.1";
  return "http://" + runtime::join_address(where);
}

/// A quarter of the cores is left to etcd, the stores, the gateway and its clients.
WorkerLayout local_workers(const WorkerLayout::Request& request) {
  return WorkerLayout::choose(request, runtime::usable_cores() - runtime::usable_cores() / 4,
                              runtime::usable_numa_nodes());
}

/// Unless the user says how many workers there are, each NUMA node gets one for each replica.
WorkerLayout first_workers(const UpArguments& up) {
  if (up.workers) return local_workers({up.workers, up.threads.value_or(1), up.worker_memory_bytes});
  return local_workers(
      {u32(runtime::usable_numa_nodes().size()) * up.run.replicas, up.threads, up.worker_memory_bytes});
}

}  // namespace

void RunFolder::require_running() const {
  if (runtime::FolderLock::is_held(path)) return;
  throw UserError(fmt::format("{}: no `tickgrid up` is running in this folder; start one first", path.string()));
}

std::vector<runtime::HttpServer> RunFolder::gateways() const {
  std::vector<runtime::HttpServer> servers;
  std::istringstream lines(runtime::read_required_file(gateway_url()));
  for (std::string url; std::getline(lines, url);) servers.push_back({url});
  return servers;
}

supervisor::RunIdentity RunFolder::identify(const Scenario& scenario) const {
  std::vector<std::string> names;
  const auto note_owner = [&](const Path& folder) {
    if (const auto owner = supervisor::read_owner(folder)) names.push_back(owner->run.name);
  };
  for (u32 id = 0; id < kEtcdMembers; ++id) note_owner(etcd(id));
  for (u32 id = 0; id < kStores; ++id) note_owner(store(id));
  // The most common name is taken to be the run's, so that an error blames the one folder that does not belong.
  const auto count = [&](const std::string& name) { return std::ranges::count(names, name); };
  supervisor::RunIdentity run{
      names.empty() ? fmt::format("local-{:016x}", runtime::random_word()) : std::ranges::max(names, {}, count),
      scenario.fingerprint};
  for (u32 id = 0; id < kEtcdMembers; ++id) supervisor::refuse_other_owner(etcd(id), etcd::etcd_owner(id, run));
  for (u32 id = 0; id < kStores; ++id) check_store_folder(store(id), store_owner(id, run));
  return run;
}

LocalCluster::LocalCluster(const UpArguments& up, const Scenario& scenario, supervisor::Notify notify)
    : up_(up),
      notify_(std::move(notify)),
      workers_(first_workers(up)),
      etcd_program_(etcd::find_etcd()),
      folder_{runtime::create_writable_folder(up.dir)},
      lock_(folder_.path),
      resumes_(holds_scenario(folder_.path, scenario)),
      identity_(folder_.identify(scenario)),
      http_(reserve_http()),
      name_(fmt::format("{}/{:016x}", identity_.name, runtime::random_word())),
      supervisor_(folder_.path, lock_, notify_) {
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) runtime::create_writable_folder(folder_.etcd(id));
  for (u32 id = 0; id < RunFolder::kStores; ++id) runtime::create_writable_folder(folder_.store(id));
  copy_scenario(scenario, folder_.path);
  std::filesystem::remove(folder_.scale_request());
  std::vector<std::string> urls;
  std::ranges::transform(http_, std::back_inserter(urls), url_of);
  runtime::replace_file(folder_.gateway_url(), fmt::to_string(fmt::join(urls, "\n")), runtime::Durability::transient);

  const etcd::EtcdOptions etcd =
      start_local_etcd(folder_, identity_, etcd_program_, etcd::DamagedMember::rejoins, ports_, supervisor_, notify_);
  for (u32 id = 0; id < kCoordinators; ++id) {
    const CoordinatorArguments coordinator{.role = role(id),
                                           .etcd = etcd.endpoints,
                                           .etcd_credentials = folder_.etcd_credentials(),
                                           .workers = workers_.count,
                                           .run = up.run};
    coordinators_.push_back(coordinator.role.listen);
    launcher_.start(coordinator);
  }
  for (u32 id = 0; id < RunFolder::kStores; ++id) {
    launcher_.start(StoreArguments{role(id, RunFolder::machine_of_store(id)), folder_.store(id)});
  }
  for (u32 id = 0; id < http_.size(); ++id) launcher_.start_gateway(role(id), http_[id], urls);
}

std::vector<Address> LocalCluster::reserve_http() {
  const runtime::HostAndPort where = runtime::parse_address(up_.listen);
  if (!runtime::is_loopback(where.host) && !up_.insecure) {
    throw UserError(
        fmt::format("--listen: {} is not on loopback, and `up` has neither TLS nor tokens; "
                    "use `init` and `node`, or say --insecure",
                    up_.listen));
  }
  std::vector<Address> addresses;
  if (where.port != 0) {
    ports_.reserve(up_.listen);
    addresses.push_back(runtime::join_address(where));
  }
  while (addresses.size() < up_.gateways)
    addresses.push_back(runtime::join_address({where.host, runtime::parse_address(ports_.reserve_any()).port}));
  return addresses;
}

RoleArguments LocalCluster::role(u32 id, std::string machine) {
  return {.scenario = scenario_copy_in(folder_.path),
          .id = id,
          .cluster = name_,
          .listen = ports_.reserve_any(),
          .metrics = ports_.reserve_any(),
          .machine = std::move(machine),
          .coordinators = coordinators_,
          .insecure = up_.insecure};
}

// A member's disk remembers its peers' addresses, and a port may be taken by the time that the run is resumed. So the
// members reach each other by Unix sockets in the folder, which its permissions protect. The client ports are open to
// every local user and to any web page, so they need a certificate.
etcd::EtcdOptions start_local_etcd(const RunFolder& run, const supervisor::RunIdentity& identity, const Path& program,
                                   etcd::DamagedMember damaged_member, runtime::PortReservations& ports,
                                   supervisor::Supervisor& supervisor, const supervisor::Notify& notify) {
  std::filesystem::permissions(runtime::create_writable_folder(run.path / "etcd"), std::filesystem::perms::owner_all);
  const CredentialsFolder credentials{run.etcd_credentials()};
  credentials.create_tls("local", {});
  std::vector<etcd::EtcdMemberConfig> members;
  std::vector<Address> endpoints;
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) {
    endpoints.push_back(ports.reserve_any());
    members.push_back(
        {fmt::format("etcd-{}", id), fmt::format("unix://peer-{}:0", id), endpoints.back(), ports.reserve_any()});
  }
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) {
    const etcd::EtcdServiceOptions member{.program = program,
                                          .members = members,
                                          .own_index = id,
                                          .folder = run.etcd(id),
                                          .run = identity,
                                          .cluster = "local",
                                          .listen_peer_url = members[id].peer_url,
                                          .listen_client = endpoints[id],
                                          .listen_status = members[id].status,
                                          .listen_metrics = ports.reserve_any(),
                                          .credentials = credentials.tls(),
                                          .damaged_member = damaged_member,
                                          .notify = notify};
    supervisor.start({"etcd", id, member.folder, member.listen_client, member.listen_metrics},
                     etcd::etcd_service(member));
  }
  return {.endpoints = endpoints, .credentials = credentials.tls()};
}

void LocalCluster::scale(u32 workers) {
  const std::vector<u32> running = supervisor_.workers();
  for (std::size_t i = workers; i < running.size(); ++i) supervisor_.drain(running[i]);
  const WorkerLayout layout = local_workers({workers, workers_.threads, up_.worker_memory_bytes});
  for (auto i = u32(running.size()); i < workers; ++i) {
    RoleArguments worker = role(next_worker_++);
    // A shard's replicas never share a machine, so each worker has to count as a machine of its own.
    if (up_.run.replicas > 1) worker.machine = fmt::format("worker-{}", worker.id);
    launcher_.start(layout.worker(i, std::move(worker)));
  }
}

void LocalCluster::serve_scale_request() {
  const Path taken = Path(folder_.scale_request()) += ".taken";
  std::error_code error;
  std::filesystem::rename(folder_.scale_request(), taken, error);
  if (error) return;
  const long workers = std::atol(runtime::read_file(taken).value_or("").c_str());
  std::filesystem::remove(taken, error);
  if (workers < 1 || workers > kMostLocalWorkers) return;
  notify_(fmt::format("scaling to {} workers", workers));
  scale(workers);
}

int run(const ScaleArguments& scale) {
  const RunFolder folder{scale.dir};
  folder.require_running();
  runtime::replace_file(folder.scale_request(), std::to_string(scale.workers), runtime::Durability::transient);
  while (std::filesystem::exists(folder.scale_request())) {
    folder.require_running();
    std::this_thread::sleep_for(10ms);
  }
  return 0;
}

}  // namespace tickgrid::cli
