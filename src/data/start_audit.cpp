#include "data/start_audit.hpp"

#include <fmt/format.h>

#include <thread>

#include "cluster/folders/beginning_folder.hpp"
#include "cluster/folders/begun_mark.hpp"
#include "etcd/files/disk.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> find_etcd_faults(const Path& folder) try {
  const etcd::EtcdDisk disk(folder);
  if (!disk.has_data()) return {};
  if (!disk.has_database()) return {fmt::format("damaged: the database in {} is gone or empty", folder.string())};
  std::vector<std::string> faults;
  if (const std::string rot = disk.find_rot(); !rot.empty())
    faults.push_back(fmt::format("damaged: {} {}", folder.string(), rot));
  for (const Path& file : disk.find_unsound_small_files())
    faults.push_back(fmt::format("{}: {}", fs::exists(file) ? "damaged" : "missing", file.string()));
  return faults;
} catch (const std::exception& error) {
  return {fmt::format("unreadable: {} ({})", folder.string(), error.what())};
}

}  // namespace

void audit_owner_files(const Path& folder, AuditReport& report) {
  for (const Path& file : supervisor::find_damaged_owner_files(folder)) report.fail("damaged: " + file.string());
}

void audit_owner(const Path& folder, const supervisor::FolderOwner& owner, AuditReport& report) try {
  audit_owner_files(folder, report);
  supervisor::refuse_other_owner(folder, owner);
} catch (const UserError& error) {
  report.fail(error.what());
}

void audit_etcd_folder(const Path& folder, AuditReport& report) {
  const std::vector<std::string> first = find_etcd_faults(folder);
  if (first.empty()) return;
  // A running member may have been replacing its files.
  std::this_thread::sleep_for(200ms);
  for (const std::string& fault : find_etcd_faults(folder)) {
    if (std::ranges::count(first, fault) > 0 && std::ranges::count(report.lines, fault) == 0) report.fail(fault);
  }
}

void audit_beginning(const Path& run_folder, std::span<const Path> begun_marks, AuditReport& report) try {
  const Path folder = cluster::beginning_in(run_folder);
  if (!fs::exists(folder) || !cluster::refusal_to_begin(begun_marks).empty()) return;
  for (const protocol::ChunkRef& chunk : cluster::chunks_of(cluster::read_beginning(folder)))
    cluster::read_chunk(folder, chunk);
} catch (const UserError& error) {
  report.fail(error.what());
}

}  // namespace tickgrid::data
