// What an operator asks of `up` and `node`.
#pragma once

#include "cluster/settings/cluster_file.hpp"
#include "cluster/settings/run_options.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::cluster {

/// The workers of a `node` have consecutive ports, which must end where the ports for metrics begin.
inline constexpr u32 kMostWorkersOnAMachine = 990;
/// The workers of an `up` take any free ports, two each, from a range of 16,384.
inline constexpr u32 kMostLocalWorkers = 8000;
inline constexpr u32 kMostLocalGateways = 16;

/// What a run starts from. There is a scenario, a snapshot, or both.
struct StartArguments {
  Path scenario;
  Path from;
  Path inputs;
  /// If set, `inputs` only names this text.
  std::optional<std::string> inputs_text;
  /// Files of the weather that follows the snapshot.
  std::vector<Path> weather;
  /// Skips the replay that checks a new build; the time saved was not measured. Off, since the run may then mix two
  /// models. Turn it on if you mean the model to change, or the check does not fit one machine (journal/upgrades.md).
  bool force_upgrade = false;
  /// Gains a run back from too few stores' folders, which is nothing to measure. Off, since an acknowledged input may
  /// be missing. Turn it on if the other folders are gone for good (journal/snapshots.md).
  bool accept_incomplete = false;
  /// For a run that only moves to other machines. A branch is usually taken from a paused run in order to go on.
  bool keep_pause = false;
};

struct UpArguments {
  StartArguments start;
  std::optional<u32> workers;
  std::optional<u32> threads;
  Path dir;
  Address listen = "127.0.0.1:8700";
  u32 gateways = 1;
  RunOptions run;
  SnapshotOptions snapshots;
  u64 worker_memory_bytes = 0;  ///< 0: a share of the machine's
  /// Gains queries and the map after the last tick. Off, so that a script gets its exit status and the machine back: an
  /// idle cluster costs about 0.12 cores. Turn it on to look at the result (journal/supervision.md).
  bool stay = false;
  /// Gains every tick's record on standard output, at a cost that was not measured. Off, since people read the progress
  /// display. Turn it on to feed another program (journal/bug-stalled-reader.md).
  bool json = false;
  /// Lets other machines reach the gateway, and gains no speed. Off, since whoever connects may then command the run.
  /// Turn it on only on a network of your own (journal/bug-other-user-joins-up.md).
  bool insecure = false;
  /// Gains a run back after most of etcd's disks are lost, which is nothing to measure. Off, since waiting for a lost
  /// disk is safer than going on from one survivor. Turn it on for one start, once the disks are gone for good
  /// (journal/bug-two-lost-etcd-disks.md).
  bool refound_etcd = false;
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
  /// Gains that a stop stays obeyed where whatever exits is started again, as under Kubernetes. Off, since a stop is
  /// otherwise how the machines are given back (journal/bugs/bug-kubernetes-undid-a-stop.md).
  bool never_exit = false;
  /// Ends the wait for all of etcd's machines after a power cut, however long that would be. Off, since an old disk
  /// looks just like a sound one. Turn it on for one start if a machine stays away and no disk was restored
  /// (journal/etcd-membership.md).
  bool trust_etcd_disk = false;
  /// As UpArguments::refound_etcd, and for the same reasons (journal/bug-two-lost-etcd-disks.md).
  bool refound_etcd = false;
};

}  // namespace tickgrid::cluster
