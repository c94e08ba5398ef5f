// The log and the stores' folders of an `up`, for commands that read them whether or not it is running.
#pragma once

#include "cli/audit.hpp"
#include "cli/local_cluster.hpp"
#include "io/etcd.hpp"

namespace tickgrid {

struct LogReading {
  /// Nothing if no member has a sound copy of some part of it.
  std::optional<RunState> log;
  /// A sentence for each member that is damaged, and the endpoints of those that could not be checked.
  std::vector<std::string> damage;
  std::vector<Address> silent;
  std::vector<Address> sound;
};

/// Reads and checks every member's copy. Throws an EtcdError if too few members answer.
LogReading inspect_log(const EtcdOptions& etcd);
/// The same, but it also throws if the log cannot be read.
RunState read_log(const EtcdOptions& etcd);

class RunStorage {
 public:
  /// If the run is down, its etcd is started for as long as this lives. A store is not: it would change its folder.
  RunStorage(const Path& dir, Models models);

  const Scenario& scenario() const { return scenario_; }
  const EtcdOptions& etcd() const { return etcd_; }
  StoreFolders folders() const;

 private:
  RunFolder run_;
  Scenario scenario_;
  std::optional<FolderLock> lock_;
  PortBook ports_;
  std::optional<Supervisor> supervisor_;
  EtcdOptions etcd_;
};

}  // namespace tickgrid
