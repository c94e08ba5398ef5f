// The arguments of each command. Each run() returns the process's exit status. It throws a UserError for a mistake in
// the arguments, which gives status 2.
#pragma once

#include "cluster/arguments.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/run_options.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::cli {

struct ReferenceArguments {
  cluster::StartArguments start;
  std::optional<Tick> ticks;
  u32 threads = 1;
};

struct EnsembleArguments {
  cluster::StartArguments start;
  std::optional<Tick> ticks;
  std::optional<u32> threads;
  Path out;
  u32 members = 100;
  u32 seed = 1;
  /// How far a member may differ from the forecast, either way.
  double wind_percent = 20;
  double wind_degrees = 20;
  double moisture_percent = 20;
};

struct CheckArguments {
  Path scenario;
  std::optional<Tick> ticks;
  Path inputs;
};

struct ScaleArguments {
  Path dir;
  u32 workers = 0;
};

struct InitArguments {
  cluster::StartArguments start;
  Path dir;
  /// Its lists may hold patterns such as "node[0-9]", and those of its roles may be empty.
  cluster::ClusterFile cluster;
  /// Each is NAME=MACHINES.
  std::vector<std::string> zones;
  cluster::Names may_move_to;
  /// The folder of the cluster whose place this one takes, if any.
  Path moved_from;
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
  /// These gain a status that is renewed each second, and one that a program can read. Off, since a person usually asks
  /// once. Turn on the first to follow a run, and the second in scripts. Neither was measured, or has a journal entry.
  bool watch = false;
  bool json = false;
};

struct OrderArguments {
  RunLocation where;
  /// "pause", "resume", "save", "stop" or "trust-log".
  std::string order;
  /// With "stop": a run that the operator has paused is still paused when it is started again.
  /// It gains a pause that outlasts a requeue, which is nothing to measure. Off, since an operator who stops a run and
  /// starts it again expects it to go on. Turn it on in scripts that stop a run
  /// (journal/bug-pause-lifted-by-a-programs-stop.md).
  bool keep_pause = false;
};

struct UpgradeArguments {
  RunLocation where;
  /// As StartArguments::force_upgrade, and for the same reasons (journal/upgrades.md).
  bool force = false;
};

struct DrainArguments {
  RunLocation where;
  std::vector<u32> workers;
  std::string machine;
};

struct ForgetArguments {
  RunLocation where;
  cluster::Names machines;
  /// Gains a run back whose remaining stores cannot confirm the log, which is nothing to measure. Off, since a log that
  /// has gone back would then lose inputs. Turn it on if no disk was restored (journal/lasting-machines.md).
  bool trust_log = false;
};

/// Either `dir`, `from`, or `cluster` with the data folders that are in reach.
struct VerifyArguments {
  Path dir;
  Path cluster;
  std::vector<Path> data;
  Path from;
};

struct SnapshotArguments {
  /// Either this or `stores` is given.
  RunLocation where;
  std::vector<Path> stores;
  /// In place of the copy that the run has.
  Path scenario;
  std::optional<Tick> tick;
  Path out;
};

struct ExportArguments {
  /// Either this, `from` or `scenario` is given.
  RunLocation where;
  /// Reads the stores' files, and so needs no gateway, which is nothing to measure. Off, since the saved tick is older
  /// than the latest. Turn it on if the run answers no query (journal/bug-full-cluster-never-stops.md).
  bool saved = false;
  /// Gains an export without the build that computed the tick, which is nothing to measure. Off, since this build may
  /// read the cells differently. Turn it on if you know that the model's fields are the same (journal/upgrades.md has
  /// the rule on builds).
  bool force = false;
  Path scenario;
  std::optional<Tick> ticks;
  Path inputs;
  Path out;
  i64 step = 1;
  Path from;
  /// As StartArguments::accept_incomplete, and for the same reasons (journal/snapshots.md).
  bool accept_incomplete = false;
  std::optional<Tick> tick;
};

int run(const ReferenceArguments& reference, scenario::Models models);
int run(const EnsembleArguments& arguments, scenario::Models models);
int run(const CheckArguments& check, scenario::Models models);
int run(const VerifyArguments& verify, scenario::Models models);
int run(const cluster::UpArguments& up, scenario::Models models);
int run(const ScaleArguments& scale);
int run(const InitArguments& init, scenario::Models models);
int run(const cluster::NodeArguments& node, scenario::Models models);
int run(const StatusArguments& status);
int run(const OrderArguments& order);
int run(const UpgradeArguments& upgrade, scenario::Models models);
int run(const DrainArguments& drain);
int run(const ForgetArguments& forget);
int run(const SnapshotArguments& snapshot, scenario::Models models);
int run(const ExportArguments& arguments, scenario::Models models);

}  // namespace tickgrid::cli
