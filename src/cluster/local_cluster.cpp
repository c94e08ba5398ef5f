#include "cluster/local_cluster.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <sstream>
#include <thread>

#include "cluster/folders/amended_folder.hpp"
#include "cluster/folders/begun_mark.hpp"
#include "cluster/folders/first_command.hpp"
#include "cluster/folders/store_folder.hpp"
#include "cluster/folders/workers_note.hpp"
#include "etcd/member/executable.hpp"
#include "http/amendment_box.hpp"
#include "os/resources.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::cluster {
namespace {

constexpr u32 kCoordinators = 2;

std::string url_of(const Address& listen) {
  net::HostAndPort where = net::parse_address(listen);
  if (where.host == "0.0.0.0" || where.host == "::") where.host = where.host == "::" ? "::1" : "127.0.0.1";
  return "http://" + net::join_address(where);
}

/// A quarter of the cores is left to etcd, the stores, the gateway and its clients.
WorkerLayout local_workers(const WorkerLayout::Request& request) {
  return WorkerLayout::choose(request, os::usable_cores() - os::usable_cores() / 4, os::usable_numa_nodes());
}

/// Unless the user says how many workers there are, each NUMA node gets one for each replica.
WorkerLayout first_workers(const UpArguments& up) {
  if (up.workers) return local_workers({up.workers, up.threads.value_or(1), up.worker_memory_bytes});
  return local_workers({u32(os::usable_numa_nodes().size()) * up.run.replicas, up.threads, up.worker_memory_bytes});
}

/// A run that is refused for its workers or its etcd leaves no folder behind. One that is there may be anybody's.
Path create_run_folder(const UpArguments& up) {
  first_workers(up);
  etcd::find_etcd();
  return os::create_private_folder_if_absent(up.dir);
}

/// A supervisor that has used up its descriptors cannot even start again what dies.
void require_descriptors_for(u64 workers) {
  constexpr u64 kForEachWorker = 8, kForTheRest = 128;
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0 || kForTheRest + kForEachWorker * workers <= limit.rlim_cur) return;
  throw UserError(fmt::format("`up` may open only {} files; raise `ulimit -Hn`", limit.rlim_cur));
}

/// In each data folder, the path of the run's folder that last used it.
constexpr const char* kHomeFile = "home";

/// A copy of a run's folder has the original's owners, and a link in it leads to the original's data. A folder that has
/// been moved, or copied with its data, leaves nothing behind that still leads there.
void refuse_shared_folder(const Path& run, const Path& part) {
  namespace fs = std::filesystem;
  std::error_code absent;
  if (!fs::exists(run / part / kHomeFile, absent)) return;
  const Path home = os::read_file(run / part / kHomeFile).value_or(run);
  if (fs::equivalent(home, run, absent) || !fs::equivalent(home / part, run / part, absent)) return;
  throw UserError(
      fmt::format("{}: is also the data of the run in {}; a copy of a run needs copies of what its links "
                  "lead to, as `cp -aL` makes",
                  (run / part).string(), home.string()));
}

void record_home(const Path& run, const Path& part) {
  const Path file = os::create_writable_folder(run / part) / kHomeFile;
  if (os::read_file(file) != run.string()) os::replace_file(file, run.string(), os::Durability::durable);
}

std::vector<Address> reserve_http(const UpArguments& up, net::PortReservations& ports) {
  const net::HostAndPort where = net::parse_address(up.listen);
  if (!net::is_loopback(where.host) && !up.insecure) {
    throw UserError(
        fmt::format("--listen: {} is not on loopback, and `up` has neither HTTPS nor tokens; "
                    "use `init` and `node`, or say --insecure",
                    up.listen));
  }
  std::vector<Address> addresses;
  if (where.port != 0) {
    ports.reserve(up.listen);
    addresses.push_back(net::join_address(where));
  }
  while (addresses.size() < up.gateways)
    addresses.push_back(net::join_address({where.host, net::parse_address(ports.reserve_any()).port}));
  // Clients cannot tell who answers, so nobody else may listen there while a gateway is starting.
  for (const Address& address : addresses) ports.keep_for_this_user(address);
  return addresses;
}

}  // namespace

void RunFolder::require_running() const {
  if (os::FolderLock::is_held(path)) return;
  throw UserError(fmt::format("{}: no `tickgrid up` is running in this folder; start one first", path.string()));
}

std::vector<net::HttpServer> RunFolder::gateways() const {
  std::vector<net::HttpServer> servers;
  std::istringstream lines(os::read_required_file(gateway_url()));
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
  if (const std::string refusal = refusal_to_begin({{begun_mark_in(path)}}); names.empty() && !refusal.empty())
    throw UserError(refusal);
  // The most common name is taken to be the run's, so that an error blames the one folder that does not belong.
  const auto count = [&](const std::string& name) { return std::ranges::count(names, name); };
  supervisor::RunIdentity run{
      names.empty() ? fmt::format("local-{:016x}", os::random_word()) : std::ranges::max(names, {}, count),
      scenario.fingerprint};
  for (u32 id = 0; id < kStores; ++id) require_readable_format(store(id));
  for (u32 id = 0; id < kEtcdMembers; ++id) supervisor::refuse_other_owner(etcd(id), etcd::etcd_owner(id, run));
  for (u32 id = 0; id < kStores; ++id) check_store_folder(store(id), store_owner(id, run));
  refuse_shared_data();
  return run;
}

void RunFolder::refuse_shared_data() const {
  for (const Path& part : data_folders()) refuse_shared_folder(path, part);
}

std::vector<Path> RunFolder::etcd_folders() const {
  std::vector<Path> folders;
  for (u32 id = 0; id < kEtcdMembers; ++id) folders.push_back(etcd(id));
  return folders;
}

std::vector<Path> RunFolder::data_folders() const {
  std::vector<Path> parts;
  for (u32 id = 0; id < kEtcdMembers; ++id) parts.push_back(etcd(id).lexically_relative(path));
  for (u32 id = 0; id < kStores; ++id) parts.push_back(store(id).lexically_relative(path));
  return parts;
}

LocalHome::LocalHome(const UpArguments& up)
    : folder{create_run_folder(up)}, lock(folder.path), http(reserve_http(up, ports)) {
  finish_amendment(folder);
  // One that comes during an amendment is left for the new run.
  std::filesystem::remove(folder.scale_request());
  std::filesystem::remove(folder.taken_scale_request());
}

void LocalHome::accept(const Scenario& scenario, const std::optional<OfferedBeginning>& beginning) const {
  const bool resumes = scenario::holds_scenario(folder.path, scenario);
  folder.identify(scenario);
  if (resumes && beginning) require_same_beginning(folder.path, *beginning);
  os::create_private_folder(folder.path);
}

LocalCluster::LocalCluster(const UpArguments& up, const LocalHome& home, const Scenario& scenario,
                           const std::optional<OfferedBeginning>& beginning, supervisor::Notify notify)
    : up_(up),
      notify_(std::move(notify)),
      workers_(first_workers(up)),
      etcd_program_(etcd::find_etcd(home.folder.etcd_folders())),
      folder_(home.folder),
      resumes_(scenario::holds_scenario(folder_.path, scenario)),
      identity_(folder_.identify(scenario)),
      http_(home.http),
      name_(fmt::format("{}/{:016x}", identity_.name, os::random_word())),
      supervisor_(folder_.path, home.lock, notify_) {
  if (!resumes_) {
    write_beginning(folder_.path, beginning);
    remember_first_command(up);
  }
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) os::create_writable_folder(folder_.etcd(id));
  for (u32 id = 0; id < RunFolder::kStores; ++id) os::create_private_folder(folder_.store(id));
  for (const Path& part : folder_.data_folders()) record_home(folder_.path, part);
  scenario::copy_scenario(scenario, folder_.path);
  http::AmendmentBox(folder_.amendment_box()).clear();
  std::vector<std::string> urls;
  std::ranges::transform(http_, std::back_inserter(urls), url_of);
  os::replace_file(folder_.gateway_url(), fmt::to_string(fmt::join(urls, "\n")), os::Durability::transient);

  const etcd::EtcdOptions etcd = start_local_etcd(folder_, identity_, etcd_program_, etcd::DamagedMember::rejoins,
                                                  ports_, etcd_guards_, supervisor_, notify_, up_.refound_etcd);
  std::vector<RoleArguments> coordinators;
  for (u32 id = 0; id < kCoordinators; ++id)
    coordinators_.push_back(coordinators.emplace_back(role(id, ports_)).listen);
  for (RoleArguments& each : coordinators) {
    each.coordinators = coordinators_;
    const CoordinatorArguments coordinator{
        .role = each,
        .etcd = etcd.endpoints,
        .etcd_sockets = etcd.sockets,
        .etcd_credentials = folder_.etcd_credentials(),
        .workers = workers_.count,
        .run = up.run,
        .beginning = std::filesystem::exists(beginning_in(folder_.path)) ? beginning_in(folder_.path) : Path()};
    launcher_.start(coordinator);
  }
  for (u32 id = 0; id < RunFolder::kStores; ++id) {
    launcher_.start(StoreArguments{role(id, ports_, RunFolder::machine_of_store(id)), folder_.store(id)});
  }
  for (u32 id = 0; id < http_.size(); ++id) {
    const Path synced_marks = up_.run.replicas > 1 ? folder_.synced_published(id) : Path();
    launcher_.start(GatewayArguments{.role = role(id, ports_),
                                     .http = http_[id],
                                     .snapshots = up_.snapshots.folder,
                                     .amendments = folder_.amendment_box(),
                                     .synced_marks = synced_marks},
                    urls, gateway_memories_.emplace_back(folder_.published(id), synced_marks).descriptor());
  }
}

RoleArguments LocalCluster::role(u32 id, net::PortReservations& ports, std::string machine) {
  const auto kept_port = [&ports] {
    Address address = ports.reserve_any();
    ports.keep_for_this_user(address);
    return address;
  };
  return {.scenario = scenario::scenario_copy_in(folder_.path),
          .id = id,
          .cluster = name_,
          .listen = kept_port(),
          .metrics = kept_port(),
          .machine = std::move(machine),
          .coordinators = coordinators_,
          .credentials = folder_.etcd_credentials(),
          .insecure = up_.insecure,
          .owner_only = true,
          .ports_are_kept = true};
}

// A member's disk remembers its peers' addresses, and a port may be taken by the time that the run is resumed. So the
// members reach each other by Unix sockets in the folder, which its permissions protect. Our own clients use sockets
// there too. The client ports, which are for other tools, are open to every local user and to any web page, so they
// need a certificate. etcd could neither bound what strangers cost it there nor keep a port while it is down.
etcd::EtcdOptions start_local_etcd(const RunFolder& run, const supervisor::RunIdentity& identity, const Path& program,
                                   etcd::DamagedMember damaged_member, net::PortReservations& ports, EtcdGuards& guards,
                                   supervisor::Supervisor& supervisor, const supervisor::Notify& notify,
                                   bool may_refound, const std::function<void(std::size_t)>& on_bad_data) {
  os::create_private_folder(run.path / "etcd");
  const CredentialsFolder credentials{run.etcd_credentials()};
  credentials.create_tls("local", {});
  std::vector<etcd::EtcdMemberConfig> members;
  std::vector<Address> endpoints;
  std::map<Address, Path> sockets;
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) {
    endpoints.push_back(ports.reserve_any());
    sockets[endpoints.back()] = run.etcd_socket(id);
    members.push_back(
        {fmt::format("etcd-{}", id), fmt::format("unix://peer-{}:0", id), endpoints.back(), ports.reserve_any()});
  }
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) {
    const Address metrics = ports.reserve_any();
    const std::string metrics_socket = fmt::format("peer-{}-metrics:0", id);
    guards.proxies.emplace_back(endpoints[id], run.etcd_socket(id), credentials.tls(), etcd::SocketSpeaks::tls);
    guards.relays.emplace_back(metrics, run.path / "etcd" / metrics_socket, net::Readers::owner);
    const etcd::EtcdServiceOptions member{.program = program,
                                          .members = members,
                                          .own_index = id,
                                          .folder = run.etcd(id),
                                          .run = identity,
                                          .cluster = "local",
                                          .listen_peer_url = members[id].peer_url,
                                          .listen_client_url = "unixs://" + run.etcd_socket(id).filename().string(),
                                          .listen_status = members[id].status,
                                          .listen_metrics_url = "unix://" + metrics_socket,
                                          .socket_folder = run.path / "etcd",
                                          .client_sockets = sockets,
                                          .credentials = credentials.tls(),
                                          .may_refound = may_refound,
                                          .stores = RunFolder::kStores,
                                          .witness = run.store(id) / protocol::kWitnessFile,
                                          .damaged_member = damaged_member,
                                          .notify = notify,
                                          .on_bad_data = on_bad_data};
    supervisor.start({"etcd", id, member.folder, endpoints[id], metrics}, etcd::etcd_service(member));
  }
  return {.endpoints = endpoints, .credentials = credentials.tls(), .sockets = sockets};
}

void LocalCluster::scale(u32 workers) {
  const std::vector<u32> running = supervisor_.workers();
  for (std::size_t i = workers; i < running.size(); ++i) supervisor_.drain(running[i]);
  const WorkerLayout layout = local_workers({workers, workers_.threads, up_.worker_memory_bytes});
  note_workers(folder_.path, {std::max(workers / up_.run.replicas, 1U), layout.threads, layout.memory_bytes});
  for (auto i = u32(running.size()); i < workers; ++i) {
    net::PortReservations ports;
    RoleArguments worker = role(next_worker_++, ports);
    worker_ports_.emplace(worker.id, std::move(ports));
    // A shard's replicas never share a machine, so each worker has to count as a machine of its own.
    if (up_.run.replicas > 1) worker.machine = fmt::format("worker-{}", worker.id);
    launcher_.start(layout.worker(i, std::move(worker), up_.run));
  }
}

UpArguments LocalCluster::as_scaled(std::span<const u32> leaving) const {
  UpArguments up = up_;
  const auto stays = [&](u32 worker) { return std::ranges::count(leaving, worker) == 0; };
  if (const auto staying = u32(std::ranges::count_if(supervisor_.workers(), stays));
      staying > 0 && staying != workers_.count) {
    up.workers = staying;
    up.threads = workers_.threads;
  }
  return up;
}

void LocalCluster::end_all_but_gateways() {
  constexpr std::array kRoles{"coordinator", "store", "worker", "etcd"};
  for (const char* role : kRoles) supervisor_.retire(role);
  for (const char* role : kRoles) {
    while (supervisor_.runs(role)) std::this_thread::sleep_for(2ms);
  }
}

void LocalCluster::forget_published_ticks() {
  for (GatewayMemory& memory : gateway_memories_) memory.forget();
}

void LocalCluster::serve_scale_request() {
  for (const u32 worker : supervisor_.reap_workers()) worker_ports_.erase(worker);
  const Path taken = folder_.taken_scale_request();
  std::error_code error;
  std::filesystem::rename(folder_.scale_request(), taken, error);
  if (error) return;
  const long workers = std::atol(os::read_file(taken).value_or("").c_str());
  std::filesystem::remove(folder_.scale_refusal(), error);
  try {
    if (workers < 1 || workers > kMostLocalWorkers) throw UserError("the request cannot be read");
    const std::size_t running = supervisor_.workers().size();
    if (std::cmp_greater(workers, running)) require_descriptors_for(workers);
    notify_(fmt::format("scaling to {} workers", workers));
    scale(workers);
  } catch (const std::exception& failure) {
    const std::string refusal = fmt::format("cannot scale to {} workers: {}", workers, failure.what());
    notify_(refusal);
    // It takes no descriptor to make a link.
    std::filesystem::create_symlink(refusal, folder_.scale_refusal(), error);
  }
  std::filesystem::remove(taken, error);
}

}  // namespace tickgrid::cluster
