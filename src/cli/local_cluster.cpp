#include "cli/local_cluster.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <thread>

#include "cli/begun_mark.hpp"
#include "cli/store_folder.hpp"
#include "io/process/resources.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid {
namespace {

constexpr u32 kCoordinators = 2;

std::string url_of(const Address& listen) {
  HostAndPort where = parse_address(listen);
  if (where.host == "0.0.0.0" || where.host == "::") where.host = where.host == "::" ? "::1" : "127.0.0.1";
  return "http://" + join_address(where);
}

/// A quarter of the cores is left to etcd, the stores, the gateway and its clients.
WorkerLayout local_workers(const WorkerLayout::Wishes& wishes) {
  return WorkerLayout::choose(wishes, usable_cores() - usable_cores() / 4, usable_numa_nodes());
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
  const Path home = read_file(run / part / kHomeFile).value_or(run);
  if (fs::equivalent(home, run, absent) || !fs::equivalent(home / part, run / part, absent)) return;
  throw UserError(
      fmt::format("{}: is also the data of the run in {}; a copy of a run needs copies of what its links "
                  "lead to, as `cp -aL` makes",
                  (run / part).string(), home.string()));
}

void record_home(const Path& run, const Path& part) {
  const Path file = create_writable_folder(run / part) / kHomeFile;
  if (read_file(file) != run.string()) replace_file(file, run.string(), Keeping::durable);
}

}  // namespace

void RunFolder::require_running() const {
  if (FolderLock::is_held(path)) return;
  throw UserError(fmt::format("{}: no `tickgrid up` is running in this folder; start one first", path.string()));
}

RunIdentity RunFolder::identify(const Scenario& scenario) const {
  std::vector<std::string> names;
  const auto note_owner = [&](const Path& folder) {
    if (const auto owner = read_owner(folder)) names.push_back(owner->run.name);
  };
  for (u32 id = 0; id < kEtcdMembers; ++id) note_owner(etcd(id));
  for (u32 id = 0; id < kStores; ++id) note_owner(store(id));
  if (const std::string refusal = refusal_to_begin({{begun_mark_in(path)}}); names.empty() && !refusal.empty())
    throw UserError(refusal);
  // Going by the commonest name makes the refusal blame the folder that is out of place.
  const auto count = [&](const std::string& name) { return std::ranges::count(names, name); };
  RunIdentity run{names.empty() ? fmt::format("local-{:016x}", random_word()) : std::ranges::max(names, {}, count),
                  scenario.fingerprint};
  for (u32 id = 0; id < kEtcdMembers; ++id) refuse_other_owner(etcd(id), etcd_owner(id, run));
  for (u32 id = 0; id < kStores; ++id) check_store_folder(store(id), store_owner(id, run));
  for (const Path& part : data_folders()) refuse_shared_folder(path, part);
  return run;
}

std::vector<Path> RunFolder::data_folders() const {
  std::vector<Path> parts;
  for (u32 id = 0; id < kEtcdMembers; ++id) parts.push_back(etcd(id).lexically_relative(path));
  for (u32 id = 0; id < kStores; ++id) parts.push_back(store(id).lexically_relative(path));
  return parts;
}

LocalCluster::LocalCluster(const UpArguments& up, const Scenario& scenario, Notify notify)
    : up_(up),
      notify_(std::move(notify)),
      workers_(local_workers({up.workers, up.workers && !up.threads ? 1 : up.threads, up.worker_memory_bytes})),
      etcd_program_(find_etcd()),
      folder_{create_writable_folder(up.dir)},
      lock_(folder_.path),
      resumes_(holds_scenario(folder_.path, scenario)),
      identity_(folder_.identify(scenario)),
      http_(reserve_http(up.listen)),
      url_(url_of(http_)),
      name_(fmt::format("{}/{:016x}", identity_.name, random_word())),
      supervisor_(folder_.path, lock_, notify_) {
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) create_writable_folder(folder_.etcd(id));
  for (u32 id = 0; id < RunFolder::kStores; ++id) create_private_folder(folder_.store(id));
  for (const Path& part : folder_.data_folders()) record_home(folder_.path, part);
  copy_scenario(scenario, folder_.path);
  std::filesystem::remove(folder_.scale_request());
  std::filesystem::remove(folder_.taken_scale_request());
  replace_file(folder_.gateway_url(), url_, Keeping::transient);

  const EtcdOptions etcd = start_local_etcd(folder_, identity_, etcd_program_, DamagedMember::rejoins, ports_,
                                            etcd_guards_, supervisor_, notify_, up_.refound_etcd);
  for (u32 id = 0; id < kCoordinators; ++id) {
    const CoordinatorArguments coordinator{.role = role(id),
                                           .etcd = etcd.endpoints,
                                           .etcd_sockets = etcd.sockets,
                                           .etcd_credentials = folder_.etcd_credentials(),
                                           .workers = workers_.count,
                                           .run = up.run};
    coordinators_.push_back(coordinator.role.listen);
    launcher_.start(coordinator);
  }
  for (u32 id = 0; id < RunFolder::kStores; ++id) {
    launcher_.start(StoreArguments{role(id, RunFolder::machine_of_store(id)), folder_.store(id)});
  }
  launcher_.start(GatewayArguments{.role = role(0), .http = http_, .owner_only = true});
}

Address LocalCluster::reserve_http(const Address& wanted) {
  HostAndPort where = parse_address(wanted);
  if (!is_loopback(where.host) && !up_.insecure) {
    throw UserError(
        fmt::format("--listen: {} is not on loopback, and `up` has neither HTTPS nor tokens; "
                    "use `init` and `node`, or say --insecure",
                    wanted));
  }
  if (where.port == 0) {
    where.port = parse_address(ports_.reserve_any()).port;
  } else {
    ports_.reserve(wanted);
  }
  // Clients cannot tell who answers, so nobody else may listen there while the gateway is starting.
  ports_.keep_for_this_user(join_address(where));
  return join_address(where);
}

RoleArguments LocalCluster::role(u32 id, std::string machine) {
  const auto kept_port = [this] {
    Address address = ports_.reserve_any();
    ports_.keep_for_this_user(address);
    return address;
  };
  return {.scenario = scenario_copy_in(folder_.path),
          .id = id,
          .cluster = name_,
          .listen = kept_port(),
          .metrics = kept_port(),
          .machine = std::move(machine),
          .coordinators = coordinators_,
          .credentials = folder_.etcd_credentials(),
          .insecure = up_.insecure,
          .ports_are_kept = true};
}

// A member's disk remembers its peers' addresses, and a port may be taken by the time that the run is resumed. So the
// members reach each other by Unix sockets in the folder, which its permissions protect. Our own clients use sockets
// there too. The client ports, which are for other tools, are open to every local user and to any web page, so they
// need a certificate. etcd could neither bound what strangers cost it there nor keep a port while it is down.
EtcdOptions start_local_etcd(const RunFolder& run, const RunIdentity& identity, const Path& program,
                             DamagedMember damaged_member, PortBook& ports, EtcdGuards& guards, Supervisor& supervisor,
                             const Notify& notify, bool may_refound,
                             const std::function<void(std::size_t)>& on_bad_data) {
  create_private_folder(run.path / "etcd");
  const CredentialsFolder credentials{run.etcd_credentials()};
  credentials.create_tls("local", {});
  std::vector<EtcdSeat> seats;
  std::vector<Address> endpoints;
  std::map<Address, Path> sockets;
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) {
    endpoints.push_back(ports.reserve_any());
    sockets[endpoints.back()] = run.etcd_socket(id);
    seats.push_back(
        {fmt::format("etcd-{}", id), fmt::format("unix://peer-{}:0", id), endpoints.back(), ports.reserve_any()});
  }
  for (u32 id = 0; id < RunFolder::kEtcdMembers; ++id) {
    const Address metrics = ports.reserve_any();
    const std::string metrics_socket = fmt::format("peer-{}-metrics:0", id);
    guards.proxies.emplace_back(endpoints[id], run.etcd_socket(id), credentials.tls());
    guards.relays.emplace_back(metrics, run.path / "etcd" / metrics_socket);
    const EtcdJobOptions member{.program = program,
                                .seats = seats,
                                .own_seat = id,
                                .folder = run.etcd(id),
                                .run = identity,
                                .cluster = "local",
                                .listen_peer_url = seats[id].peer_url,
                                .listen_client_url = "unixs://" + run.etcd_socket(id).filename().string(),
                                .listen_beacon = seats[id].beacon,
                                .listen_metrics_url = "unix://" + metrics_socket,
                                .socket_folder = run.path / "etcd",
                                .client_sockets = sockets,
                                .credentials = credentials.tls(),
                                .may_refound = may_refound,
                                .stores = RunFolder::kStores,
                                .witness = run.store(id) / kWitnessFile,
                                .damaged_member = damaged_member,
                                .notify = notify,
                                .on_bad_data = on_bad_data};
    supervisor.start({"etcd", id, member.folder, endpoints[id], metrics}, etcd_job(member));
  }
  return {.endpoints = endpoints, .credentials = credentials.tls(), .sockets = sockets};
}

void LocalCluster::scale(u32 workers) {
  const std::vector<u32> running = supervisor_.workers();
  for (std::size_t i = workers; i < running.size(); ++i) supervisor_.drain(running[i]);
  const WorkerLayout layout = local_workers({workers, workers_.threads, up_.worker_memory_bytes});
  for (auto i = u32(running.size()); i < workers; ++i) launcher_.start(layout.worker(i, role(next_worker_++)));
}

void LocalCluster::serve_scale_request() {
  const Path taken = folder_.taken_scale_request();
  std::error_code error;
  std::filesystem::rename(folder_.scale_request(), taken, error);
  if (error) return;
  const long workers = std::atol(read_file(taken).value_or("").c_str());
  std::filesystem::remove(folder_.scale_refusal(), error);
  try {
    if (workers < 1 || workers > kMostWorkersOnAMachine) throw UserError("the request cannot be read");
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

int run(const ScaleArguments& scale) {
  const RunFolder folder{scale.dir};
  folder.require_running();
  replace_file(folder.scale_request(), std::to_string(scale.workers), Keeping::transient);
  while (std::filesystem::exists(folder.scale_request()) || std::filesystem::exists(folder.taken_scale_request())) {
    folder.require_running();
    std::this_thread::sleep_for(10ms);
  }
  if (std::filesystem::is_symlink(folder.scale_refusal()))
    throw std::runtime_error(std::filesystem::read_symlink(folder.scale_refusal()).string());
  return 0;
}

}  // namespace tickgrid
