#include <fmt/format.h>

#include "cli/machine_roles.hpp"
#include "cli/run_storage.hpp"
#include "io/process.hpp"
#include "io/process/resources.hpp"

namespace tickgrid {
namespace {

/// If the same tick is still the saved one after the files are open, then no store had a reason to delete any.
AuditReport audit_saved(const EtcdOptions& etcd, const StoreFolders& folders, const Scenario& scenario) {
  for (RunState log = read_log(etcd);;) {
    const Audit opened(log, folders);
    const Tick saved = log.saved_tick();
    log = read_log(etcd);
    if (log.saved_tick() == saved) return opened.report(*scenario.kernel);
  }
}

AuditReport audit(EtcdOptions etcd, const StoreFolders& folders, const Scenario& scenario) try {
  const LogReading reading = inspect_log(etcd);
  // Reading one member is quicker, and the log must be read twice before a live run saves again.
  if (!reading.sound.empty()) etcd.endpoints = {reading.sound.front()};
  AuditReport report = reading.log ? audit_saved(etcd, folders, scenario) : audit_files(folders);
  for (const Address& member : reading.silent) report.lines.push_back(fmt::format("not checked: etcd at {}", member));
  for (const std::string& damage : reading.damage) report.fail("damaged: " + damage);
  if (!reading.log) report.fail("etcd has no sound copy of the log, so whether any chunk is missing is unknown");
  return report;
} catch (const EtcdError& error) {
  AuditReport report = audit_files(folders);
  report.fail(fmt::format("etcd does not answer ({}), so whether any chunk is missing is unknown", error.what()));
  return report;
}

/// A machine that runs no coordinator may have the index alone.
AuditReport with_imported_pages(AuditReport report, const Scenario& scenario) {
  const auto& imported = scenario.kernel->imported;
  if (!imported || imported->lacks_pages()) return report;
  if (const std::string damage = find_damage(imported->files()); !damage.empty()) report.fail("damaged: " + damage);
  return report;
}

AuditReport audit_local_run(const Path& dir, Models models) {
  const RunStorage run(dir, models);
  return with_imported_pages(audit(run.etcd(), run.folders(), run.scenario()), run.scenario());
}

AuditReport audit_machines(const VerifyArguments& verify, Models models) {
  const ClusterFile cluster = ClusterFile::load(verify.cluster);
  StoreFolders folders;
  for (const Path& data : verify.data) folders[DataFolder{data}.machine()] = DataFolder{data}.store();
  const Scenario scenario = load_scenario(scenario_copy_in(cluster.folder), models);
  return with_imported_pages(audit(cluster.etcd_options(), folders, scenario), scenario);
}

}  // namespace

int run(const VerifyArguments& verify, Models models) {
  raise_descriptor_limit();
  const AuditReport report = verify.dir.empty() ? audit_machines(verify, models) : audit_local_run(verify.dir, models);
  fmt::print("{}\n{}\n", fmt::join(report.lines, "\n"), report.sound ? "sound" : "NOT SOUND");
  return report.sound ? 0 : 1;
}

}  // namespace tickgrid
