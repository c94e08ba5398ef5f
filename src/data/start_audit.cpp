#include "data/start_audit.hpp"

#include <fmt/format.h>

#include "cluster/beginning_folder.hpp"
#include "cluster/begun_mark.hpp"
#include "etcd/disk.hpp"

namespace tickgrid::data {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> find_etcd_faults(const Path& folder) {
  const etcd::EtcdDisk disk(folder);
  if (!disk.has_data()) return {};
  if (!disk.has_database()) return {fmt::format("damaged: the database in {} is gone or empty", folder.string())};
  std::vector<std::string> faults;
  if (const std::string rot = disk.find_rot(); !rot.empty())
    faults.push_back(fmt::format("damaged: {} {}", folder.string(), rot));
  for (const Path& file : disk.find_unsound_small_files())
    faults.push_back(fmt::format("{}: {}", fs::exists(file) ? "damaged" : "missing", file.string()));
  return faults;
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
  // A running etcd may delete a file between the listing and the reading.
  for (const bool is_last_try : {false, true}) {
    try {
      for (const std::string& fault : find_etcd_faults(folder)) {
        if (std::ranges::count(report.lines, fault) == 0) report.fail(fault);
      }
      return;
    } catch (const std::exception& error) {
      if (is_last_try) report.doubt(fmt::format("not checked: {} ({})", folder.string(), error.what()));
    }
  }
}

void audit_beginning(const Path& run_folder, std::span<const Path> begun_marks, AuditReport& report) try {
  const Path folder = cluster::beginning_in(run_folder);
  if (!fs::exists(folder) || !cluster::refusal_to_begin(begun_marks).empty()) return;
  const protocol::Manifest checkpoint = cluster::read_beginning(folder).checkpoint.value_or(protocol::Manifest{});
  for (const protocol::CheckpointChunk& chunk : checkpoint.chunks) {
    if (chunk.ref.size > 0) cluster::read_chunk(folder, chunk.ref);
  }
} catch (const UserError& error) {
  report.fail(error.what());
}

}  // namespace tickgrid::data
