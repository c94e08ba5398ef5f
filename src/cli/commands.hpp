// What each command takes. Each run() returns the process's exit status, and throws a UserError for status 2.
#pragma once

#include "cli/cluster_file.hpp"
#include "cli/run_options.hpp"
#include "cli/scenario_files.hpp"

namespace tickgrid {

inline constexpr u32 kMostWorkersOnAMachine = 990;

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
  RunOptions run;
  u64 worker_memory_bytes = 0;  ///< 0: a share of the machine's
  bool stay = false;
  bool json = false;
  bool force_upgrade = false;
  bool insecure = false;
  bool refound_etcd = false;
};

struct ScaleArguments {
  Path dir;
  u32 workers = 0;
};

struct InitArguments {
  Path scenario;
  Path dir;
  /// Its lists may hold patterns such as "node[0-9]", and those of its roles may be empty.
  ClusterFile cluster;
};

struct NodeArguments {
  Path cluster;
  std::string name;
  Path data = "/var/lib/tickgrid";
  std::optional<u32> workers;
  double grace_s = 60;
  bool stay = false;
  bool trust_etcd_disk = false;
  bool refound_etcd = false;
};

/// Which run an operator means. One of `dir`, `cluster` and `url` is given.
struct RunLocation {
  Path dir;
  Path cluster;
  std::string url;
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
  /// "pause", "resume", "save", "stop" or "trust-log".
  std::string order;
  /// With "stop": a run that the operator has paused is still paused when it is started again.
  bool keep_pause = false;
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

}  // namespace tickgrid
