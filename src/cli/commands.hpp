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
  /// Gains queries and the map after the last tick. Off, so that a script gets its exit status and the machine back: an
  /// idle cluster costs about 0.12 cores. Turn it on to look at the result (journal/supervision.md).
  bool stay = false;
  /// Gains every tick's record on standard output, at a cost that was not measured. Off, since people read the progress
  /// display. Turn it on to feed another program (journal/bug-stalled-reader.md).
  bool json = false;
  /// Skips the replay that checks a new build; the time saved was not measured. Off, since the run may then mix two
  /// models. Turn it on if you mean the model to change, or the check does not fit one machine (journal/upgrades.md).
  bool force_upgrade = false;
  /// Lets other machines reach the gateway, and gains no speed. Off, since whoever connects may then command the run.
  /// Turn it on only on a network of your own (journal/bug-other-user-joins-up.md).
  bool insecure = false;
  /// Gains a run back after most of etcd's disks are lost, which is nothing to measure. Off, since waiting for a lost
  /// disk is safer than going on from one survivor. Turn it on for one start, once the disks are gone for good
  /// (journal/bug-two-lost-etcd-disks.md).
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
  /// As UpArguments::stay, and for the same reasons (journal/supervision.md). Off, a batch job ends with its run.
  bool stay = false;
  /// Ends the wait for all of etcd's machines after a power cut, however long that would be. Off, since an old disk
  /// looks just like a sound one. Turn it on for one start if a machine stays away and no disk was restored
  /// (journal/etcd-membership.md).
  bool trust_etcd_disk = false;
  /// As UpArguments::refound_etcd, and for the same reasons (journal/bug-two-lost-etcd-disks.md).
  bool refound_etcd = false;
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
  /// As UpArguments::force_upgrade, and for the same reasons (journal/upgrades.md).
  bool force = false;
};

struct DrainArguments {
  RunLocation where;
  std::vector<u32> workers;
  std::string machine;
};

struct ForgetArguments {
  RunLocation where;
  Names machines;
  /// Gains a run back whose remaining stores cannot confirm the log, which is nothing to measure. Off, since a log that
  /// has gone back would then lose inputs. Turn it on if no disk was restored (journal/lasting-machines.md).
  bool trust_log = false;
};

/// Either `dir`, or `cluster` with the data folders that are in reach.
struct VerifyArguments {
  Path dir;
  Path cluster;
  std::vector<Path> data;
};

struct SnapshotArguments {
  std::vector<Path> stores;
  Path out;
};

struct ExportArguments {
  /// Either this or `scenario` is given.
  RunLocation where;
  /// Reads the stores' files, so that a large export pauses no live run; the gain was not measured. Off, since the
  /// saved tick is older than the latest. Turn it on if the run must not wait, or answers no query
  /// (journal/bug-full-cluster-never-stops.md).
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
int run(const ForgetArguments& forget);
int run(const SnapshotArguments& snapshot);
int run(const ExportArguments& arguments, Models models);

}  // namespace tickgrid::cli
