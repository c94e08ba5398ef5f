// The arguments of each command. Each run() returns the process's exit status. It throws a UserError for a mistake in
// the arguments, which gives status 2.
#pragma once

#include "cli/cluster_file.hpp"
#include "cli/run_options.hpp"
#include "cli/scenario_files.hpp"

namespace tickgrid::cli {

/// The workers of a `node` have consecutive ports, which must end where the ports for metrics begin.
inline constexpr u32 kMostWorkersOnAMachine = 990;
/// The workers of an `up` take any free ports, two each, from a range of 16,384.
inline constexpr u32 kMostLocalWorkers = 8000;
inline constexpr u32 kMostLocalGateways = 16;

struct ReferenceArguments {
  Path scenario;
  std::optional<Tick> ticks;
  Path inputs;
  u32 threads = 1;
};

struct CheckArguments {
  Path scenario;
  std::optional<Tick> ticks;
  Path inputs;
};

struct UpArguments {
  Path scenario;
  std::optional<u32> workers;
  std::optional<u32> threads;
  Path dir;
  Address listen = "127.0.0.1:8700";
  u32 gateways = 1;
  RunOptions run;
  u64 worker_memory_bytes = 0;  ///< 0: a share of the machine's
  bool stay = false;
  bool json = false;
  bool force_upgrade = false;
  bool insecure = false;
};

struct ScaleArguments {
  Path dir;
  u32 workers = 0;
};

inline constexpr u32 kDefaultReplicasOfInit = 2;

struct InitArguments {
  Path scenario;
  Path dir;
  /// Its lists may hold patterns such as "node[0-9]", and those of its roles may be empty.
  ClusterFile cluster{.run = {.replicas = kDefaultReplicasOfInit}};
  /// Each is NAME=MACHINES.
  std::vector<std::string> zones;
};

struct NodeArguments {
  Path cluster;
  std::string name;
  std::string zone;
  Path data = "/var/lib/tickgrid";
  std::optional<u32> workers;
  double grace_s = 60;
  bool stay = false;
  bool trust_etcd_disk = false;
};

/// Which run an operator means. One of `dir`, `cluster` and `urls` is given.
struct RunLocation {
  Path dir;
  Path cluster;
  std::vector<std::string> urls;
  Path token_file;
  Path authority;
};

struct StatusArguments {
  RunLocation where;
  bool watch = false;
  bool json = false;
};

struct OrderArguments {
  RunLocation where;
  /// "pause", "resume", "save" or "stop".
  std::string order;
};

struct UpgradeArguments {
  RunLocation where;
  bool force = false;
};

struct DrainArguments {
  RunLocation where;
  std::vector<u32> workers;
  std::string machine;
};

/// Either `dir`, or `cluster` with the data folders that are in reach.
struct VerifyArguments {
  Path dir;
  Path cluster;
  std::vector<Path> data;
};

struct ExportArguments {
  /// Either this or `scenario` is given.
  RunLocation where;
  bool saved = false;
  bool force = false;
  Path scenario;
  std::optional<Tick> ticks;
  Path inputs;
  Path out;
  i64 step = 1;
};

int run(const ReferenceArguments& reference, Models models);
int run(const CheckArguments& check, Models models);
int run(const VerifyArguments& verify, Models models);
int run(const UpArguments& up, Models models);
int run(const ScaleArguments& scale);
int run(const InitArguments& init, Models models);
int run(const NodeArguments& node, Models models);
int run(const StatusArguments& status);
int run(const OrderArguments& order);
int run(const UpgradeArguments& upgrade, Models models);
int run(const DrainArguments& drain);
int run(const ExportArguments& arguments, Models models);

}  // namespace tickgrid::cli
