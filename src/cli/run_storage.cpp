#include "cli/run_storage.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <thread>

#include "io/process/resources.hpp"
#include "protocol/coordinator/stored_log.hpp"

namespace tickgrid {
namespace {

/// Long enough for members that have only just been started.
constexpr Duration kEtcdPatience = 10s;

std::vector<Address> running_etcd(const RunFolder& run) {
  std::vector<Address> endpoints;
  const boost::json::value processes = boost::json::parse(read_required_file(run.path / "processes.json"));
  for (const boost::json::value& process : processes.as_array()) {
    if (process.at("role") == "etcd") endpoints.emplace_back(process.at("address").as_string());
  }
  return endpoints;
}

RunFolder existing_run(const Path& dir) {
  if (!std::filesystem::exists(scenario_copy_in(dir))) {
    throw UserError(fmt::format("{}: holds no run; name the --dir of an `up`", dir.string()));
  }
  return {std::filesystem::canonical(dir)};
}

}  // namespace

RunState read_log(const EtcdOptions& etcd) {
  const Instant deadline = std::chrono::steady_clock::now() + kEtcdPatience;
  while (!EtcdAdmin(etcd).healthy() && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(50ms);
  const TransactionResult read = EtcdAdmin(etcd).transact({.expected_head = "", .read_all = true});
  return read.head ? StoredLog({}, decode<Head>(*read.head), read.contents).state() : RunState();
}

RunStorage::RunStorage(const Path& dir, Models models)
    : run_(existing_run(dir)), scenario_(load_scenario(scenario_copy_in(run_.path), models)) {
  if (FolderLock::is_held(run_.path)) {
    etcd_.endpoints = running_etcd(run_);
    return;
  }
  const Notify notify = [](const std::string& text) { fmt::print(stderr, "tickgrid: {}\n", text); };
  supervisor_.emplace(run_.path, lock_.emplace(run_.path), notify);
  etcd_.endpoints = start_local_etcd(run_, find_etcd(), ports_, *supervisor_, notify);
}

StoreFolders RunStorage::folders() const {
  StoreFolders folders;
  for (u32 id = 0; id < RunFolder::kStores; ++id) folders[RunFolder::machine_of_store(id)] = run_.store(id);
  return folders;
}

}  // namespace tickgrid
