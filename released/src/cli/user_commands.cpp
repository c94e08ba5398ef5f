// The options of the commands in commands.hpp.
#include "cli/command_line.hpp"
#include "cli/commands.hpp"
#include "cluster/moved_cluster.hpp"

namespace tickgrid::cli {
namespace {

constexpr const char* kLocal = "On this machine";
constexpr const char* kMany = "On many machines";
constexpr const char* kOperate = "Operating a run";

CLI::Option* add_workers(CLI::App& command, const char* name, auto& workers, i64 least, i64 most, const char* summary) {
  return command.add_option(name, workers, summary)->type_name("N")->transform(whole_number(least, most));
}

CLI::Option* add_path(CLI::App& command, const char* name, const char* kind, Path& path, const char* summary) {
  const CLI::Validator not_empty([](std::string& text) { return text.empty() ? "must not be empty" : ""; }, "");
  return command.add_option(name, path, summary)->type_name(kind)->check(not_empty);
}

CLI::Option* add_accept_incomplete(CLI::App& command, bool& accepts) {
  return command.add_flag("--accept-incomplete", accepts, "Use a snapshot from too few stores, which may lack inputs");
}

void add_start(CLI::App& command, cluster::StartArguments& start) {
  command.add_option("SCENARIO", start.scenario, "A scenario's TOML file; with --from, only to change `ticks`")
      ->type_name("");
  CLI::Option* from = add_path(command, "--from", "FOLDER", start.from, "Start after this snapshot's tick");
  add_path(command, "--inputs", "FILE", start.inputs,
           "Inputs that are bound to their ticks, as GET /v1/inputs gives them");
  command.add_flag("--keep-pause", start.keep_pause, "Begin paused if the snapshot's run was paused")->needs(from);
  command.add_flag("--force-upgrade", start.force_upgrade,
                   "Go on from another build's tick without checking that this computes the same");
  add_accept_incomplete(command, start.accept_incomplete)->needs(from);
}

CLI::Option* add_tick(CLI::App& command, std::optional<Tick>& tick) {
  return command.add_option("--tick", tick, "A past tick, which is replayed here from the nearest checkpoint")
      ->type_name("T")
      ->transform(whole_number(0, std::numeric_limits<std::int32_t>::max() - 1));
}

void add_snapshot_options(CLI::App& command, cluster::SnapshotOptions& snapshots) {
  CLI::Option* folder = add_path(command, "--snapshots", "FOLDER", snapshots.folder,
                                 "Leave snapshots here, every so often and at the end. All machines must share it");
  command.add_option("--snapshot-every", snapshots.every_s, "The time between those; 0 leaves only the last")
      ->type_name("SECONDS")
      ->transform(number(0, cluster::RunOptions::kMostSeconds))
      ->capture_default_str()
      ->needs(folder);
}

void add_reference(CommandLine& line) {
  auto [command, reference] =
      line.add<ReferenceArguments>(kLocal, "reference", "Run in one process, and print each tick's totals and digest");
  add_start(command, reference.start);
  add_ticks(command, reference.ticks);
  add_threads(command, reference.threads, "How many threads step the tiles")->capture_default_str();
}

void add_ensemble(CommandLine& line) {
  auto [command, ensemble] = line.add<EnsembleArguments>(
      kLocal, "ensemble", "Run a fire many times in other weather, and write its burn probability");
  add_start(command, ensemble.start);
  add_ticks(command, ensemble.ticks);
  add_path(command, "--out", "DIR", ensemble.out, "The folder to write to")->required();
  add_workers(command, "--members", ensemble.members, 1, 10'000, "How many times to run it")->capture_default_str();
  const auto add_range = [&app = command](const char* name, double& range, double most, const char* summary) {
    app.add_option(name, range, summary)->type_name("X")->transform(number(0, most))->capture_default_str();
  };
  add_range("--wind-percent", ensemble.wind_percent, 100, "How much stronger or weaker a member's wind may be");
  add_range("--wind-degrees", ensemble.wind_degrees, 180, "How far it may be turned, either way");
  add_range("--moisture-percent", ensemble.moisture_percent, 50, "How much of its moisture dead fuel may gain or lose");
  command.add_option("--seed", ensemble.seed, "Another one draws other members")
      ->type_name("N")
      ->transform(whole_number(0, std::numeric_limits<u32>::max()))
      ->capture_default_str();
  add_threads(command, ensemble.threads, "How many threads run the members; by default one for each core");
}

void add_check(CommandLine& line) {
  auto [command, check] =
      line.add<CheckArguments>(kLocal, "check", "Find out whether a model is deterministic, and keeps to its reach");
  add_scenario(command, check.scenario);
  add_ticks(command, check.ticks);
  add_path(command, "--inputs", "FILE", check.inputs, "Live inputs, as GET /v1/inputs gives them");
}

void add_refound_etcd(CLI::App& command, bool& refound) {
  command.add_flag("--refound-etcd", refound, "Most of etcd's disks are lost: go on from the best that is left");
}

void add_up(CommandLine& line) {
  auto [command, up] = line.add<cluster::UpArguments>(kLocal, "up", "Start a whole cluster, or resume one");
  add_start(command, up.start);
  add_workers(command, "--workers", up.workers, 1, cluster::kMostLocalWorkers,
              "How many workers to start; by default one for each NUMA node and replica");
  add_threads(command, up.threads, "Threads in each worker; by default 1 with --workers, or else a share of the cores");
  add_path(command, "--dir", "DIR", up.dir, "Where the run keeps everything")->required();
  command.add_option("--listen", up.listen, "The first gateway; port 0 is any")
      ->type_name("HOST:PORT")
      ->check(host_and_port())
      ->capture_default_str();
  command.add_option("--gateways", up.gateways, "How many; all but the first listen on free ports")
      ->type_name("N")
      ->transform(whole_number(1, cluster::kMostLocalGateways))
      ->capture_default_str();
  add_run_options(command, up.run);
  add_snapshot_options(command, up.snapshots);
  add_memory(command, "--worker-memory", up.worker_memory_bytes);
  command.add_flag("--stay", up.stay, "Keep answering after the last tick, until SIGINT or SIGTERM");
  command.add_flag("--json", up.json, "Print each tick record, in place of the progress display");
  command.add_flag("--insecure", up.insecure, "Let the gateway listen off loopback, open to all");
  add_refound_etcd(command, up.refound_etcd);
}

void add_scale(CommandLine& line) {
  auto [command, scale] = line.add<ScaleArguments>(kLocal, "scale", "Have a running `up` add or drain workers");
  add_path(command, "--dir", "DIR", scale.dir, "The folder of that `up`")->required();
  add_workers(command, "--workers", scale.workers, 1, cluster::kMostLocalWorkers,
              "The number of workers to end up with")
      ->required();
}

void add_init(CommandLine& line) {
  auto [command, init] = line.add<InitArguments>(kMany, "init", "Write a cluster file and its credentials");
  cluster::ClusterFile& cluster = init.cluster;
  const auto add_names = [&app = command](const char* name, cluster::Names& names, const char* summary) {
    return app.add_option(name, names, summary)->type_name("NAMES")->allow_extra_args(false);
  };
  add_start(command, init.start);
  add_path(command, "--dir", "DIR", init.dir, "The folder to write, which every machine gets")->required();
  // Options take effect in the order in which they are declared, so those below overrule the earlier cluster.
  add_path(command, "--moved-from", "DIR", init.moved_from,
           "Keep this earlier cluster's credentials, and each setting that is not given")
      ->each([&given = init](const std::string& earlier) {
        const std::string text = os::read_required_file(Path(earlier) / cluster::kClusterFileName);
        given.cluster = cluster::settings_of(cluster::ClusterFile::parse(given.dir / cluster::kClusterFileName, text));
      });
  add_names("--machines", cluster.machines, "Host names or addresses, such as head,node[1-99]")->required();
  add_names("--zone", init.zones, "Machines that may fail together, such as rack1=node[1-40]; give it for each zone")
      ->type_name("ZONE=NAMES");
  add_names("--etcd", cluster.etcd, "3 or 5 of them; by default the first three, taken from the zones in turn");
  add_names("--coordinators", cluster.coordinators, "By default the second and the third");
  add_names("--gateways", cluster.gateways, "By default the first three");
  add_names("--no-workers", cluster.no_workers, "Machines that run no workers");
  add_names("--no-store", cluster.no_store, "Machines that run no store");
  add_names("--lasting", cluster.lasting, "Machines that are relied on to keep the run; by default all of --machines");
  add_names("--may-move-to", init.may_move_to, "Machines on which --moved-from can keep the clients' authority.pem");
  add_names("--external-etcd", cluster.external_etcd, "Use this etcd instead")
      ->type_name("HOST:PORT,...")
      ->delimiter(',');
  add_path(command, "--external-etcd-credentials", "DIR", cluster.external_etcd_credentials,
           "Holds authority.pem, member.pem and member.key; relative to --dir");
  command.add_option("--base-port", cluster.base_port, "The gateways' HTTP port; the other ports follow it")
      ->type_name("PORT")
      ->transform(whole_number(cluster::ClusterFile::kLeastBasePort, cluster::ClusterFile::kMostBasePort))
      ->capture_default_str();
  add_workers(command, "--workers-per-machine", cluster.workers_per_machine, 1, cluster::kMostWorkersOnAMachine,
              "By default one for each NUMA node");
  add_threads(command, cluster.threads,
              "Threads in each worker; by default the workers share all of the machine's cores");
  add_memory(command, "--worker-memory", cluster.worker_memory_bytes);
  cluster.run.recovery = protocol::RecoveryMode::rebuild;
  add_run_options(command, cluster.run);
  add_snapshot_options(command, cluster.snapshots);
  command.add_flag("--open-metrics", cluster.open_metrics, "Serve each role's /metrics to the network");
  command.add_flag("--insecure", cluster.insecure, "No TLS and no tokens: whoever can connect may do anything");
}

void add_node(CommandLine& line) {
  auto [command, node] = line.add<cluster::NodeArguments>(kMany, "node", "Start and watch this machine's roles");
  add_path(command, "CLUSTER", "", node.cluster, "The folder that `init` wrote")->required();
  command.add_option("--name", node.name, "The name by which others reach this machine; by default its host name");
  command.add_option("--zone", node.zone, "For a machine that is not in the cluster file, if that names zones");
  add_path(command, "--data", "DIR", node.data, "The data folder, on this machine's own disk")->default_str(node.data);
  add_workers(command, "--workers", node.workers, 0, cluster::kMostWorkersOnAMachine,
              "Overrides the cluster file, for this machine");
  command.add_option("--grace", node.grace_s, "How long it may take to drain or save after SIGTERM")
      ->type_name("SECONDS")
      ->transform(number(0, cluster::RunOptions::kMostSeconds))
      ->capture_default_str();
  command.add_flag("--stay", node.stay, "Keep running after the last tick");
  command.add_flag("--trust-etcd-disk", node.trust_etcd_disk, "Start etcd without waiting to compare all its disks");
  add_refound_etcd(command, node.refound_etcd);
}

/// Returns the group of options of which exactly one must be given.
CLI::App& add_location(CLI::App& command, RunLocation& where) {
  CLI::App& run = *command.add_option_group("Which run")->require_option(1);
  add_path(run, "--dir", "DIR", where.dir, "The folder of an `up`");
  add_path(run, "--cluster", "DIR", where.cluster, "The folder that `init` wrote");
  run.add_option("--url", where.urls, "A gateway, such as https://head:8700, or several with commas between")
      ->type_name("URL")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_path(command, "--token-file", "FILE", where.token_file, "A file with the token to send");
  add_path(command, "--authority", "FILE", where.authority, "With --url: the cluster's authority.pem");
  return run;
}

void add_status(CommandLine& line) {
  auto [command, status] = line.add<StatusArguments>(kOperate, "status", "Show the run and its workers");
  add_location(command, status.where);
  command.add_flag("--watch", status.watch, "Print it again every second");
  command.add_flag("--json", status.json, "Print the JSON of GET /v1/status");
}

void add_drain(CommandLine& line) {
  auto [command, drain] = line.add<DrainArguments>(kOperate, "drain", "Move all tiles off workers, which then exit");
  add_location(command, drain.where);
  command.add_option("WORKERS", drain.workers, "The ids of the workers to drain")->type_name("");
  command.add_option("--machine", drain.machine, "All workers of this machine");
}

void add_forget(CommandLine& line) {
  auto [command, forget] =
      line.add<ForgetArguments>(kOperate, "forget", "Declare machines gone for good. What only they held is given up");
  add_location(command, forget.where);
  command.add_option("MACHINES", forget.machines, "Their names, such as head,node[1-99]")->type_name("")->required();
  command.add_flag("--trust-log", forget.trust_log, "Vouch for etcd's log too, as `trust-log` does");
}

void add_upgrade(CommandLine& line) {
  auto [command, upgrade] =
      line.add<UpgradeArguments>(kOperate, "upgrade", "Let a new build go on with a run, if it reproduces every tick");
  add_location(command, upgrade.where);
  command.add_flag("--force", upgrade.force, "Do not check. The run records that, and may then mix two models");
}

void add_export(CommandLine& line) {
  auto [command, arguments] =
      line.add<ExportArguments>(kOperate, "export", "Write one tick as GeoTIFFs and a GeoJSON perimeter");
  add_path(command, "--out", "DIR", arguments.out, "The folder to write to")->required();
  CLI::App& source = add_location(command, arguments.where);
  CLI::Option* scenario = add_path(source, "--scenario", "FILE", arguments.scenario, "Run this in one process instead");
  CLI::Option* from = add_path(source, "--from", "FOLDER", arguments.from, "A snapshot");
  command.add_flag("--saved", arguments.saved, "The saved tick, even if the run is live")
      ->needs(source.get_option("--dir"));
  command.add_flag("--force", arguments.force, "Export a saved tick even if another build computed it")
      ->excludes(scenario);
  add_tick(command, arguments.tick)->excludes(scenario)->excludes("--saved");
  add_accept_incomplete(command, arguments.accept_incomplete)->needs(from);
  add_ticks(command, arguments.ticks);
  add_path(command, "--inputs", "FILE", arguments.inputs,
           "The inputs of the run to repeat, as GET /v1/inputs gives them");
  for (const char* name : {"--ticks", "--inputs"}) command.get_option(name)->needs(scenario);
  command.add_option("--step", arguments.step, "Take every Nth row and column")
      ->type_name("N")
      ->transform(whole_number(1, 65536));
}

void add_verify(CommandLine& line) {
  auto [command, verify] =
      line.add<VerifyArguments>(kOperate, "verify", "Check a snapshot, or what is saved against the stores' files");
  CLI::App& run = *command.add_option_group("Which run")->require_option(1);
  add_path(run, "--dir", "DIR", verify.dir, "The folder of an `up`, running or not");
  add_path(run, "--from", "FOLDER", verify.from, "A snapshot");
  CLI::Option* cluster = add_path(run, "--cluster", "DIR", verify.cluster, "The folder that `init` wrote");
  cluster->needs(command.add_option("--data", verify.data, "With --cluster: the data folder of a `node`, or several")
                     ->type_name("DIR"));
}

void add_snapshot(CommandLine& line) {
  auto [command, snapshot] =
      line.add<SnapshotArguments>(kOperate, "snapshot", "Copy one tick, and all that it takes to go on from it");
  add_location(command, snapshot.where)
      .add_option("--stores", snapshot.stores,
                  "The folders of stores, of `node`s, or of an `up`. Nothing need run, nor etcd be there")
      ->type_name("FOLDER");
  add_path(command, "--out", "FOLDER", snapshot.out, "A new folder to write to, or an unfinished snapshot")->required();
  add_tick(command, snapshot.tick);
  add_path(command, "--scenario", "FILE", snapshot.scenario,
           "The run's scenario, if its stores or its gateway lack some of it");
}

void add_order(CommandLine& line, const char* name, const char* summary) {
  auto [command, order] = line.add<OrderArguments>(kOperate, name, summary);
  order.order = name;
  add_location(command, order.where);
  if (order.order == "stop")
    command.add_flag("--keep-pause", order.keep_pause, "If the run is paused, it still is when it is started again");
}

}  // namespace

void add_user_commands(CommandLine& line) {
  add_reference(line);
  add_ensemble(line);
  add_check(line);
  add_up(line);
  add_scale(line);
  add_init(line);
  add_node(line);
  add_status(line);
  add_drain(line);
  add_order(line, "pause", "Pause the run, with every worker on the same tick");
  add_order(line, "resume", "Continue after a pause");
  add_order(line, "save", "Take a checkpoint now, and wait until it is saved");
  add_order(line, "stop", "Save, and have every process exit");
  add_order(line, "trust-log", "Vouch for etcd's log where the stores cannot. A mistake can lose inputs");
  add_forget(line);
  add_upgrade(line);
  add_export(line);
  add_verify(line);
  add_snapshot(line);
}

}  // namespace tickgrid::cli
