// The commands that each run one role. `up` and `node` launch them, and so can anybody by hand.
#pragma once

#include "cluster/settings/run_options.hpp"
#include "protocol/log/log.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::cluster {

struct RoleArguments {
  Path scenario;
  u32 id = 0;
  std::string cluster = "tickgrid";
  Address listen = "127.0.0.1:0";
  std::string advertise;
  Address metrics;
  /// Copies of a chunk never share one.
  std::string machine;
  /// A shard's replicas never share one. It is empty if the cluster names no zones.
  std::string zone;
  std::vector<Address> coordinators;
  Path credentials;
  /// As ClusterFile::insecure, and for the same reasons (journal/transport.md).
  bool insecure = false;
  /// Only this user and root may read its metrics, or use it as a gateway on loopback. They need no token, and the
  /// credentials are only for the links.
  /// It gains plain `curl` and the map for the owner, and no speed that was measured. Off, since it serves only one
  /// machine; `up` turns it on (journal/bug-other-user-joins-up.md).
  bool owner_only = false;
  /// If not empty, the process refuses to run as any other build.
  std::string build;
  /// The supervisor keeps all its ports from other users, even while it is down.
  /// It gains safety, and no speed. Off, since a process that is started by hand has no such supervisor; `up` and
  /// `node` turn it on (journal/bug-taken-ports.md).
  bool ports_are_kept = false;
  /// Where to tell the supervisor that the run is over, if anywhere.
  Path ending_file;
  /// If one of these files is there, no new run begins. Any role tells the coordinators so when it asks for the ending.
  std::vector<Path> begun_marks;
  /// The cluster file, if there is one, and the number of this machine. Its router needs both.
  Path cluster_file;
  u32 seat = 0;
};

struct WorkerArguments {
  RoleArguments role;
  u64 memory_bytes = 0;  ///< 0: a share of the machine's
  u32 sharers = 1;
  u32 threads = 1;
  /// As RunOptions::as_large. All the workers of a run must agree on it.
  bool as_large = false;
  std::optional<u32> numa_node;
  /// It takes the place of one that died while it drained.
  bool is_leaving = false;
};

struct CoordinatorArguments {
  RoleArguments role;
  std::vector<Address> etcd;
  std::map<Address, Path> etcd_sockets;
  std::string etcd_prefix = "/tickgrid/";
  Path etcd_credentials;
  u32 workers = 1;
  RunOptions run;
  /// The folder of the run's Beginning, if it has one.
  Path beginning;
  /// So that the status can name those that have yet to start.
  std::vector<std::string> machines;
  bool keeps_stops = false;
  /// The process only makes one trial for the coordinator that has started it.
  bool tries_inputs = false;
};

struct StoreArguments {
  RoleArguments role;
  Path data;
  /// kSharedDescriptor is a few bytes of its supervisor's memory.
  /// It gains a restart without a wait for the other stores, which was not timed. Off, since a store that is started by
  /// hand has no such memory; `up` and `node` turn it on (journal/bug-two-of-three-wait.md).
  bool is_supervised = false;
  /// See StoreLocation.
  bool is_lasting = true;
};

struct GatewayArguments {
  RoleArguments role;
  Address http = "127.0.0.1:8700";
  std::vector<std::string> other_gateways;
  /// kSharedDescriptor is memory of its supervisor's. It gains no speed, but an alarm that a restart would lose. Off,
  /// since a gateway that is started by hand has none; `up` and `node` turn it on
  /// (journal/bug-restart-hides-a-wrong-tick.md).
  bool is_supervised = false;
  /// The folder of the run's snapshots, if it has one, and how to remove the links there that say that a run has ended.
  Path snapshots;
  void (*remove_ends)(const Path& folder, protocol::RunId run, const protocol::Origin& origin,
                      std::size_t least_inputs) = nullptr;
  /// Where its `up` looks for amendments, if it has one.
  Path amendments;
  /// The copy of its GatewayMemory, if the run has two replicas.
  Path synced_marks;
};

/// A run keeps its fingerprint when it is made longer, but its processes must agree on how long it is.
inline u64 fingerprint_for_links(const Scenario& scenario) { return scenario.fingerprint + u64(scenario.added_ticks); }

int run(const WorkerArguments& worker, scenario::Models models);
int run(const CoordinatorArguments& coordinator, scenario::Models models);
int run(const StoreArguments& store, scenario::Models models);
int run(const GatewayArguments& gateway, scenario::Models models);

}  // namespace tickgrid::cluster
