// The log and the stores' folders of an `up`, for commands that read them whether or not it is running.
#pragma once

#include "cli/audit.hpp"
#include "cli/local_cluster.hpp"
#include "etcd/admin.hpp"

namespace tickgrid::cli {

struct LogInspection {
  /// Nothing if no member has a sound copy of some part of it.
  std::optional<protocol::RunState> log;
  /// A sentence for each member that is damaged, and the endpoints of those that could not be checked.
  std::vector<std::string> damage;
  std::vector<Address> silent;
  std::vector<Address> sound;
};

/// Reads and checks every member's copy. Throws an EtcdError if too few members answer.
LogInspection inspect_log(const etcd::EtcdOptions& etcd);
/// The same, but it also throws if the log cannot be read.
protocol::RunState read_log(const etcd::EtcdOptions& etcd);

class RunStorage {
 public:
  /// If the run is down, its etcd is started, and runs for as long as this object lives. The stores are not started,
  /// because they would change their folders.
  RunStorage(const Path& dir, Models models);

  const Scenario& scenario() const { return scenario_; }
  const etcd::EtcdOptions& etcd() const { return etcd_; }
  StoreFolders folders() const;

 private:
  RunFolder run_;
  Scenario scenario_;
  std::optional<runtime::FolderLock> lock_;
  runtime::PortReservations ports_;
  std::optional<supervisor::Supervisor> supervisor_;
  etcd::EtcdOptions etcd_;
};

}  // namespace tickgrid::cli
