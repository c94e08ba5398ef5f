#include <fmt/format.h>

#include "cli/machine_roles.hpp"
#include "cli/run_storage.hpp"
#include "runtime/process.hpp"
#include "runtime/process/resources.hpp"

namespace tickgrid::cli {
namespace {

/// A live run deletes old checkpoints. So this opens the files, and starts again if another tick has been saved
/// meanwhile.
AuditReport audit_saved(const etcd::EtcdOptions& etcd, const StoreFolders& folders, const Scenario& scenario) {
  for (protocol::RunState log = read_log(etcd);;) {
    const Audit opened(log, folders);
    const Tick saved = log.saved_tick();
    log = read_log(etcd);
    if (log.saved_tick() == saved) return opened.report(*scenario.kernel);
  }
}

AuditReport audit(etcd::EtcdOptions etcd, const StoreFolders& folders, const Scenario& scenario) {
  const LogInspection inspection = inspect_log(etcd);
  // Reading one member is quicker, and the log must be read twice before a live run saves again.
  if (!inspection.sound.empty()) etcd.endpoints = {inspection.sound.front()};
  AuditReport report = inspection.log ? audit_saved(etcd, folders, scenario) : audit_files(folders);
  for (const Address& member : inspection.silent)
    report.lines.push_back(fmt::format("not checked: etcd at {}", member));
  for (const std::string& damage : inspection.damage) report.fail("damaged: " + damage);
  if (!inspection.log) report.fail("etcd has no sound copy of the log, so whether any chunk is missing is unknown");
  return report;
}

AuditReport audit_without_etcd(const StoreFolders& folders, const etcd::EtcdError& error) {
  AuditReport report = audit_files(folders);
  report.lines.push_back(
      fmt::format("etcd does not answer ({}), so whether any chunk is missing is unknown", error.what()));
  report.complete = false;
  return report;
}

/// Also checks the imported pages, if this machine has them. One that runs no coordinator may have only their index.
AuditReport with_imported_pages(AuditReport report, const Scenario& scenario) {
  const auto& imported = scenario.kernel->imported;
  if (!imported || imported->lacks_pages()) return report;
  if (const std::string damage = find_damage(imported->files()); !damage.empty()) report.fail("damaged: " + damage);
  return report;
}

AuditReport audit_local_run(const Path& dir, Models models) {
  const RunStorage run(dir, models);
  try {
    return with_imported_pages(audit(run.etcd(), run.folders(), run.scenario()), run.scenario());
  } catch (const etcd::EtcdError& error) {
    // Either `up` or this command has started the members, so their silence is a fault.
    AuditReport report = audit_without_etcd(run.folders(), error);
    report.sound = false;
    return with_imported_pages(std::move(report), run.scenario());
  }
}

AuditReport audit_machines(const VerifyArguments& verify, Models models) {
  const ClusterFile cluster = ClusterFile::load(verify.cluster);
  StoreFolders folders;
  for (const Path& data : verify.data) folders[DataFolder{data}.machine()] = DataFolder{data}.store();
  const Scenario scenario = load_scenario(scenario_copy_in(cluster.folder), models);
  try {
    return with_imported_pages(audit(cluster.etcd_options(), folders, scenario), scenario);
  } catch (const etcd::EtcdError& error) {
    return with_imported_pages(audit_without_etcd(folders, error), scenario);
  }
}

}  // namespace

int run(const VerifyArguments& verify, Models models) {
  runtime::raise_descriptor_limit();
  const AuditReport report = verify.dir.empty() ? audit_machines(verify, models) : audit_local_run(verify.dir, models);
  const auto conclude = [&](std::string_view verdict, int exit_status) {
    fmt::print("{}\n{}\n", fmt::join(report.lines, "\n"), verdict);
    return exit_status;
  };
  if (!report.sound) return conclude("NOT SOUND", 1);
  if (!report.complete) return conclude("no damage found; for a complete check, start the cluster's nodes first", 3);
  return conclude("sound", 0);
}

}  // namespace tickgrid::cli
