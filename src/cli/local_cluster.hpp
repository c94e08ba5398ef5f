// A whole cluster on this machine, on loopback, with everything that it keeps in one folder.
#pragma once

#include <list>

#include "cli/commands.hpp"
#include "cli/launcher.hpp"
#include "cli/worker_layout.hpp"
#include "io/process/etcd_job.hpp"
#include "io/process/member_proxy.hpp"
#include "io/process/metrics_relay.hpp"
#include "io/process/ports.hpp"

namespace tickgrid {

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
  Path gateway_url() const { return path / "gateway.url"; }
  /// `scale` writes a number of workers here. `up` renames the file, and removes it once it has acted.
  Path scale_request() const { return path / "scale-request"; }
  Path taken_scale_request() const { return path / "scale-request.taken"; }
  /// If `up` could not do as the last request said, a link whose target is the reason.
  Path scale_refusal() const { return path / "scale-refusal"; }

  /// Throws a UserError unless an `up` is running in it.
  void require_running() const;
  /// The run that its stores' and members' folders belong to, or a new one if none says. Throws a UserError if they do
  /// not all belong to one run of this scenario, each in its own place. Changes nothing.
  RunIdentity identify(const Scenario& scenario) const;
  /// Those of etcd's members and of the stores, relative to `path`.
  std::vector<Path> data_folders() const;
};

/// What listens on the ports of a local etcd in its members' place.
struct EtcdGuards {
  std::list<MemberProxy> proxies;
  std::list<MetricsRelay> relays;
};

/// Returns how to reach it. Only the owner of the folder can: the credentials are new, and nobody else may read them.
EtcdOptions start_local_etcd(const RunFolder& run, const RunIdentity& identity, const Path& program,
                             DamagedMember damaged_member, PortBook& ports, EtcdGuards& guards, Supervisor& supervisor,
                             const Notify& notify, bool may_refound = false,
                             const std::function<void(std::size_t)>& on_bad_data = {});

class LocalCluster {
 public:
  /// Starts everything but the workers. Whatever can be refused is refused before any process is started.
  LocalCluster(const UpArguments& up, const Scenario& scenario, Notify notify);

  /// Whether the folder already held a run.
  bool resumes() const { return resumes_; }
  const std::string& url() const { return url_; }

  void start_workers() { scale(workers_.count); }
  void scale(u32 workers);
  void serve_scale_request();

 private:
  Address reserve_http(const Address& wanted);
  RoleArguments role(u32 id, std::string machine = "local");

  const UpArguments& up_;
  Notify notify_;
  const WorkerLayout workers_;  ///< at the start
  Path etcd_program_;
  RunFolder folder_;
  FolderLock lock_;
  bool resumes_;
  RunIdentity identity_;
  PortBook ports_;
  Address http_;
  std::string url_;
  /// The run's name and a part that is new for each launch, so that a process of another cluster that comes by one of
  /// our ports is refused.
  std::string name_;
  std::vector<Address> coordinators_;
  u32 next_worker_ = 0;
  EtcdGuards etcd_guards_;
  Supervisor supervisor_;
  Launcher launcher_{supervisor_};
};

}  // namespace tickgrid
