#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "cli/audit.hpp"
#include "cli/local_cluster.hpp"
#include "cli/machine_roles.hpp"
#include "io/process.hpp"
#include "io/process/resources.hpp"
#include "protocol/coordinator/stored_log.hpp"

namespace tickgrid {
namespace {

/// Long enough for members that have only just been started.
constexpr Duration kEtcdPatience = 10s;

RunState read_log(const EtcdOptions& etcd) {
  const Instant deadline = std::chrono::steady_clock::now() + kEtcdPatience;
  while (!EtcdAdmin(etcd).healthy() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(50ms);
  const TransactionResult read = EtcdAdmin(etcd).transact({.expected_head = "", .read_all = true});
  return read.head ? StoredLog({}, decode<Head>(*read.head), read.contents).state() : RunState();
}

AuditReport audit(const EtcdOptions& etcd, const StoreFolders& folders, const Scenario& scenario) try {
  // If the same tick is still the saved one after the files are open, then no store had a reason to delete any.
  for (RunState log = read_log(etcd);;) {
    const Audit opened(log, folders);
    const Tick saved = log.saved_tick();
    log = read_log(etcd);
    if (log.saved_tick() == saved) return opened.report(*scenario.kernel);
  }
} catch (const EtcdError& error) {
  AuditReport report = audit_files(folders);
  report.fail(fmt::format("etcd does not answer ({}), so whether any chunk is missing is unknown", error.what()));
  return report;
}

std::vector<Address> running_etcd(const RunFolder& run) {
  std::vector<Address> endpoints;
  const boost::json::value processes = boost::json::parse(read_required_file(run.path / "processes.json"));
  for (const boost::json::value& process : processes.as_array()) {
    if (process.at("role") == "etcd") endpoints.emplace_back(process.at("address").as_string());
  }
  return endpoints;
}

AuditReport audit_local_run(const Path& dir, Models models) {
  if (!std::filesystem::exists(scenario_copy_in(dir))) {
    throw UserError(fmt::format("{}: holds no run; name the --dir of an `up`", dir.string()));
  }
  const RunFolder run{std::filesystem::canonical(dir)};
  const Scenario scenario = load_scenario(scenario_copy_in(run.path), models);
  StoreFolders folders;
  for (u32 id = 0; id < RunFolder::kStores; ++id) folders[RunFolder::machine_of_store(id)] = run.store(id);
  if (FolderLock::is_held(run.path)) return audit({running_etcd(run)}, folders, scenario);

  // Only etcd is started. A store would mend its folder while we looked.
  const Notify notify = [](const std::string& text) { fmt::print(stderr, "tickgrid: {}\n", text); };
  const FolderLock lock(run.path);
  PortBook ports;
  Supervisor supervisor(run.path, lock, notify);
  return audit({start_local_etcd(run, find_etcd(), ports, supervisor, notify)}, folders, scenario);
}

AuditReport audit_machines(const VerifyArguments& verify, Models models) {
  const ClusterFile cluster = ClusterFile::load(verify.cluster);
  StoreFolders folders;
  for (const Path& data : verify.data) folders[DataFolder{data}.machine()] = DataFolder{data}.store();
  return audit(cluster.etcd_options(), folders, load_scenario(scenario_copy_in(cluster.folder), models));
}

}  // namespace

int run(const VerifyArguments& verify, Models models) {
  raise_descriptor_limit();
  const AuditReport report = verify.dir.empty() ? audit_machines(verify, models) : audit_local_run(verify.dir, models);
  fmt::print("{}\n{}\n", fmt::join(report.lines, "\n"), report.sound ? "sound" : "NOT SOUND");
  return report.sound ? 0 : 1;
}

}  // namespace tickgrid
