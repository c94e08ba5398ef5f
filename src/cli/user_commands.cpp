// The options of the commands in commands.hpp.
#include "cli/command_line.hpp"
#include "cli/commands.hpp"
#include "cluster/settings/moved_cluster.hpp"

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

CLI::Option* add_new_weather(CLI::App& command, std::vector<Path>& files) {
  return command.add_option("--weather", files, "New weather from then on: a table, rasters of the wind, or TOML")
      ->type_name("FILE");
}

void add_start(CLI::App& command, cluster::StartArguments& start) {
  command.add_option("SCENARIO", start.scenario, "A scenario's TOML file; with --from, only to change `ticks`")
      ->type_name("");
  CLI::Option* from = add_path(command, "--from", "FOLDER", start.from, "Start after this snapshot's tick");
  add_path(command, "--inputs", "FILE", start.inputs,
           "Inputs that are bound to their ticks, as GET /v1/inputs gives them");
  add_new_weather(command, start.weather)->needs(from);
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

CLI::Option* add_places(CLI::App& command, Path& places) {
  return add_path(command, "--places", "FILE", places, "Named points, lines or areas, whose odds go to places.csv");
}

/// Returns the options that only members have.
CLI::App& add_future(CLI::App& command, FutureArguments& future) {
  constexpr u32 kMostMembers = 10'000;
  data::Draw& draw = future.draw;
  add_path(command, "--out", "DIR", future.out, "The folder to write to")->required();
  add_places(command, future.places);
  add_threads(command, future.threads, "How many threads compute; by default one for each core");
  add_workers(command, "--members", draw.members, 1, kMostMembers, "How many times to run it, each a little different");
  CLI::App& members = *command.add_option_group("Members");
  const auto add_range = [&](const char* name, double& range, double most, const char* summary) {
    members.add_option(name, range, summary)->type_name("X")->transform(number(0, most))->capture_default_str();
  };
  add_range("--wind-percent", draw.wind_percent, 100, "How much stronger or weaker a member's wind may be");
  add_range("--wind-degrees", draw.wind_degrees, 180, "How far it may be turned, either way");
  add_range("--moisture-percent", draw.moisture_percent, 50, "How much of its moisture dead fuel may gain or lose");
  members.add_option("--vary", draw.ranges, "Also draw this setting of the model; give it for each")
      ->type_name("KEY=LEAST:MOST")
      ->allow_extra_args(false);
  members.add_option("--seed", draw.seed, "Another one draws other members")
      ->type_name("N")
      ->transform(whole_number(0, std::numeric_limits<u32>::max()))
      ->capture_default_str();
  members.add_option("--fields", future.fields, "Write the percentiles of these fields in the last tick")
      ->type_name("NAMES")
      ->delimiter(',')
      ->allow_extra_args(false);
  members.add_flag("--smoke", future.smoke, "Compute the smoke too, and write the percentiles of pm25");
  members
      .add_option_function<std::string>(
          "--part", [&](const std::string& text) { future.part = data::Part::parse(text); },
          "Run only part I, from 0, of N parts of the members, for `merge`")
      ->type_name("I/N");
  return members;
}

void add_ensemble(CommandLine& line) {
  auto [command, ensemble] = line.add<EnsembleArguments>(
      kLocal, "ensemble", "Run a scenario many times with other weather or settings, and write the odds");
  add_start(command, ensemble.start);
  add_ticks(command, ensemble.ticks);
  add_future(command, ensemble.future);
  command.get_option("--members")->capture_default_str();
}

void add_merge(CommandLine& line) {
  auto [command, merge] = line.add<MergeArguments>(kLocal, "merge", "Write an ensemble's results from its parts");
  command.add_option("PARTS", merge.parts, "The folders that --part has written")->type_name("")->required();
  add_path(command, "--out", "DIR", merge.out, "The folder to write to")->required();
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
  up.run.recovery = protocol::RecoveryMode::rebuild;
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
  add_names("--zone", init.zones,
            "Machines that may fail together, such as rack1=node[1-40]; give it for each zone, or say none")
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
  command.add_flag("--never-exit", node.never_exit,
                   "Also after a stop, until `resume`; for Kubernetes, which restarts it");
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
  command.add_option("--run", where.run, "With --url: the run's name, as in its status; no other is asked")
      ->type_name("NAME")
      ->needs(run.get_option("--url"));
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
  auto* force =
      command.add_flag("--force", upgrade.force, "Do not check. The run records that, and may then mix two models");
  add_path(command, "--replay", "DIR", upgrade.replay,
           "Compare with this snapshot of a cluster that has computed the run again")
      ->excludes(force);
}

void add_weather(CommandLine& line) {
  auto [command, weather] = line.add<WeatherArguments>(kOperate, "weather", "Give a live run new weather, from now on");
  command.add_option("FILES", weather.files, "A table, rasters of the wind, or TOML with a scenario's weather")
      ->type_name("")
      ->required();
  CLI::Option* print = command.add_flag("--print", weather.print, "Print the input, and do not send it");
  add_path(add_location(command, weather.where), "--from", "FOLDER", weather.from, "A snapshot")->needs(print);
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
      ->transform(whole_number(1, 65536))
      ->excludes(add_places(command, arguments.places));
}

void add_forecast(CommandLine& line) {
  constexpr double kMostHours = 1e6;
  auto [command, forecast] =
      line.add<ForecastArguments>(kOperate, "forecast", "Compute a run's next hours here, and leave the run alone");
  cluster::StartArguments& start = forecast.start;
  CLI::Option* from = add_path(add_location(command, forecast.where), "--from", "FOLDER", start.from, "A snapshot");
  CLI::App& length = *command.add_option_group("How far")->require_option(1);
  length.add_option("--hours", forecast.hours, "So many simulated hours ahead")
      ->type_name("H")
      ->transform(number(0, kMostHours));
  add_ticks(length, forecast.ticks);
  length.get_option("--ticks")->description("Until the run would have this many ticks");
  add_tick(command, forecast.tick)->description("Start after this tick, and not after the newest");
  add_path(command, "--inputs", "FILE", start.inputs, "More inputs, for a what-if; one with no tick applies at once");
  add_new_weather(command, start.weather);
  command.add_flag("--force-upgrade", start.force_upgrade,
                   "Go on from another build's tick without checking that this computes the same");
  add_accept_incomplete(command, start.accept_incomplete)->needs(from);
  CLI::App& members = add_future(command, forecast.future);
  for (CLI::Option* option : members.get_options()) {
    if (option->get_name() != "--help") option->needs(command.get_option("--members"));
  }
  add_path(command, "--baseline", "DIR", forecast.baseline,
           "Also write the forecast without --inputs and --weather there, from the same tick")
      ->excludes(members.get_option("--part"));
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

/// The run judges a name.
std::string number_or_name(std::string& line) {
  if (line.find(':') != std::string::npos) return {};
  return whole_number(0, std::numeric_limits<std::int32_t>::max())(line);
}

void add_amend(CommandLine& line) {
  auto [command, amend] =
      line.add<AmendArguments>(kOperate, "amend", "Take inputs back, or add some in the past, and catch up");
  CLI::App& run = add_location(command, amend.where);
  run.add_option("--stores", amend.stores, "The data folders of a cluster that has been stopped")->type_name("FOLDER");
  add_path(run, "--from", "FOLDER", amend.from, "A snapshot");
  command.add_option("--drop", amend.drop, "Take back these lines of GET /v1/inputs, counted from 0, or by name")
      ->type_name("N")
      ->delimiter(',')
      ->transform(CLI::Validator(number_or_name, ""));
  add_path(command, "--add", "FILE", amend.add, "Inputs to add, a line for each, with its `tick` or `time`");
  add_path(command, "--out", "FOLDER", amend.out, "With --stores or --from: a new folder for the amended snapshot");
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
  add_merge(line);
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
  add_weather(line);
  add_amend(line);
  add_export(line);
  add_forecast(line);
  add_verify(line);
  add_snapshot(line);
}

}  // namespace tickgrid::cli
