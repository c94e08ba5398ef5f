// One machine's part of a cluster of many.
#pragma once

#include <thread>

#include "cluster/folders/begun_mark.hpp"
#include "cluster/folders/gateway_memory.hpp"
#include "cluster/launcher.hpp"
#include "cluster/settings/arguments.hpp"
#include "cluster/settings/worker_layout.hpp"
#include "etcd/member/member_service.hpp"
#include "etcd/ports/member_proxy.hpp"
#include "host/ending_watcher.hpp"
#include "net/metrics_relay.hpp"
#include "net/own_address.hpp"
#include "net/ports.hpp"
#include "protocol/codec.hpp"
#include "supervisor/folder_owner.hpp"

namespace tickgrid::cluster {

/// The folder of a `node`.
struct DataFolder {
  Path path;

  Path store() const { return path / "store"; }
  Path etcd() const { return path / "etcd"; }
  Path sockets() const { return path / "sockets.tmp"; }
  Path ending() const { return path / "ending"; }
  /// The id of the stop for which the node last exited.
  Path obeyed_stop() const { return path / "obeyed-stop"; }
  /// The copy of its GatewayMemory.
  Path synced_published() const { return path / "published.synced"; }

  /// The machine that the folder belongs to. Throws a UserError if it does not say.
  std::string machine() const;
};

class MachineRoles {
 public:
  /// Checks the arguments, credentials, ports and data folder, and throws a UserError if any is wrong. Nothing runs
  /// until start().
  MachineRoles(const NodeArguments& node, const ClusterFile& cluster, const Scenario& scenario,
               supervisor::Notify notify);

  /// False, with nothing started, if the machine is not in the cluster file and etcd has not given it a number yet,
  /// or while another machine answers to its name.
  bool start();

  const DataFolder& data() const { return data_; }
  /// Whether its roles go by an address from which it no longer reaches the others.
  bool has_moved() const { return own_address_ && own_address_->has_changed(); }
  void drain_workers() { supervisor_.drain_workers(); }
  bool any_worker_runs() const { return supervisor_.any_worker_runs(); }
  bool coordinates() const { return place_of(name_, cluster_.coordinators).has_value(); }
  bool has_store() const;
  /// A gateway cannot have links to all of a large cluster. The others learn of the run's end through their roles.
  bool may_poll_gateways() const;
  bool is_lasting() const { return cluster_.is_lasting(name_); }
  std::vector<Path> begun_marks() const { return {begun_mark_in(cluster_.folder), begun_mark_in(data_.path)}; }
  /// Returns whether the store has gone, with its chunks safe elsewhere. It must be called until then.
  bool drain_store() { return supervisor_.drain_store(); }
  /// Ends its member of etcd and its coordinator. It must be called until it returns nothing, which means that the
  /// others have been seen to go on without them. Until then it says what is lacking.
  std::optional<std::string> step_down();
  /// Whether too few other members answered at the last such call.
  bool is_etcd_silent() const { return is_etcd_silent_; }

 private:
  std::optional<u32> number();
  bool is_name_taken();
  const std::string& advertised() const { return own_address_ ? own_address_->host() : name_; }
  void reserve_ports();
  Address listen(Port port, u32 offset = 0) const;
  Address on_loopback(Port port, u32 offset = 0) const;
  Address metrics(Port port, u32 offset = 0) const;
  RoleArguments role(u32 id, Port port, u32 offset = 0) const;
  void start_etcd(u32 etcd_index);
  void start_coordinator(u32 id);
  bool has_lasting_role() const;
  Port lasting_port() const;
  void watch_for_ending();

  const ClusterFile& cluster_;
  supervisor::RunIdentity run_;
  u64 scenario_fingerprint_;
  supervisor::Notify notify_;
  std::string name_;
  /// Only for a machine that the cluster file does not list.
  std::optional<net::OwnAddress> own_address_;
  std::string zone_;
  u32 seat_ = 0;
  Path shared_cluster_file_;
  WorkerLayout workers_;
  Path etcd_program_;
  bool trusts_etcd_disk_;
  bool may_refound_etcd_;
  bool keeps_stops_;
  DataFolder data_;
  os::FolderLock lock_;
  net::PortReservations ports_;
  std::optional<etcd::EtcdServiceOptions> etcd_member_;
  std::optional<etcd::MemberProxy> etcd_client_proxy_;
  std::optional<etcd::MemberProxy> etcd_peer_proxy_;
  std::optional<etcd::MemberDialler> etcd_dialler_;
  std::optional<net::MetricsRelay> etcd_metrics_relay_;
  std::jthread external_etcd_watch_;
  std::optional<host::EndingWatcher> ending_watcher_;
  std::optional<GatewayMemory> gateway_memory_;
  supervisor::Supervisor supervisor_;
  Launcher launcher_{supervisor_};
  bool is_etcd_silent_ = false;
  bool said_it_waits_ = false;
  Instant name_taken_until_{};
  /// The first head of the log that was read after its coordinator had ended.
  std::optional<protocol::Head> head_at_parting_;
};

}  // namespace tickgrid::cluster
