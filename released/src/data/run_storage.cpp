#include "data/run_storage.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "etcd/disk.hpp"
#include "etcd/executable.hpp"
#include "os/resources.hpp"
#include "protocol/log/stored_log.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNoEtcd = "too few of etcd's members have data to start from, so the run cannot resume";

/// Long enough for members that have only just been started.
constexpr Duration kEtcdTimeout = 10s;
/// A fresh copy of a member must first sync all its files, on a disk that may be busy.
constexpr Duration kTimeForCopiesToStart = 30s;

etcd::EtcdOptions running_etcd(const cluster::RunFolder& run) {
  etcd::EtcdOptions etcd{.credentials = cluster::tls_from(run.etcd_credentials())};
  const boost::json::value processes = boost::json::parse(os::read_required_file(run.path / "processes.json"));
  for (const boost::json::value& process : processes.as_array()) {
    if (process.at("role") != "etcd") continue;
    const Address& endpoint = etcd.endpoints.emplace_back(process.at("address").as_string());
    etcd.sockets[endpoint] = run.etcd_socket(process.at("id").to_number<u32>());
  }
  return etcd;
}

/// Reads every member. It retries until all answer, or until kEtcdTimeout has passed.
std::vector<std::optional<protocol::MemberSample>> sample_members(const etcd::EtcdOptions& etcd) {
  const Instant deadline = std::chrono::steady_clock::now() + kEtcdTimeout;
  for (;; std::this_thread::sleep_for(50ms)) {
    auto members = etcd::EtcdAdmin(etcd).sample();
    const bool all_answer = std::ranges::all_of(members, &std::optional<protocol::MemberSample>::has_value);
    if (all_answer || std::chrono::steady_clock::now() >= deadline) return members;
  }
}

cluster::RunFolder existing_run(const Path& dir) {
  if (!std::filesystem::exists(scenario::scenario_copy_in(dir))) {
    throw UserError(fmt::format("{}: holds no run; name the --dir of an `up`", dir.string()));
  }
  return {std::filesystem::canonical(dir)};
}

}  // namespace

LogInspection inspect_log(const etcd::EtcdOptions& etcd, const StoreFolders& stores) {
  LogInspection inspection;
  // These are read first, since the stores of a live run go on to witness later entries.
  std::map<Path, std::pair<protocol::LogPosition, protocol::Provenance>> witnessed;
  for (const auto& [machine, folder] : stores) {
    const std::string file = os::read_file(folder / protocol::kWitnessFile).value_or("");
    const auto bytes = std::as_bytes(std::span(file));
    if (const auto position = protocol::parse_witness_file(bytes)) {
      witnessed[folder] = {*position, protocol::provenance_in_witness_file(bytes).value()};
    } else {
      inspection.unread_witnesses.push_back(folder / protocol::kWitnessFile);
    }
  }
  const auto members = sample_members(etcd);
  for (std::size_t member = 0; member < members.size(); ++member) {
    if (!members[member]) {
      inspection.silent.push_back(etcd.endpoints[member]);
    } else if (const std::string damage = find_damage(members, member); !damage.empty()) {
      inspection.damage.push_back(fmt::format("etcd member {} at {} {}", member, etcd.endpoints[member], damage));
    } else {
      inspection.sound.push_back(etcd.endpoints[member]);
    }
  }
  if (members.size() - inspection.silent.size() < protocol::members_needed(members.size()))
    throw etcd::EtcdError(fmt::format("no answer from {}", fmt::join(inspection.silent, ", ")));
  const auto readable = protocol::readable_log(members);
  if (!readable) return inspection;
  const protocol::StoredLog log({}, readable->first, readable->second);
  inspection.log = log.state();
  inspection.run = log.run();
  for (const protocol::StoredLog::Link& link : log.links()) inspection.entries.push_back(link.entry);
  for (const auto& [folder, witness] : witnessed) {
    const auto& [position, provenance] = witness;
    if (!log.contradicts(position, provenance)) continue;
    inspection.forgotten.push_back(fmt::format(
        "etcd has lost or changed entry {} of the log, which {} has witnessed; restore it from its newest disk",
        raw(position.index), folder.string()));
  }
  return inspection;
}

LogInspection inspect_sound_log(const etcd::EtcdOptions& etcd, const StoreFolders& stores) {
  LogInspection inspection = inspect_log(etcd, stores);
  if (!inspection.forgotten.empty()) throw etcd::EtcdError(inspection.forgotten.front());
  if (!inspection.log)
    throw etcd::EtcdError(fmt::format("the log cannot be read: {}", fmt::join(inspection.damage, "; ")));
  return inspection;
}

protocol::RunState read_log(const etcd::EtcdOptions& etcd, const StoreFolders& stores) {
  return inspect_sound_log(etcd, stores).log.value();
}

RunStorage::RunStorage(const Path& dir, scenario::Models models)
    : run_(existing_run(dir)), scenario_(scenario::load_scenario(scenario::scenario_copy_in(run_.path), models)) {
  if (os::FolderLock::is_held(run_.path)) {
    etcd_ = running_etcd(run_);
    return;
  }
  const supervisor::RunIdentity identity = run_.identify(scenario_);
  const cluster::RunFolder copy{fs::canonical(scratch_.emplace().path())};
  std::map<u32, etcd::WalSummary> logs;
  for (u32 id = 0; id < cluster::RunFolder::kEtcdMembers; ++id) {
    if (auto log = copy_member(id, copy)) logs[id] = *std::move(log);
  }
  require_undisturbed();
  // Members that are all empty would found a new cluster, whose log says that nothing was ever saved.
  if (2 * logs.size() <= cluster::RunFolder::kEtcdMembers) {
    etcd_disks_.fail(kNoEtcd);
    return;
  }
  compare_logs(logs);
  // How the copies come to an agreement is of no concern to the operator.
  const supervisor::Notify ignore = [](const std::string& /*text*/) {};
  supervisor_.emplace(copy.path, scratch_->lock(), ignore);
  etcd_ = cluster::start_local_etcd(copy, identity, etcd::find_etcd(), etcd::DamagedMember::is_left_alone, ports_,
                                    etcd_guards_, *supervisor_, ignore, false,
                                    [this](std::size_t id) { has_bad_data_[id] = true; });
  const Instant deadline = std::chrono::steady_clock::now() + kTimeForCopiesToStart;
  for (const auto& [id, log] : logs) {
    while (etcd_disks().sound && !etcd::EtcdAdmin(etcd_).status(id) && std::chrono::steady_clock::now() < deadline)
      std::this_thread::sleep_for(50ms);
  }
}

std::optional<etcd::WalSummary> RunStorage::copy_member(u32 id, const cluster::RunFolder& copy) try {
  const Path from = run_.etcd(id);
  const Path to = os::create_writable_folder(copy.etcd(id));
  if (!etcd::EtcdDisk(from).has_data()) {
    etcd_disks_.lines.push_back(fmt::format("missing: the data of etcd member {}, in {}", id, from.string()));
    return std::nullopt;
  }
  for (auto entry = fs::recursive_directory_iterator(from); entry != fs::end(entry); ++entry) {
    const Path name = entry->path().lexically_relative(from);
    if (name.string().starts_with("set-aside-")) {
      entry.disable_recursion_pending();
    } else if (entry->is_directory()) {
      fs::create_directory(to / name);
    } else if (entry->is_regular_file() && name.extension() != ".tmp") {
      fs::copy_file(entry->path(), to / name);
    }
  }
  if (!etcd::EtcdDisk(to).has_database())
    etcd_disks_.fail(fmt::format("damaged: the database in {} is gone or empty", from.string()));
  etcd::WalSummary log = etcd::EtcdDisk(to).read_log();
  if (log.damage.empty()) return log;
  etcd_disks_.fail(fmt::format("damaged: the write-ahead log in {}, at {}", from.string(), log.damage));
  return std::nullopt;
} catch (const fs::filesystem_error& error) {
  throw UserError(fmt::format("cannot copy etcd's data to read it; is there room in TMPDIR? ({})", error.what()));
}

// Any stop or crash can leave one member behind the others, but never a majority.
void RunStorage::compare_logs(const std::map<u32, etcd::WalSummary>& logs) {
  etcd::RaftPosition committed;
  for (const auto& [id, log] : logs) committed = std::max(committed, log.committed);
  // etcd itself ends a file after a record when it mends a torn write, but its database then has no later entry.
  const auto has_applied_more = [&](u32 id, const etcd::WalSummary& log) {
    return fs::file_size(log.end.file) == log.end.frame &&
           etcd::EtcdDisk(run_.etcd(id)).applied_index() > log.position.index;
  };
  std::size_t whole = 0;
  for (const auto& [id, log] : logs) {
    const std::string name = "the write-ahead log in " + run_.etcd(id).string();
    if (log.position >= committed) {
      ++whole;
    } else if (etcd::looks_truncated(log) || has_applied_more(id, log)) {
      etcd_disks_.fail(fmt::format("damaged: {} has lost its end", name));
    } else {
      etcd_disks_.lines.push_back(
          fmt::format("behind: {} ends at entry {} of {}", name, log.position.index, committed.index));
    }
  }
  if (2 * whole <= cluster::RunFolder::kEtcdMembers) etcd_disks_.fail("only one copy left: the end of etcd's log");
}

AuditReport RunStorage::etcd_disks() const {
  AuditReport report = etcd_disks_;
  for (u32 id = 0; id < cluster::RunFolder::kEtcdMembers; ++id) {
    if (has_bad_data_[id]) report.fail(fmt::format("damaged: etcd cannot start from {}", run_.etcd(id).string()));
  }
  return report;
}

const etcd::EtcdOptions& RunStorage::etcd() const {
  if (!has_etcd()) throw etcd::EtcdError(kNoEtcd);
  return etcd_;
}

void RunStorage::require_undisturbed() const {
  if (!scratch_ || !os::FolderLock::is_held(run_.path)) return;
  throw UserError(fmt::format("{}: the run was started while it was being read; try again", run_.path.string()));
}

StoreFolders RunStorage::folders() const {
  StoreFolders folders;
  for (u32 id = 0; id < cluster::RunFolder::kStores; ++id)
    folders[cluster::RunFolder::machine_of_store(id)] = run_.store(id);
  return folders;
}

}  // namespace tickgrid::data
