// The arguments of each command. Each run() returns the process's exit status. It throws a UserError for a mistake in
// the arguments, which gives status 2.
#pragma once

#include "cluster/settings/arguments.hpp"
#include "cluster/settings/cluster_file.hpp"
#include "cluster/settings/run_options.hpp"
#include "data/forecasts/draw.hpp"
#include "scenario/scenario_files.hpp"

namespace tickgrid::cli {

struct ReferenceArguments {
  cluster::StartArguments start;
  std::optional<Tick> ticks;
  u32 threads = 1;
};

/// What `ensemble` and `forecast` have in common.
struct FutureArguments {
  data::Draw draw;
  /// Of an ensemble, which of their values are summed up.
  std::vector<std::string> fields;
  /// Gains the percentiles of pm25. Off, since a member then costs up to twice as much. Turn it on if you need
  /// those (journal/forecasts.md).
  bool smoke = false;
  std::optional<data::Part> part;
  Path places;
  std::optional<u32> threads;
  Path out;
};

struct EnsembleArguments {
  cluster::StartArguments start;
  std::optional<Tick> ticks;
  FutureArguments future{.draw = {.members = 100}};
};

struct MergeArguments {
  std::vector<Path> parts;
  Path out;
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
  /// With `urls`: no other run is asked.
  std::string run;
};

struct ForecastArguments {
  /// Either this or `start.from` is given.
  RunLocation where;
  cluster::StartArguments start;
  /// By default the newest.
  std::optional<Tick> tick;
  /// One of these is given.
  std::optional<double> hours;
  std::optional<Tick> ticks;
  /// With no members, it is one forecast that is not varied.
  FutureArguments future;
  /// Where to write the same forecast without `start`'s inputs and weather, if anywhere.
  Path baseline;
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
  /// A snapshot in which this build has computed the run again, or empty to do that in this process.
  Path replay;
};

struct WeatherArguments {
  /// Either this or `from` is given.
  RunLocation where;
  Path from;
  std::vector<Path> files;
  /// Gains the input as a text for other programs to send, which is nothing to measure. Off, since the command is
  /// there to send it. Turn it on to bind it to a tick with --inputs (journal/new-weather.md).
  bool print = false;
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

struct AmendArguments {
  /// Either this, `stores` or `from` is given. Those two go with `out`.
  RunLocation where;
  std::vector<Path> stores;
  Path from;
  Path out;
  std::vector<std::string> drop;  ///< numbers of lines, or their names
  Path add;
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
  Path places;
  Path from;
  /// As StartArguments::accept_incomplete, and for the same reasons (journal/snapshots.md).
  bool accept_incomplete = false;
  std::optional<Tick> tick;
};

int run(const ReferenceArguments& reference, scenario::Models models);
int run(const EnsembleArguments& arguments, scenario::Models models);
int run(const ForecastArguments& arguments, scenario::Models models);
int run(const MergeArguments& arguments);
int run(const CheckArguments& check, scenario::Models models);
int run(const VerifyArguments& verify, scenario::Models models);
int run(const cluster::UpArguments& up, scenario::Models models);
int run(const ScaleArguments& scale);
int run(const InitArguments& init, scenario::Models models);
int run(const cluster::NodeArguments& node, scenario::Models models);
int run(const StatusArguments& status);
int run(const OrderArguments& order);
int run(const UpgradeArguments& upgrade, scenario::Models models);
int run(const WeatherArguments& weather, scenario::Models models);
int run(const DrainArguments& drain);
int run(const ForgetArguments& forget);
int run(const SnapshotArguments& snapshot, scenario::Models models);
int run(const AmendArguments& arguments, scenario::Models models);
int run(const ExportArguments& arguments, scenario::Models models);

}  // namespace tickgrid::cli
