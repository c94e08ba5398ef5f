// A whole cluster on this machine, on loopback, with everything that it keeps in one folder.
#pragma once

#include <list>
#include <map>

#include "cluster/folders/beginning_folder.hpp"
#include "cluster/folders/gateway_memory.hpp"
#include "cluster/launcher.hpp"
#include "cluster/settings/arguments.hpp"
#include "cluster/settings/worker_layout.hpp"
#include "etcd/member/member_service.hpp"
#include "etcd/ports/member_proxy.hpp"
#include "net/metrics_relay.hpp"
#include "net/ports.hpp"

namespace tickgrid::cluster {

/// The files in the folder of an `up`.
struct RunFolder {
  static constexpr u32 kEtcdMembers = 3;
  static constexpr u32 kStores = 3;

  Path path;

  Path etcd(u32 id) const { return path / "etcd" / std::to_string(id); }
  Path etcd_socket(u32 id) const { return path / "etcd" / ("peer-" + std::to_string(id) + "-clients:0"); }
  /// The links use them too.
  Path etcd_credentials() const { return path / "etcd" / "credentials"; }
  Path store(u32 id) const { return path / "stores" / std::to_string(id); }
  /// Each store counts as a machine of its own, or no chunk could have three copies.
  static std::string machine_of_store(u32 id) { return "store-" + std::to_string(id); }
  /// This file has a line for each gateway.
  Path gateway_url() const { return path / "gateway.url"; }
  /// That gateway's GatewayMemory.
  Path published(u32 id) const { return path / ("published-" + std::to_string(id)); }
  Path synced_published(u32 id) const { return published(id) += ".synced"; }
  /// `scale` writes a number of workers here. `up` renames the file, and removes it once it has acted.
  Path scale_request() const { return path / "scale-request"; }
  Path taken_scale_request() const { return path / "scale-request.taken"; }
  /// If `up` could not do as the last request said, a link whose target is the reason.
  Path scale_refusal() const { return path / "scale-refusal"; }
  /// The folder of its http::AmendmentBox.
  Path amendment_box() const { return path / "amendment-box"; }

  /// Throws a UserError unless an `up` is running in it.
  void require_running() const;
  std::vector<net::HttpServer> gateways() const;
  /// Returns the run that the folders of the stores and of etcd's members belong to, or a new identity if none names a
  /// run. Throws a UserError if they belong to different runs or another scenario, or have been swapped. Changes
  /// nothing.
  supervisor::RunIdentity identify(const Scenario& scenario) const;
  std::vector<Path> etcd_folders() const;
  /// Those of etcd's members and of the stores, relative to `path`.
  std::vector<Path> data_folders() const;
  /// Throws a UserError if one of those is also another run folder's.
  void refuse_shared_data() const;
};

/// What listens on the ports of a local etcd in its members' place.
struct EtcdGuards {
  std::list<etcd::MemberProxy> proxies;
  std::list<net::MetricsRelay> relays;
};

/// Starts the run's etcd members, and returns how to reach them. Only the folder's owner can do so: the credentials are
/// new for each launch, and nobody else may read them.
etcd::EtcdOptions start_local_etcd(const RunFolder& run, const supervisor::RunIdentity& identity, const Path& program,
                                   etcd::DamagedMember damaged_member, net::PortReservations& ports, EtcdGuards& guards,
                                   supervisor::Supervisor& supervisor, const supervisor::Notify& notify,
                                   bool may_refound = false, const std::function<void(std::size_t)>& on_bad_data = {});

/// What an `up` keeps when one run takes the place of another: its folder, and its gateways' addresses.
struct LocalHome {
  /// Finishes an amendment that a crash has interrupted.
  explicit LocalHome(const UpArguments& up);

  /// Refuses a folder that holds another run, and then closes it to other users.
  void accept(const Scenario& scenario, const std::optional<OfferedBeginning>& beginning) const;

  RunFolder folder;
  os::FolderLock lock;
  net::PortReservations ports;
  std::vector<Address> http;
};

class LocalCluster {
 public:
  /// Starts every role but the workers, in a home that has accepted the run. All checks of the arguments and the folder
  /// come before any process is started.
  LocalCluster(const UpArguments& up, const LocalHome& home, const Scenario& scenario,
               const std::optional<OfferedBeginning>& beginning, supervisor::Notify notify);

  /// Whether the folder already held a run.
  bool resumes() const { return resumes_; }
  std::vector<net::HttpServer> gateways() const { return folder_.gateways(); }

  void start_workers() { scale(workers_.count); }
  void scale(u32 workers);
  void serve_scale_request();
  /// The arguments for another launch with as many workers as there are now, but for those that are `leaving`.
  UpArguments as_scaled(std::span<const u32> leaving) const;
  /// Returns once nothing can be acknowledged or stored any more.
  void end_all_but_gateways();
  /// For when the operator has been told of an alarm. A gateway forgets them only once the log has that, which `up`
  /// may not see, so the next start would ring it again.
  void forget_published_ticks();

 private:
  RoleArguments role(u32 id, net::PortReservations& ports, std::string machine = "local");

  const UpArguments& up_;
  supervisor::Notify notify_;
  const WorkerLayout workers_;  ///< at the start
  Path etcd_program_;
  const RunFolder& folder_;
  bool resumes_;
  supervisor::RunIdentity identity_;
  net::PortReservations ports_;
  /// Until each worker has been drained, and has ended.
  std::map<u32, net::PortReservations> worker_ports_;
  const std::vector<Address>& http_;  ///< of each gateway
  /// The run's name and a part that is new for each launch. A process of another cluster that happens to connect to one
  /// of our ports is therefore refused.
  std::string name_;
  std::vector<Address> coordinators_;
  u32 next_worker_ = 0;
  EtcdGuards etcd_guards_;
  std::list<GatewayMemory> gateway_memories_;
  supervisor::Supervisor supervisor_;
  Launcher launcher_{supervisor_};
};

}  // namespace tickgrid::cluster
