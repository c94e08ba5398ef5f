#include "cluster/roles.hpp"
#include "base/hash.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>

#include <sys/prctl.h>
#include <unistd.h>
#include <csignal>

#include <cerrno>
#include <thread>

#include "cluster/folders/beginning_folder.hpp"
#include "cluster/folders/begun_mark.hpp"
#include "cluster/folders/credentials_folder.hpp"
#include "cluster/folders/ending_file.hpp"
#include "cluster/folders/gateway_memory.hpp"
#include "cluster/folders/store_folder.hpp"
#include "cluster/settings/seats.hpp"
#include "cluster/settings/worker_layout.hpp"
#include "etcd/calls/external_etcd.hpp"
#include "host/host.hpp"
#include "http/server.hpp"
#include "net/ports.hpp"
#include "os/build.hpp"
#include "os/child.hpp"
#include "os/forked_call.hpp"
#include "os/log.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"
#include "os/steal_meter.hpp"
#include "os/threads.hpp"
#include "os/wall_time.hpp"
#include "protocol/coordinator/commands/trial.hpp"
#include "protocol/memory/margins.hpp"
#include "protocol/store/files.hpp"
#include "protocol/store/store.hpp"
#include "protocol/timing/heartbeats.hpp"
#include "runtime/spare_memory.hpp"

namespace tickgrid::cluster {
namespace {

Scenario set_up_process(std::string_view name, const RoleArguments& role, scenario::Models models) {
  // A Launcher's child would be called "exe" in lists of processes.
  ::prctl(PR_SET_NAME, program_invocation_short_name);
  os::tune_allocator();
  os::name_process(name, role.id);
  Scenario scenario = scenario::load_scenario(role.scenario, models);
  os::write_log(protocol::LogEvent::Level::info, "build", os::build_id() + os::list_build_libraries());
  if (!role.build.empty() && role.build != os::build_id()) {
    throw UserError(
        fmt::format("a library of the model has been replaced, so this is build {} and not the run's {}; "
                    "put the old one back, or start the whole run again",
                    os::build_id(), role.build));
  }
  return scenario;
}

void refuse_unprotected(const Address& address, const Path& credentials, std::string_view option, bool insecure) {
  if (insecure || !credentials.empty() || net::is_loopback(net::parse_address(address).host)) return;
  throw UserError(fmt::format("{} is not on loopback; give {}, or --insecure to do without TLS", address, option));
}

using Kind = protocol::Seated::Kind;

host::HostOptions host_options(const RoleArguments& role, const Scenario& scenario, Kind kind) {
  refuse_unprotected(role.listen, role.credentials, "--credentials", role.insecure);
  host::HostOptions options{.listen = role.listen,
                            .advertised_host = role.advertise,
                            .cluster = role.cluster,
                            .scenario_fingerprint = fingerprint_for_links(scenario),
                            .credentials = tls_from(role.credentials),
                            .ports_are_kept = role.ports_are_kept};
  // A supervisor gives each coordinator the name by which the others are told to dial it.
  if (!role.ports_are_kept) options.aliases = role.coordinators;
  if (!role.metrics.empty()) options.metrics_listen = role.metrics;
  if (role.owner_only) options.metrics_readers = net::Readers::owner;
  if (!role.ending_file.empty()) {
    options.on_ending = EndingWriter(role.ending_file);
    options.ending_question = [role] { return ending_question(role.ending_file, role.begun_marks); };
    options.coordinators = role.coordinators;
  }
  if (!role.cluster_file.empty()) options.routing = routing_for(ClusterFile::load(role.cluster_file), role.seat, kind);
  // These machines poll no gateway, so they always ask. They are many, so they ask through their aggregators.
  if (options.routing && kind != Kind::central && role.seat >= options.routing->plan.most_fully_linked) {
    options.coordinators.clear();
    if (options.on_ending) options.on_ending = EndingWriter(role.ending_file, true);
  }
  // Every worker dials these, and all of them at the same moment after one has started or taken over.
  if (kind == Kind::central || kind == Kind::store) options.most_handshakes = 2048;
  return options;
}

std::function<std::optional<protocol::AskEnding>()> question_left_to_role(const host::HostOptions& options) {
  return options.on_ending && options.coordinators.empty() ? options.ending_question : nullptr;
}

std::string machine_of(const RoleArguments& role) { return role.machine.empty() ? os::host_name() : role.machine; }

protocol::Incarnation new_incarnation() { return protocol::Incarnation{os::random_word()}; }

/// It is empty at first. Only the first write can fail, and that leaves it so.
void use_supervisors_memory(protocol::StoreOptions& store) {
  std::ignore = ::pread(os::kSharedDescriptor, &store.remembered, sizeof store.remembered, 0);
  store.remember = [](protocol::LogIndex index) {
    std::ignore = ::pwrite(os::kSharedDescriptor, &index, sizeof index, 0);
  };
}

std::span<protocol::PublishedMark> marks_in_supervisors_memory() {
  constexpr std::size_t kBytes = GatewayMemory::kBytes;
  if (::posix_fallocate(os::kSharedDescriptor, 0, kBytes) != 0) return {};
  void* const memory = ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, os::kSharedDescriptor, 0);
  return {static_cast<protocol::PublishedMark*>(memory), memory != MAP_FAILED ? GatewayMemory::kMarks : 0};
}

/// How the commands that a gateway runs find it. The cluster's folder suits any certificate that it may show.
std::vector<std::string> location_of(const GatewayArguments& gateway) {
  const RoleArguments& role = gateway.role;
  const bool has_tokens = !role.credentials.empty() && !role.owner_only;
  if (has_tokens && !role.cluster_file.empty()) return {"--cluster=" + role.credentials.parent_path().string()};
  const Address address = role.advertise.empty()
                              ? gateway.http
                              : net::join_address({role.advertise, net::parse_address(gateway.http).port});
  if (!has_tokens) return {"--url=http://" + address};
  const CredentialsFolder secrets{role.credentials};
  return {"--url=https://" + address, "--authority=" + Path(secrets.tls().authority).string(),
          "--token-file=" + secrets.read_token().string()};
}

}  // namespace

int run(const WorkerArguments& worker, scenario::Models models) {
  const RoleArguments& role = worker.role;
  const Scenario scenario = set_up_process("worker", role, models);
  host::HostOptions hosting =
      host_options(role, scenario, role.id % partition::kWorkerIdsPerMachine == 0 ? Kind::first_worker : Kind::other);
  const u64 memory_bytes = worker.memory_bytes != 0 ? worker.memory_bytes : default_worker_memory(worker.sharers);
  require_room_for_threads(memory_bytes, worker.threads);
  hosting.threads = worker.threads;
  hosting.link_threads = host::link_threads_for(worker.threads);
  // One core is left to the other roles.
  hosting.cores = (os::usable_cores() - 1) / worker.sharers;
  if (worker.numa_node) os::bind_to_numa_node(*worker.numa_node);
  runtime::SpareMemory spare(memory_bytes, worker.threads, os::resident_bytes);
  hosting.shed_memory = [&] { spare.shed(); };
  const u64 connection_bytes = hosting.credentials ? protocol::kTlsConnectionBytes : protocol::kPlainConnectionBytes;
  host::Host host(hosting);
  protocol::WorkerOptions options{.self = {protocol::WorkerId{role.id}, new_incarnation(), host.address(),
                                           machine_of(role), worker.threads, role.zone},
                                  .coordinators = role.coordinators,
                                  .memory_bytes = memory_bytes,
                                  .connection_bytes = connection_bytes,
                                  .bulk_sharers = worker.sharers,
                                  .stopwatch = [] { return std::chrono::steady_clock::now(); },
                                  .time_not_running = os::time_not_running,
                                  .resident_bytes = os::resident_bytes,
                                  .steal_ratio = [meter = os::StealMeter()]() mutable { return meter.ratio(); },
                                  .wall_time = os::WallTime(),
                                  .expect_memory = [&](u64 bytes) { spare.expect(bytes); },
                                  .router = host.router(),
                                  .ending_question = question_left_to_role(hosting)};
  if (worker.as_large) behave_as_large(options);
  options.starts_leaving = worker.is_leaving;
  return host.run(*protocol::make_worker(scenario, std::move(options)));
}

int run(const CoordinatorArguments& coordinator, scenario::Models models) {
  const RoleArguments& role = coordinator.role;
  const Scenario scenario = set_up_process("coordinator", role, models);
  if (coordinator.tries_inputs) {
    os::serve_call(std::bind_front(protocol::run_packed_trial, scenario.kernel));
    return 0;
  }
  if (const auto& imported = scenario.kernel->imported; imported && imported->lacks_pages()) {
    throw UserError(fmt::format("{}.pages is missing; a coordinator's machine needs it", imported->files().name));
  }
  for (const Address& endpoint : coordinator.etcd) {
    refuse_unprotected(endpoint, coordinator.etcd_credentials, "--etcd-credentials", role.insecure);
  }
  host::HostOptions hosting = host_options(role, scenario, Kind::central);
  hosting.remembers_owners = true;
  hosting.threads = protocol::kCoordinatorThreads;
  hosting.etcd = {coordinator.etcd, coordinator.etcd_prefix, tls_from(coordinator.etcd_credentials),
                  coordinator.etcd_sockets};
  host::Host host(hosting);
  // `up` has an etcd of its own, and a `node` says these things itself.
  const auto warn = std::bind_front(os::write_log, protocol::LogEvent::Level::warning, "etcd_settings");
  const std::jthread watching = role.ports_are_kept ? std::jthread() : etcd::watch_external_etcd(*hosting.etcd, warn);
  protocol::CoordinatorOptions options = coordinator.run.for_coordinator(scenario);
  if (coordinator.run.as_large) behave_as_large(options);
  options.id = protocol::CoordinatorId{role.id};
  options.sandbox = [](const auto& work, std::span<std::byte> result) {
    if (!os::try_in_fork(work, result)) throw protocol::NoSandbox{};
  };
  options.try_in_new_process = std::bind_front(os::call_in_new_process, "--try-inputs");
  options.incarnation = new_incarnation();
  options.address = host.address();
  options.machine = machine_of(role);
  options.coordinators = role.coordinators;
  options.run_name = supervisor::RunIdentity::of_cluster(role.cluster, scenario.fingerprint).name;
  options.router = host.router();
  options.build = os::build_id();
  options.etcd_members = coordinator.etcd;
  options.expected_workers = coordinator.workers;
  options.refusal_to_begin = refusal_to_begin(role.begun_marks);
  if (!role.begun_marks.empty()) options.wait_for_refusals = host::kAskForEndingEvery * 3 / 2;
  if (!role.cluster_file.empty()) {
    const ClusterFile cluster = ClusterFile::load(role.cluster_file);
    options.expected_witnesses = std::ranges::count_if(cluster.machines, [&](const std::string& machine) {
      return cluster.is_lasting(machine) && !place_of(machine, cluster.no_store);
    });
    options.later_witnesses =
        std::max(cluster.count_lasting_stores(), options.expected_witnesses) - options.expected_witnesses;
    options.expects_whole_etcd = cluster.external_etcd.empty();
    // That folder may hang, so a machine that remembers the run by itself does not look there.
    if (options.refusal_to_begin.empty() && !cluster.snapshots.folder.empty())
      options.refusal_to_begin =
          refusal_to_begin({{begun_mark_beside_snapshots(cluster.snapshots.folder, cluster.name)}});
  }
  if (!coordinator.beginning.empty()) {
    try {
      options.beginning = std::make_shared<const protocol::Beginning>(read_beginning(coordinator.beginning));
    } catch (const UserError& error) {
      options.beginning = std::make_shared<const protocol::Beginning>();
      options.beginning_error = error.what();
    }
    options.read_first_chunk = std::bind_front(read_chunk, coordinator.beginning);
  }
  options.machines = coordinator.machines;
  options.keeps_stops = coordinator.keeps_stops;
  return host.run(*protocol::make_coordinator(scenario, options));
}

int run(const StoreArguments& store, scenario::Models models) {
  // A node repeats its request to drain, which must not kill a store that is still starting.
  std::signal(SIGUSR1, SIG_IGN);
  const RoleArguments& role = store.role;
  const Scenario scenario = set_up_process("store", role, models);
  host::HostOptions hosting = host_options(role, scenario, Kind::store);
  const supervisor::FolderOwner owner =
      store_owner(role.id, supervisor::RunIdentity::of_cluster(role.cluster, scenario.fingerprint));
  check_store_folder(store.data, owner);
  hosting.folder = os::create_private_folder(store.data);
  host::Host host(hosting);
  // Only now is the folder locked against other stores.
  supervisor::claim_folder(store.data, owner, [](const std::string& text) {
    os::write_log(protocol::LogEvent::Level::warning, "owner_damaged", text);
  });
  const bool keeps_pages = role.cluster_file.empty()
                               ? role.id < protocol::kCopies
                               : ClusterFile::load(role.cluster_file).keeps_imported_pages(machine_of(role));
  // A slow or full disk must not keep the store from serving what it has.
  const std::jthread copying([&](const std::stop_token& stop) {
    if (store.is_lasting) keep_scenario_in_store(store.data, owner, keeps_pages, scenario, stop);
  });
  protocol::StoreOptions options{
      .self = {protocol::StoreId{role.id}, host.address(), machine_of(role), store.is_lasting, role.zone},
      .incarnation = new_incarnation(),
      .coordinators = role.coordinators,
      .files = host.files(),
      .ending_question = question_left_to_role(hosting)};
  options.is_copy = os::is_copy(store.data / protocol::kWitnessFile);
  options.wall_time = os::WallTime();
  if (store.is_supervised) use_supervisors_memory(options);
  bool is_dismissed = false;
  options.on_dismissal = [&] { is_dismissed = true; };
  const int exit_status = host.run(*make_store(std::move(options)));
  // A supervisor takes 0 to mean that the chunks are safe. A scheduler's SIGTERM may come just before it asks to drain.
  return exit_status == 0 && store.is_supervised && !is_dismissed ? 128 + SIGTERM : exit_status;
}

int run(const GatewayArguments& gateway, scenario::Models models) {
  const RoleArguments& role = gateway.role;
  const Scenario scenario = set_up_process("gateway", role, models);
  os::keep_freed_memory();
  http::HttpOptions http{.listen = gateway.http,
                         .owner_only = role.owner_only,
                         .port_is_kept = role.ports_are_kept,
                         .insecure = role.insecure,
                         .other_gateways = gateway.other_gateways,
                         .scenario_files = scenario::files_of_copy(scenario),
                         .own_location = location_of(gateway)};
  http.amendments = gateway.amendments;
  if (!gateway.snapshots.empty()) http.remove_ends = std::bind_front(gateway.remove_ends, gateway.snapshots);
  if (!role.credentials.empty() && !role.owner_only) {
    const CredentialsFolder secrets{role.credentials};
    http.certificate_file = secrets.tls().certificate;
    http.key_file = secrets.tls().key;
    if (const Path own = secrets.gateway_identity(machine_of(role)); os::read_file(own))
      http.certificate_file = http.key_file = own;
    if (std::filesystem::exists(secrets.public_certificate())) {
      http.public_certificate_file = secrets.public_certificate();
      http.public_key_file = secrets.public_key();
    }
    http.read_token = read_token(secrets.read_token());
    http.operator_token = read_token(secrets.operator_token());
  }
  host::HostOptions hosting = host_options(role, scenario, Kind::central);
  protocol::GatewayOptions options{
      .incarnation = new_incarnation(), .coordinators = role.coordinators, .machine = machine_of(role)};
  if (gateway.is_supervised) options.lasting_memory = marks_in_supervisors_memory();
  if (!gateway.synced_marks.empty()) {
    options.sync_marks = std::bind_front(GatewayMemory::sync, gateway.synced_marks);
    hosting.threads = 1;
  }
  host::Host host(hosting);
  return http::run_gateway(host, scenario, std::move(options), http);
}

}  // namespace tickgrid::cluster
