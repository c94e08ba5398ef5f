// The log and the stores' folders of an `up`, for commands that read them whether or not it is running.
#pragma once

#include <array>
#include <atomic>

#include "cluster/local_cluster.hpp"
#include "data/audit.hpp"
#include "etcd/admin.hpp"
#include "etcd/wal.hpp"
#include "os/scratch_folder.hpp"

namespace tickgrid::data {

struct LogInspection {
  /// Nothing if no member has a sound copy of some part of it.
  std::optional<protocol::RunState> log;
  /// A sentence for each member that is damaged, and the endpoints of those that could not be checked.
  std::vector<std::string> damage;
  std::vector<Address> silent;
  std::vector<Address> sound;
  /// A sentence for each store that has witnessed an entry which the log lacks.
  std::vector<std::string> forgotten;
  /// The stores' witness files that are missing or damaged, and so could not be compared with it.
  std::vector<Path> unread_witnesses;
  protocol::RunId run{};
  /// Those that are not archived yet.
  std::vector<protocol::Entry> entries;
};

/// Reads and checks every member's copy, and compares the log with what these stores have witnessed. Throws an
/// EtcdError if too few members answer.
LogInspection inspect_log(const etcd::EtcdOptions& etcd, const StoreFolders& stores);
/// The same, but it also throws if the log cannot be read, or has gone back.
LogInspection inspect_sound_log(const etcd::EtcdOptions& etcd, const StoreFolders& stores);
protocol::RunState read_log(const etcd::EtcdOptions& etcd, const StoreFolders& stores);

class RunStorage {
 public:
  /// If the run is down, a copy of its etcd runs for as long as this lives. Nothing in the run's folder changes.
  RunStorage(const Path& dir, scenario::Models models);

  const Scenario& scenario() const { return scenario_; }
  /// Whether enough members have data to start from. If not, etcd() throws an EtcdError.
  bool has_etcd() const { return !etcd_.endpoints.empty(); }
  const etcd::EtcdOptions& etcd() const;
  StoreFolders folders() const;
  /// What is wrong with the disks of etcd's members, if the run is down. The copies mend themselves as they run, so
  /// what they answer cannot show this. It is complete once all have answered.
  AuditReport etcd_disks() const;
  /// Throws a UserError if the run was down and has been started, so that what was read of it may not fit together.
  void require_undisturbed() const;

 private:
  /// Returns the copy's log, if the member can start from it.
  std::optional<etcd::WalSummary> copy_member(u32 id, const cluster::RunFolder& copy);
  void compare_logs(const std::map<u32, etcd::WalSummary>& logs);

  cluster::RunFolder run_;
  Scenario scenario_;
  AuditReport etcd_disks_;
  std::array<std::atomic<bool>, cluster::RunFolder::kEtcdMembers> has_bad_data_{};
  std::optional<os::ScratchFolder> scratch_;
  net::PortReservations ports_;
  cluster::EtcdGuards etcd_guards_;
  std::optional<supervisor::Supervisor> supervisor_;
  etcd::EtcdOptions etcd_;
};

}  // namespace tickgrid::data
