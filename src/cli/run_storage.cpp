#include "cli/run_storage.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "etcd/executable.hpp"
#include "protocol/coordinator/stored_log.hpp"
#include "runtime/process/resources.hpp"

namespace tickgrid::cli {
namespace {

/// Long enough for members that have only just been started.
constexpr Duration kEtcdTimeout = 10s;

std::vector<Address> running_etcd(const RunFolder& run) {
  std::vector<Address> endpoints;
  const boost::json::value processes = boost::json::parse(runtime::read_required_file(run.path / "processes.json"));
  for (const boost::json::value& process : processes.as_array()) {
    if (process.at("role") == "etcd") endpoints.emplace_back(process.at("address").as_string());
  }
  return endpoints;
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

RunFolder existing_run(const Path& dir) {
  if (!std::filesystem::exists(scenario_copy_in(dir))) {
    throw UserError(fmt::format("{}: holds no run; name the --dir of an `up`", dir.string()));
  }
  return {std::filesystem::canonical(dir)};
}

}  // namespace

LogInspection inspect_log(const etcd::EtcdOptions& etcd) {
  const auto members = sample_members(etcd);
  LogInspection inspection;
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
  if (const auto readable = protocol::readable_log(members))
    inspection.log = protocol::StoredLog({}, readable->first, readable->second).state();
  return inspection;
}

protocol::RunState read_log(const etcd::EtcdOptions& etcd) {
  LogInspection inspection = inspect_log(etcd);
  if (!inspection.log)
    throw etcd::EtcdError(fmt::format("the log cannot be read: {}", fmt::join(inspection.damage, "; ")));
  return *std::move(inspection.log);
}

RunStorage::RunStorage(const Path& dir, Models models)
    : run_(existing_run(dir)), scenario_(load_scenario(scenario_copy_in(run_.path), models)) {
  if (runtime::FolderLock::is_held(run_.path)) {
    etcd_ = {.endpoints = running_etcd(run_), .credentials = tls_from(run_.etcd_credentials())};
    return;
  }
  const supervisor::Notify notify = [](const std::string& text) { fmt::print(stderr, "tickgrid: {}\n", text); };
  supervisor_.emplace(run_.path, lock_.emplace(run_.path), notify);
  etcd_ = start_local_etcd(run_, run_.identify(scenario_), etcd::find_etcd(), etcd::DamagedMember::is_left_alone,
                           ports_, *supervisor_, notify);
}

StoreFolders RunStorage::folders() const {
  StoreFolders folders;
  for (u32 id = 0; id < RunFolder::kStores; ++id) folders[RunFolder::machine_of_store(id)] = run_.store(id);
  return folders;
}

}  // namespace tickgrid::cli
