// How to make a worker or a coordinator. Stores and gateways have more to their interfaces, in their own folders.
#pragma once

#include <functional>
#include <memory>

#include "grid/model/scenario.hpp"
#include "partition/forwarding.hpp"
#include "protocol/memory/budget.hpp"
#include "protocol/state_machine.hpp"

namespace tickgrid::protocol {

namespace routing {
class Router;
}

struct WorkerOptions {
  /// Its jobs must run on `self.threads` threads.
  Member self;
  std::vector<Address> coordinators;
  /// The process's resident size stays below this.
  u64 memory_bytes = 0;
  /// The memory that each of its connections takes.
  u64 connection_bytes = 0;
  /// How many processes share this machine's budget for bulk bytes.
  u32 bulk_sharers = 1;
  partition::ForwardingOptions forwarding;
  /// Measurements, on which no answer depends: the clock that times tiles, which jobs read too; the time for which the
  /// calling thread has not been running, by the kernel's count; and the process's resident size.
  Stopwatch stopwatch;
  std::function<Duration()> time_not_running = [] { return Duration{}; };
  std::function<u64()> resident_bytes;
  /// See WorkerHeartbeat::steal_ratio.
  std::function<double()> steal_ratio = [] { return 0.0; };
  /// If set, it gives this machine's date and time at that instant, since 1970.
  std::function<Duration(Instant)> wall_time;
  /// If set, it is told how much memory will soon be needed, so that the pages can be touched ahead of time.
  std::function<void(u64 bytes)> expect_memory;
  /// The one beneath it, if there is one.
  const routing::Router* router = nullptr;
  /// If set, it asks the coordinators this every second. See Effects::ending.
  std::function<std::optional<AskEnding>()> ending_question;
  /// It takes the place of one that died while it was leaving, and stays only for as long as the run needs it.
  bool starts_leaving = false;
};

std::unique_ptr<StateMachine> make_worker(const Scenario& scenario, WorkerOptions options);

enum class CutoverMode : u8 { pause, slices };

/// What is tried first when a run with one replica loses a worker.
enum class RecoveryMode : u8 { rollback, rebuild };

/// What a run starts from, if that is more than its scenario.
struct Beginning {
  Founding founding;
  /// The origin's tick, as the snapshot has it.
  std::optional<Manifest> checkpoint;
  bool is_paused = false;
  Past past = {};
};

using Sandbox = std::function<void(const std::function<void()>& work, std::span<std::byte> result)>;
/// What a Sandbox throws if the work cannot run there. It is no std::exception, since those blame the work.
struct NoSandbox {};

struct CoordinatorOptions {
  CoordinatorId id{};
  Incarnation incarnation{};
  Address address;
  std::string machine;
  /// All the coordinators, if they are known. Standbys that are not among them only poll etcd more often.
  std::vector<Address> coordinators;
  /// It refuses a log that was begun under another name.
  std::string run_name;
  /// The id of this build. Only processes of the same build can talk to it.
  std::string build;
  /// The endpoints of etcd's members, in the order in which the host has them.
  std::vector<Address> etcd_members = {"etcd"};
  /// A cold start waits for this many workers if the grid could use them, but not for long once they stop arriving.
  u32 expected_workers = 1;
  /// How many workers step each shard: 1 or 2.
  u32 replicas = 1;
  RecoveryMode recovery = RecoveryMode::rollback;
  Tick ticks = 0;
  Duration period = 100ms;  ///< 0: as fast as possible
  /// How long before it is due a tick of a paced run may be stepped. So much is sealed ahead in any case.
  Duration lead = 700ms;
  CutoverMode cutover = CutoverMode::slices;
  bool balance = true;
  Duration repartition_every{};    ///< 0: never
  Duration checkpoint_every = 5s;  ///< 0: only the last tick
  /// No worker is kept as a spare for lack of load.
  bool use_all_workers = false;
  /// Workers beyond these are spares while the grid is not worth spreading over them.
  u32 always_used_workers = 8;
  /// The log's old entries move from etcd to the stores once there are this many.
  u32 archive_every = 1024;
  /// With more workers and stores than this, they send their heartbeats through aggregators, with `aggregator_group`
  /// processes for each aggregator.
  u32 most_direct_senders = 128;
  u32 aggregator_group = 32;
  /// As in the workers' `forwarding`.
  u32 ids_per_machine = partition::kWorkerIdsPerMachine;
  /// If not empty, the run is known to have begun, and this tells the operator why an empty etcd gets no new log.
  std::string refusal_to_begin;
  /// No new run begins until this process has listened for so long for other machines that refuse.
  Duration wait_for_refusals{};
  /// Nor until it has heard this many lasting stores, any of which may be the last to hold an earlier run.
  std::size_t expected_witnesses = 0;
  /// The further lasting stores that the cluster file names, which may join at any time.
  std::size_t later_witnesses = 0;
  std::size_t planned_witnesses() const { return expected_witnesses + later_witnesses; }
  /// Nor until every member of etcd has served. One that has missed the founding is as good as a lost disk.
  bool expects_whole_etcd = false;
  /// A larger manifest is spread over several entries. This many chunks take about one of etcd's transactions.
  u32 most_chunks_in_entry = 768;
  std::shared_ptr<const Beginning> beginning;
  /// Why the beginning could not be read. It is then empty, and this coordinator founds no run.
  std::string beginning_error;
  /// Reads a chunk of the beginning, in a job. It throws what the operator should be told.
  std::function<Bytes(const ChunkRef&)> read_first_chunk;
  /// Tries a live input where a crash does no harm, and throws if it fails. Without one, the job itself tries it.
  Sandbox sandbox;
  /// For when that throws NoSandbox: has a new process call run_packed_trial(), and throws likewise.
  std::function<void(std::string_view trial)> try_in_new_process;
  Tick keep_every = 0;  ///< 0: no checkpoint is kept for going back to
  /// The most that one copy of all the kept checkpoints may take.
  u64 keep_bytes = 16 * 1024 * MiB;
  /// Without `keep_every`, some of the ordinary checkpoints of so many last ticks are kept, if they are small.
  Tick keep_last = 0;
  /// If set, the ticks are due by the wall clock, and tick 0 at this `wall_time`.
  std::optional<Duration> first_due;
  /// As in WorkerOptions.
  std::function<Duration(Instant)> wall_time;
  /// Those of the cluster file that run a worker or a store.
  std::vector<std::string> machines;
  /// Its machines stay up after a stop, so that a start from cold is no operator's wish to go on.
  bool keeps_stops = false;
  /// The one beneath it, if there is one.
  const routing::Router* router = nullptr;

  bool rebuilds() const { return replicas == 1 && recovery == RecoveryMode::rebuild; }
};

/// One each for vetting inputs, finding activations and planning, so that none of these waits for another.
inline constexpr u32 kCoordinatorThreads = 3;

std::unique_ptr<StateMachine> make_coordinator(const Scenario& scenario, CoordinatorOptions options);

}  // namespace tickgrid::protocol
