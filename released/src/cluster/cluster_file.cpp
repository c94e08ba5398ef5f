#include "cluster/cluster_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <set>

#include "base/document.hpp"
#include "cluster/arguments.hpp"
#include "cluster/worker_layout.hpp"
#include "net/ports.hpp"

namespace tickgrid::cluster {
namespace {

constexpr std::size_t kMostMachines = 100'000;

/// Parses the setting's text with `read`. If that throws a UserError, the message is made to name the setting.
auto parse_setting(const Settings& setting, const auto& read) {
  const std::string text = setting.text();
  try {
    return read(text);
  } catch (const UserError& error) {
    setting.refuse(error.what());
  }
}

Names read_names(const Settings& list, const Names* among) {
  Names names;
  for (const Settings& entry : list.list()) {
    const std::string name = entry.text();
    if (!is_machine_name(name)) entry.refuse(fmt::format("\"{}\" is not a host name or an IP address", name));
    if (place_of(name, names)) entry.refuse(fmt::format("{} is there twice; remove one", name));
    if (among != nullptr && !place_of(name, *among)) entry.refuse(fmt::format("add {} to the machines", name));
    names.push_back(name);
  }
  return names;
}

void read_machines(const Settings& table, ClusterFile& cluster) {
  const Names& all = cluster.machines = read_names(table["all"], nullptr);
  cluster.etcd = read_names(table["etcd"], &all);
  cluster.coordinators = read_names(table["coordinators"], &all);
  cluster.gateways = read_names(table["gateways"], &all);
  cluster.no_workers = read_names(table["no_workers"], &all);
  cluster.no_store = read_names(table["no_store"], &all);
  if (all.size() - cluster.no_store.size() < protocol::kCopies) {
    table["all"].refuse("copies never share a machine, so name at least 3 that have a store; for one, use `up`");
  }
  if (const auto lasting = table.find("lasting")) {
    cluster.lasting = read_names(*lasting, nullptr);
    if (cluster.lasting.empty() || cluster.count_lasting_stores() < protocol::kCopies)
      lasting->refuse("name at least 3 machines that have a store, or remove it to mean those in `all`");
  }
  if (cluster.coordinators.empty()) table["coordinators"].refuse("name at least one machine");
  if (cluster.gateways.empty()) table["gateways"].refuse("name at least one machine");
  if (cluster.external_etcd.empty() ? cluster.etcd.size() != 3 && cluster.etcd.size() != 5 : !cluster.etcd.empty()) {
    table["etcd"].refuse("name 3 or 5 machines, or none and an external etcd");
  }
}

void read_zones(const Settings& list, ClusterFile& cluster) {
  std::set<std::string> placed;
  u32 zones_with_workers = 0;
  for (const Settings& table : list.list()) {
    Zone zone{table["name"].text(), read_names(table["machines"], &cluster.machines)};
    if (!is_machine_name(zone.name)) table["name"].refuse("use only letters, digits, dots, hyphens and underscores");
    if (std::ranges::count(cluster.zones, zone.name, &Zone::name) > 0) {
      table["name"].refuse(fmt::format("{} is there twice; list its machines together", zone.name));
    }
    for (const std::string& machine : zone.machines) {
      if (placed.insert(machine).second) continue;
      table["machines"].refuse(fmt::format("{} is also in zone {}; remove one", machine, cluster.zone_of(machine)));
    }
    const auto has_workers = [&](const std::string& machine) { return !place_of(machine, cluster.no_workers); };
    if (std::ranges::any_of(zone.machines, has_workers)) ++zones_with_workers;
    cluster.zones.push_back(std::move(zone));
  }
  for (const std::string& machine : cluster.machines) {
    if (!placed.contains(machine))
      list.refuse(fmt::format("{} is in no zone; give every machine one, or none", machine));
  }
  if (cluster.run.replicas > 1 && zones_with_workers < cluster.run.replicas) {
    list.refuse(
        "a shard's two replicas never share a zone, so put workers in at least two zones, or name no zones, or use one "
        "replica");
  }
}

void read_external_etcd(const Settings& table, ClusterFile& cluster) {
  if (const auto folder = table.find("credentials")) cluster.external_etcd_credentials = folder->text();
  for (const Settings& endpoint : table["endpoints"].list()) {
    const net::HostAndPort where = parse_setting(endpoint, net::parse_address);
    if (!is_machine_name(where.host)) endpoint.refuse("write HOST:PORT, with no scheme");
    if (cluster.external_etcd_credentials.empty() && !cluster.insecure && !net::is_loopback(where.host)) {
      endpoint.refuse("is not on loopback; give credentials for it, or make the cluster insecure");
    }
    cluster.external_etcd.push_back(net::join_address(where));
  }
}

void read_run(const Settings& table, ClusterFile& cluster) {
  RunOptions& run = cluster.run;
  if (const auto ticks = table.find("ticks")) run.ticks = ticks->integer(1, std::numeric_limits<std::int32_t>::max());
  if (const auto replicas = table.find("replicas")) run.replicas = replicas->integer(1, RunOptions::kMostReplicas);
  if (const auto recovery = table.find("recovery")) {
    if (!recovery_modes().contains(recovery->text())) recovery->refuse("use \"rebuild\" or \"rollback\"");
    run.recovery = recovery_modes().at(recovery->text());
  }
  run.tick_ms = table["tick_ms"].number(0, RunOptions::kMostMs);
  const auto mode = cutover_modes().find(table["cutover"].text());
  if (mode == cutover_modes().end()) table["cutover"].refuse("use one of the modes that `up --help` lists");
  run.cutover = mode->second;
  run.balance = table["balance"].flag();
  if (const auto use_all = table.find("use_all_workers")) run.use_all_workers = use_all->flag();
  if (const auto as_large = table.find("as_large")) run.as_large = as_large->flag();
  run.repartition_every_s = table["repartition_every_s"].number(0, RunOptions::kMostSeconds);
  run.checkpoint_every_s = table["checkpoint_every_s"].number(0, RunOptions::kMostSeconds);
  if (const auto every = table.find("keep_every"))
    run.keep_every = every->integer(0, std::numeric_limits<std::int32_t>::max());
  if (const auto disk = table.find("keep_disk")) run.keep_bytes = parse_setting(*disk, parse_size);
  if (const auto beginning = table.find("has_beginning")) cluster.has_beginning = beginning->flag();
  if (const auto folder = table.find("snapshots")) cluster.snapshots.folder = cluster.folder / folder->text();
  if (const auto every = table.find("snapshot_every_s"))
    cluster.snapshots.every_s = every->number(0, RunOptions::kMostSeconds);
  if (const auto workers = table.find("workers_per_machine")) {
    cluster.workers_per_machine = workers->integer(1, kMostWorkersOnAMachine);
  }
  if (const auto threads = table.find("threads")) cluster.threads = threads->integer(1, kMostThreads);
  if (const auto memory = table.find("worker_memory"))
    cluster.worker_memory_bytes = parse_setting(*memory, parse_worker_memory);
}

/// Adds "node1" to "node3" for ("node", "1-3,", ""). A number keeps the width with which its range begins.
void expand_ranges(const std::string& before, const std::string& ranges, const std::string& after, Names& names) {
  static const std::regex range(R"((\d{1,9})(?:-(\d{1,9}))?(?:,|$))");
  for (std::sregex_iterator match(ranges.begin(), ranges.end(), range), end; match != end; ++match) {
    const std::string first = match->str(1);
    const int last = std::stoi(match->length(2) > 0 ? match->str(2) : first);
    for (int number = std::stoi(first); number <= last; ++number) {
      if (names.size() == kMostMachines) throw UserError(fmt::format("[{}] is too many machines", ranges));
      names.push_back(fmt::format("{}{:0{}}{}", before, number, first.size(), after));
    }
  }
}

}  // namespace

ClusterFile ClusterFile::load(const Path& path) {
  const Path file = std::filesystem::is_directory(path) ? path / kClusterFileName : path;
  return parse(file, os::read_required_file(file));
}

ClusterFile ClusterFile::parse(const Path& file, std::string_view text) {
  const Document document = Document::from_toml(file, text);
  const Settings root = document.root();
  ClusterFile cluster{.folder = std::filesystem::absolute(file).parent_path(),
                      .name = root["name"].text(),
                      .base_port = u32(root["base_port"].integer(kLeastBasePort, kMostBasePort)),
                      .insecure = root["insecure"].flag(),
                      .open_metrics = root["open_metrics"].flag()};
  if (const auto table = root.find("external_etcd")) read_external_etcd(*table, cluster);
  read_machines(root["machines"], cluster);
  read_run(root["run"], cluster);
  if (const auto zones = root.find("zones")) read_zones(*zones, cluster);
  document.refuse_unread_keys();
  return cluster;
}

std::string ClusterFile::text() const {
  const auto line = [](bool set, std::string_view key, const auto& value) {
    return fmt::format("{}{} = {}\n", set ? "" : "# ", key, value);
  };
  const u64 memory_mib = worker_memory_bytes != 0 ? worker_memory_bytes / MiB : 4096;
  std::string text = fmt::format(
      "# Copy this folder to every machine, and run `tickgrid node` on each.\n"
      "name = \"{}\"\nbase_port = {}\n"
      "insecure = {}  # true: no TLS and no tokens\n"
      "open_metrics = {}  # true: anybody on the network may read each role's /metrics\n\n"
      "[machines]\n# Once the run has begun, leave `all` and `etcd` as they are. Other machines may still join.\n"
      "all = {}\netcd = {}\ncoordinators = {}\ngateways = {}\nno_workers = {}\nno_store = {}\n"
      "# Only lasting machines are relied on to keep the run. Unless they are named here, they are those in "
      "`all`.\n{}\n"
      "[run]\ntick_ms = {}\ncutover = \"{}\"\nbalance = {}\nrepartition_every_s = {}\ncheckpoint_every_s = {}\n",
      name, base_port, insecure, open_metrics, machines, etcd, coordinators, gateways, no_workers, no_store,
      line(!lasting.empty(), "lasting", lasting), run.tick_ms, name_of(run.cutover), run.balance,
      run.repartition_every_s, run.checkpoint_every_s);
  text +=
      fmt::format("use_all_workers = {}  # true: keep no worker as a spare for lack of load\n", run.use_all_workers);
  text +=
      fmt::format("replicas = {}  # 2: two workers step each shard, so that losing one costs no tick\n", run.replicas);
  text += fmt::format("recovery = \"{}\"  # with one replica: \"rebuild\" a lost worker's shard, or \"rollback\"\n",
                      name_of(run.recovery));
  if (run.as_large) text += "as_large = true  # for testing; it must be the same on every machine\n";
  text += line(run.ticks.has_value(), "ticks", run.ticks.value_or(1000));
  text += line(workers_per_machine.has_value(), "workers_per_machine", workers_per_machine.value_or(1));
  text += line(threads.has_value(), "threads", threads.value_or(4));
  text += line(worker_memory_bytes != 0, "worker_memory", fmt::format("\"{}MiB\"", memory_mib));
  text += line(run.keep_every > 0, "keep_every", run.keep_every > 0 ? run.keep_every : 600);
  text += line(run.keep_every > 0, "keep_disk", fmt::format("\"{}MiB\"", double(run.keep_bytes) / MiB));
  const bool has_snapshots = !snapshots.folder.empty();
  text += line(has_snapshots, "snapshots",
               fmt::format("{:?}", has_snapshots ? snapshots.folder.string() : "/shared/snapshots"));
  text += line(has_snapshots, "snapshot_every_s", snapshots.every_s);
  if (has_beginning) text += "has_beginning = true  # the run starts from beginning-copy/\n";
  for (const Zone& zone : zones)
    text += fmt::format("\n[[zones]]\nname = {:?}\nmachines = {}\n", zone.name, zone.machines);
  if (external_etcd.empty()) return text;
  return text + fmt::format("\n[external_etcd]\nendpoints = {}\n", external_etcd) +
         line(!external_etcd_credentials.empty(), "credentials",
              fmt::format("{:?}", external_etcd_credentials.string()));
}

std::string ClusterFile::zone_of(const std::string& machine) const {
  for (const Zone& zone : zones) {
    if (place_of(machine, zone.machines)) return zone.name;
  }
  return "";
}

bool ClusterFile::is_lasting(const std::string& machine) const {
  return place_of(machine, lasting.empty() ? machines : lasting).has_value();
}

std::size_t ClusterFile::count_lasting_stores() const {
  return std::ranges::count_if(lasting.empty() ? machines : lasting,
                               [&](const std::string& machine) { return !place_of(machine, no_store); });
}

bool ClusterFile::keeps_imported_pages(const std::string& machine) const {
  Names stores = lasting.empty() ? machines : lasting;
  std::erase_if(stores, [&](const std::string& one) { return place_of(one, no_store).has_value(); });
  // The others may be meant to join later.
  std::ranges::stable_partition(stores, [&](const std::string& one) { return place_of(one, machines).has_value(); });
  return place_of(machine, stores).value_or(protocol::kCopies) < protocol::kCopies;
}

Address ClusterFile::address(const std::string& host, Port port, u32 offset) const {
  return net::join_address({host, std::uint16_t(base_port + raw(port) + offset)});
}

std::vector<Address> ClusterFile::addresses(const Names& hosts, Port port) const {
  std::vector<Address> all;
  for (const std::string& host : hosts) all.push_back(address(host, port));
  return all;
}

Path ClusterFile::credentials() const { return insecure ? Path() : folder / "credentials"; }

Path ClusterFile::etcd_credentials() const {
  if (external_etcd.empty()) return credentials();
  return external_etcd_credentials.empty() ? Path() : folder / external_etcd_credentials;
}

etcd::EtcdOptions ClusterFile::etcd_options() const {
  return {.endpoints = external_etcd.empty() ? addresses(etcd, Port::etcd_client) : external_etcd,
          .prefix = fmt::format("/tickgrid/{}/", name),
          .credentials = tls_from(etcd_credentials())};
}

std::vector<std::string> ClusterFile::gateway_urls() const {
  std::vector<std::string> urls;
  for (const Address& gateway : addresses(gateways, Port::http))
    urls.push_back((insecure ? "http://" : "https://") + gateway);
  return urls;
}

std::vector<net::HttpServer> ClusterFile::gateway_servers(const Path& token_file) const {
  std::vector<net::HttpServer> servers;
  for (const std::string& url : gateway_urls()) {
    servers.push_back(insecure ? net::HttpServer{url}
                               : net::HttpServer{url, read_token(token_file), tls_from(credentials())->authority});
  }
  return servers;
}

std::optional<u32> place_of(const std::string& name, const Names& names) {
  const auto found = std::ranges::find(names, name);
  return found == names.end() ? std::nullopt : std::optional<u32>(found - names.begin());
}

Names expand_names(const Names& patterns) {
  static const std::regex item(R"(([^,\[]*)\[([\d,-]+)\]([^,]*)|[^,]+)");
  Names names;
  for (const std::string& list : patterns) {
    for (std::sregex_iterator match(list.begin(), list.end(), item), end; match != end; ++match) {
      if (match->length(2) > 0) {
        expand_ranges(match->str(1), match->str(2), match->str(3), names);
      } else {
        names.push_back(match->str());
      }
    }
  }
  return names;
}

bool is_machine_name(std::string_view name) {
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_' || c == ':';
  };
  return !name.empty() && name.size() < 254 && std::ranges::all_of(name, allowed);
}

}  // namespace tickgrid::cluster
