// The log and the stores' folders of an `up`, for commands that read them whether or not it is running.
#pragma once

#include "cli/audit.hpp"
#include "cli/local_cluster.hpp"
#include "io/etcd.hpp"

namespace tickgrid {

/// Throws an EtcdError if etcd does not answer.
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
