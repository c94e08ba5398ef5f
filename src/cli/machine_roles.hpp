// One machine's part of a cluster of many.
#pragma once

#include "cli/commands.hpp"
#include "cli/launcher.hpp"
#include "cli/worker_layout.hpp"
#include "etcd/member_proxy.hpp"
#include "runtime/process/ports.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::cli {

/// The folder of a `node`.
struct DataFolder {
  Path path;

  Path store() const { return path / "store"; }
  Path etcd() const { return path / "etcd"; }

  /// The machine that the folder belongs to. Throws a UserError if it does not say.
  std::string machine() const;
};

class MachineRoles {
 public:
  /// Checks the arguments, credentials, ports and data folder, and throws a UserError if any is wrong. Nothing runs
  /// until start().
  MachineRoles(const NodeArguments& node, const ClusterFile& cluster, const Scenario& scenario,
               supervisor::Notify notify);

  /// False, with nothing started, if the machine is not in the cluster file and etcd has not given it a number yet.
  bool start();

  void drain_workers();
  bool any_worker_runs() const { return supervisor_.any_worker_runs(); }

 private:
  std::optional<u32> number();
  void reserve_ports();
  Address listen(Port port, u32 offset = 0) const;
  Address on_loopback(Port port, u32 offset = 0) const;
  Address metrics(Port port, u32 offset = 0) const;
  RoleArguments role(u32 id, Port port, u32 offset = 0) const;
  void start_etcd(u32 etcd_index);
  void start_coordinator(u32 id);

  const ClusterFile& cluster_;
  supervisor::RunIdentity run_;
  supervisor::Notify notify_;
  std::string name_;
  std::string zone_;
  WorkerLayout workers_;
  Path etcd_program_;
  bool trusts_etcd_disk_;
  DataFolder data_;
  runtime::FolderLock lock_;
  runtime::PortReservations ports_;
  std::optional<etcd::MemberProxy> etcd_client_proxy_;
  std::optional<etcd::MemberProxy> etcd_peer_proxy_;
  supervisor::Supervisor supervisor_;
  Launcher launcher_{supervisor_};
  bool said_it_waits_ = false;
};

}  // namespace tickgrid::cli
