// The options of the commands in roles.hpp.
#include "cli/command_line.hpp"
#include "cli/guard_command.hpp"
#include "cluster/roles.hpp"
#include "data/snapshots/snapshot_series.hpp"

namespace tickgrid::cli {
namespace {

constexpr const char* kGroup = "One role, as `up` and `node` start them";
constexpr i64 kMostId = std::numeric_limits<std::int32_t>::max();

CLI::Option* add_address(CLI::App& command, const char* name, auto& address, const char* summary) {
  return command.add_option(name, address, summary)->type_name("HOST:PORT")->check(host_and_port());
}

void add_role(CLI::App& command, cluster::RoleArguments& role) {
  add_scenario(command, role.scenario);
  command.add_option("--id", role.id, "Unique among the processes of this role")
      ->required()
      ->transform(whole_number(0, kMostId));
  command.add_option("--cluster", role.cluster, "Names the run. Processes and folders with another name are refused")
      ->capture_default_str();
  add_address(command, "--listen", role.listen, "Where the other processes connect; port 0 takes any free one")
      ->capture_default_str();
  command.add_option("--advertise", role.advertise, "The host by which they reach it, if not that of --listen");
  add_address(command, "--metrics", role.metrics, "Serve /metrics here, in plain HTTP");
  command.add_option("--credentials", role.credentials, "The credentials folder that `init` wrote");
  command.add_flag("--insecure", role.insecure, "Do without TLS, even off loopback");
  command.add_flag("--owner-only", role.owner_only,
                   "Plain HTTP with no tokens; on loopback, only for this user and root");
  command.add_option("--build", role.build, "Refuse to run as any other build");
  command.add_flag("--kept-ports", role.ports_are_kept, "Share its ports with a supervisor that keeps them for it");
  command.add_option("--ending-file", role.ending_file, "Say in this file when the leader finds the run over");
  command.add_option("--begun-mark", role.begun_marks, "If this file is there, begin no new run on an empty etcd")
      ->allow_extra_args(false);
  auto* file = command.add_option("--cluster-file", role.cluster_file, "Route through its machines, if they are many");
  command.add_option("--seat", role.seat, "This machine's number")->transform(whole_number(0, kMostId))->needs(file);
}

CLI::Option* add_coordinators(CLI::App& command, cluster::RoleArguments& role, const char* summary) {
  return add_address(command, "--coordinators", role.coordinators, summary)->delimiter(',')->allow_extra_args(false);
}

void add_follower(CLI::App& command, cluster::RoleArguments& role) {
  add_role(command, role);
  add_coordinators(command, role, "The addresses of all coordinators, separated by commas")->required();
  command.add_option("--machine", role.machine, "By default the host's name. Copies never share a machine");
  command.add_option("--zone", role.zone, "Give it to every process or to none. Replicas never share a zone");
}

void add_worker(CommandLine& line) {
  auto [command, worker] = line.add<cluster::WorkerArguments>(kGroup, "worker", "Step tiles, until drained by SIGTERM");
  add_follower(command, worker.role);
  add_memory(command, "--memory", worker.memory_bytes);
  add_threads(command, worker.threads, "How many threads step its tiles")->capture_default_str();
  add_as_large(command, worker.as_large);
  command.add_flag("--leaving", worker.is_leaving)->group("");
  command.add_option("--numa-node", worker.numa_node, "Run only on the cores of this NUMA node")
      ->transform(whole_number(0, kMostId));
  command.add_option("--sharers", worker.sharers, "How many workers share this machine's memory and link")
      ->transform(whole_number(1, kMostId))
      ->capture_default_str();
}

void add_coordinator(CommandLine& line) {
  auto [command, coordinator] =
      line.add<cluster::CoordinatorArguments>(kGroup, "coordinator", "Lead the run, or stand by");
  add_role(command, coordinator.role);
  command.add_flag("--try-inputs", coordinator.tries_inputs)->group("");
  add_coordinators(command, coordinator.role, "All of them, which spares etcd. An --ending-file needs them");
  add_address(command, "--etcd", coordinator.etcd, "etcd's client addresses, separated by commas")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false);
  const auto add_socket = [&sockets = coordinator.etcd_sockets](const std::vector<std::string>& pairs) {
    for (const std::string& pair : pairs) sockets[pair.substr(0, pair.find('='))] = pair.substr(pair.find('=') + 1);
  };
  command.add_option_function<std::vector<std::string>>("--etcd-socket", add_socket)
      ->allow_extra_args(false)
      ->group("");
  command.add_option("--etcd-prefix", coordinator.etcd_prefix, "The prefix of the run's keys in etcd")
      ->capture_default_str();
  command.add_option("--etcd-credentials", coordinator.etcd_credentials,
                     "A folder with authority.pem, member.pem and member.key");
  command.add_option("--workers", coordinator.workers, "How many workers to wait for at the start")
      ->transform(whole_number(1, kMostId))
      ->capture_default_str();
  command.add_option("--beginning", coordinator.beginning,
                     "The beginning-copy that `init` wrote for --from or --inputs");
  command
      .add_option("--expect-machine", coordinator.machines,
                  "The status of a starting run names this machine until it is heard")
      ->allow_extra_args(false);
  command.add_flag("--keep-stops", coordinator.keeps_stops, "A restart of every process lifts no stop");
  add_run_options(command, coordinator.run);
}

void add_store(CommandLine& line) {
  auto [command, store] = line.add<cluster::StoreArguments>(kGroup, "store", "Keep checkpoints and tick records");
  add_follower(command, store.role);
  command.add_option("--data", store.data, "The folder for its data")->required();
  command.add_flag("!--not-lasting", store.is_lasting, "Its machine may vanish, together with all others of that kind");
  command.add_flag("--supervised", store.is_supervised)->group("");
}

void add_gateway(CommandLine& line) {
  auto [command, gateway] = line.add<cluster::GatewayArguments>(kGroup, "gateway", "Serve HTTP to clients");
  add_follower(command, gateway.role);
  add_address(command, "--http", gateway.http, "For clients; HTTPS and tokens with --credentials")
      ->capture_default_str();
  command.add_option("--snapshots", gateway.snapshots, "Remove the link `final` there once the run goes on")
      ->type_name("DIR");
  command.add_option("--amendments", gateway.amendments)->group("");
  command.add_option("--synced-marks", gateway.synced_marks)->group("");
  command.add_flag("--supervised", gateway.is_supervised)->group("");
  gateway.remove_ends = data::remove_ends;
  command
      .add_option("--other-gateways", gateway.other_gateways,
                  "Their URLs, separated by commas; clients fail over to them")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false);
}

}  // namespace

void add_role_commands(CommandLine& line) {
  add_worker(line);
  add_coordinator(line);
  add_store(line);
  add_gateway(line);
  add_etcd_guard(line);
}

}  // namespace tickgrid::cli
