#include <fmt/format.h>

#include <thread>

#include "cli/operate.hpp"
#include "cluster/folders/store_folder.hpp"
#include "cluster/machine_roles.hpp"
#include "data/run_storage.hpp"
#include "data/snapshots/snapshot_index.hpp"
#include "data/snapshots/snapshot_source.hpp"
#include "data/start_audit.hpp"
#include "data/store_remains.hpp"
#include "etcd/member/scrubber.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"

namespace tickgrid::cli {
namespace {

constexpr Duration kStatusTimeout = 5s;

/// A live run deletes old checkpoints. So this opens the files, and starts again if another tick has been saved
/// meanwhile.
data::AuditReport audit_saved(const etcd::EtcdOptions& etcd, const data::StoreFolders& folders,
                              const Scenario& scenario) {
  for (protocol::RunState log = data::read_log(etcd, {});;) {
    const data::Audit opened(log, folders);
    const Tick saved = log.saved_tick();
    log = data::read_log(etcd, {});
    if (log.saved_tick() == saved) return opened.report(*scenario.kernel);
  }
}

void report_witnesses(const data::LogInspection& inspection, const data::StoreFolders& folders,
                      data::AuditReport& report) {
  for (const std::string& forgotten : inspection.forgotten) report.fail(forgotten);
  for (const Path& file : inspection.unread_witnesses) {
    report.complete = false;
    if (std::filesystem::exists(file)) {
      report.fail(fmt::format("damaged: {}", file.string()));
    } else {
      report.lines.push_back(fmt::format("missing: {}", file.string()));
    }
  }
  if (!folders.empty() && inspection.unread_witnesses.size() == folders.size())
    report.doubt("unknown: whether etcd has gone back, as no store here has witnessed its log");
}

void report_numbers(etcd::EtcdOptions etcd, const data::LogInspection& inspection, data::AuditReport& report) {
  etcd.endpoints = inspection.sound;
  for (std::size_t member = 0; member < etcd.endpoints.size(); ++member) {
    if (etcd::has_sound_numbers(etcd, member) == false)
      report.fail(fmt::format("damaged: the number that a machine has claimed, in etcd at {}", etcd.endpoints[member]));
  }
}

data::AuditReport audit(etcd::EtcdOptions etcd, const data::StoreFolders& folders, const Scenario& scenario) try {
  const data::LogInspection inspection = data::inspect_log(etcd, folders);
  // Reading one member is quicker, and the log must be read twice before a live run saves again.
  if (!inspection.sound.empty()) etcd.endpoints = {inspection.sound.front()};
  data::AuditReport report = inspection.log ? audit_saved(etcd, folders, scenario) : data::audit_files(folders);
  for (const Address& member : inspection.silent)
    report.lines.push_back(fmt::format("not checked: etcd at {}", member));
  if (!inspection.silent.empty() || folders.empty()) report.complete = false;
  report_witnesses(inspection, folders, report);
  report_numbers(etcd, inspection, report);
  for (const std::string& damage : inspection.damage) report.fail("damaged: " + damage);
  if (!inspection.log) report.fail("etcd has no sound copy of the log, so whether any chunk is missing is unknown");
  return report;
} catch (const etcd::EtcdError& error) {
  data::AuditReport report = data::audit_files(folders);
  report.doubt(fmt::format("etcd does not answer ({}), so whether any chunk is missing is unknown", error.what()));
  return report;
}

/// Also checks the imported pages, if this machine has them. One that runs no coordinator may have only their index.
data::AuditReport with_imported_pages(data::AuditReport report, const Scenario& scenario, bool coordinates) {
  const auto& imported = scenario.kernel->imported;
  if (!imported || (imported->lacks_pages() && !coordinates)) return report;
  if (const std::string damage = find_damage(imported->files()); !damage.empty()) report.fail("damaged: " + damage);
  return report;
}

void report_essentials(const data::StoreFolders& folders, const Scenario& scenario, scenario::Models models,
                       data::AuditReport& report) {
  for (const auto& [machine, folder] : folders) data::audit_essentials(folder, scenario, models, report);
}

void report_start_files(const cluster::RunFolder& run, data::AuditReport& report) {
  for (const Path& part : run.data_folders()) data::audit_owner_files(run.path / part, report);
  for (u32 id = 0; id < cluster::RunFolder::kEtcdMembers; ++id) data::audit_etcd_folder(run.etcd(id), report);
  data::audit_beginning(run.path, {{cluster::begun_mark_in(run.path)}}, report);
}

void report_start_files(const cluster::ClusterFile& cluster, const cluster::DataFolder& data, const Scenario& scenario,
                        data::AuditReport& report) {
  const auto run = supervisor::RunIdentity::of_cluster(cluster.name, scenario.fingerprint);
  data::audit_owner_files(data.path, report);
  // Only etcd knows the number of a machine that is not listed.
  if (const auto number = cluster::place_of(data.machine(), cluster.machines))
    data::audit_owner(data.store(), cluster::store_owner(*number, run), report);
  else
    data::audit_owner_files(data.store(), report);
  if (const auto member = cluster::place_of(data.machine(), cluster.etcd)) {
    data::audit_owner(data.etcd(), etcd::etcd_owner(*member, run), report);
    data::audit_etcd_folder(data.etcd(), report);
  }
  if (cluster::place_of(data.machine(), cluster.coordinators)) {
    const std::array marks{cluster::begun_mark_in(cluster.folder), cluster::begun_mark_in(data.path)};
    data::audit_beginning(cluster.folder, marks, report);
  }
}

data::AuditReport audit_local_run(const Path& dir, scenario::Models models) {
  const data::RunStorage run(dir, models);
  data::AuditReport report =
      run.has_etcd() ? audit(run.etcd(), run.folders(), run.scenario()) : data::audit_files(run.folders());
  report_essentials(run.folders(), run.scenario(), models, report);
  run.require_undisturbed();
  const data::AuditReport disks = run.etcd_disks();
  report.lines.insert(report.lines.end(), disks.lines.begin(), disks.lines.end());
  report.sound &= disks.sound;
  report_start_files({std::filesystem::canonical(dir)}, report);
  return with_imported_pages(std::move(report), run.scenario(), true);
}

/// Only a leader that hears the other machines can tell that they still exist.
data::AuditReport with_unseen_chunks(data::AuditReport report, const RunLocation& where) {
  if (report.unseen_chunks == 0) return report;
  cluster::GatewayClient gateway(gateways_of(where));
  const Instant deadline = std::chrono::steady_clock::now() + kStatusTimeout;
  std::optional<cluster::RunStatus> status = gateway.brief_status(kStatusTimeout);
  const auto vouches = [&] {
    return status && status->leader && status->saved_tick_is_held && status->missing_copies == 0;
  };
  // The stores speak of a tick that has just been saved in their next heartbeats.
  while (status && !vouches() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(50ms);
    status = gateway.brief_status(kStatusTimeout);
  }
  if (!vouches()) {
    report.doubt(
        fmt::format("unknown: whether {} chunks have any copy; none is here, and no leader vouches for all the others",
                    report.unseen_chunks));
  }
  return report;
}

data::AuditReport audit_machines(const VerifyArguments& verify, scenario::Models models) {
  const cluster::ClusterFile cluster = cluster::ClusterFile::load(verify.cluster);
  data::StoreFolders folders;
  bool coordinates = false;
  for (const Path& data : verify.data) {
    const std::string machine = cluster::DataFolder{data}.machine();
    if (!cluster::place_of(machine, cluster.no_store)) folders[machine] = cluster::DataFolder{data}.store();
    coordinates |= cluster::place_of(machine, cluster.coordinators).has_value();
  }
  const Scenario scenario = scenario::load_scenario(scenario::scenario_copy_in(cluster.folder), models);
  data::AuditReport report =
      with_unseen_chunks(audit(cluster.etcd_options(), folders, scenario), {.cluster = verify.cluster});
  report_essentials(folders, scenario, models, report);
  for (const Path& data : verify.data) report_start_files(cluster, {data}, scenario, report);
  return with_imported_pages(std::move(report), scenario, coordinates);
}

data::AuditReport audit_snapshot(const Path& folder, scenario::Models models) {
  // Naming another kind of folder is a mistake, and no verdict.
  if (!data::is_snapshot(folder)) data::read_index(folder);
  data::AuditReport report;
  try {
    data::SnapshotSource snapshot(folder, models);
    const protocol::Excerpt excerpt = snapshot.excerpt(protocol::kAnyTick);
    report.lines.push_back(fmt::format("every file matches its checksum; there are {} inputs", excerpt.inputs.size()));
    const auto read = [&](const protocol::ChunkRef& chunk) { return snapshot.chunk(chunk); };
    if (excerpt.checkpoint)
      data::audit_checkpoint("saved", *excerpt.checkpoint, *snapshot.scenario().kernel, read, report);
    snapshot.require_complete();
    if (report.sound) data::audit_unchecked_tick(snapshot.scenario(), excerpt, report);
  } catch (const UserError& error) {
    report.fail(error.what());
  }
  return report;
}

data::AuditReport audit_named(const VerifyArguments& verify, scenario::Models models) {
  if (!verify.from.empty()) return audit_snapshot(verify.from, models);
  if (verify.dir.empty()) return audit_machines(verify, models);
  return data::is_snapshot(verify.dir) ? audit_snapshot(verify.dir, models) : audit_local_run(verify.dir, models);
}

/// The last line, and the exit status.
std::pair<std::string_view, int> verdict_on(const data::AuditReport& report) {
  if (!report.sound) return {"NOT SOUND", 1};
  if (!report.decided) return {"UNKNOWN", 3};
  return {report.complete ? "sound" : "sound as far as it was read; the rest is out of sight", 0};
}

}  // namespace

int run(const VerifyArguments& verify, scenario::Models models) {
  os::raise_descriptor_limit();
  const data::AuditReport report = audit_named(verify, models);
  const auto [verdict, exit_status] = verdict_on(report);
  fmt::print("{}\n{}\n", fmt::join(report.lines, "\n"), verdict);
  return exit_status;
}

}  // namespace tickgrid::cli
