#pragma once

#include "protocol/roles.hpp"
#include "world/network.hpp"

namespace tickgrid::sim {

/// How severe a run's faults are, which decides what the checkers may demand.
enum class Severity : u8 {
  calm,      ///< no faults: every tick must be on time
  gentle,    ///< no fault that excuses a rollback
  rough,     ///< anything except the loss of the last copy of an archive
  log_loss,  ///< rough, and etcd goes back to an older state: the run may halt with an alarm
};

/// All that a seed decides before the run begins.
struct Plan {
  Severity severity = Severity::calm;
  Scenario scenario;
  /// Where the scenario's cells are, roughly.
  grid::Box land;
  CoordinatorOptions run;
  partition::ForwardingOptions forwarding;

  u32 workers = 1;
  u32 workers_per_node = 1;
  /// Each worker has a number of threads in this range.
  u32 least_threads = 1;
  u32 most_threads = 1;
  /// Nodes are assigned to this many zones in turn. 0: the cluster names no zones.
  u32 zones = 0;
  u32 stores = 3;
  u32 stores_per_node = 1;
  /// The last so many of the stores are not lasting.
  u32 spot_stores = 0;
  u32 coordinators = 2;
  u32 gateways = 1;
  u32 etcd_members = 1;
  /// The workers' memory for tiles, if it is to be scarce. 0 means that it is ample.
  u64 scarce_memory_bytes = 0;
  Duration slowest_step = 100us;
  /// The longest of a coordinator's calls into the model. If it is 0, they take no time.
  Duration slowest_model_call{};
  Network::Conditions network;

  /// Faults are injected for this long.
  Duration fault_period{};
  Duration mean_fault_gap = 1s;
  /// If the faults are rough, a third of them are aimed at workers that step.
  bool loses_many_workers = false;
  bool clients = true;
  /// The clients send inputs of up to the largest size, until the log has several MiB.
  bool large_inputs = false;
  /// The clients read checkpoints through their gateways, as `tickgrid snapshot` does.
  bool copies_checkpoints = false;

  /// The first that the run publishes.
  Tick first_tick() const {
    return run.beginning && run.beginning->checkpoint ? run.beginning->checkpoint->tick + 1 : 0;
  }
};

/// What all the seeds of a sweep have in common.
struct Theme {
  /// etcd goes back in every one.
  bool log_loss = false;
  /// Each has faults, and a large input log on links of 100 Mbit/s.
  bool large_inputs = false;
  /// If not 0, each has this many replicas.
  u32 replicas = 0;
  /// Each has one replica, rebuilds lost shards, and has enough workers for that.
  bool rebuilds = false;
  /// None rebuilds. A seed's plan is otherwise the same.
  bool rollbacks = false;
  /// Each has aggregators and forwarding, however few its workers are.
  bool indirect = false;
  /// Each routes its messages through hubs, however few its machines are.
  bool routed = false;
  /// Each has further stores that are not lasting, and that vanish together.
  bool spot_stores = false;
  /// Each has so many stores that a quorum is more than a majority, and a cold start does without some.
  bool many_stores = false;
  /// See make_branch().
  bool branches = false;
};

Plan draw_plan(Random& random, Theme theme);
/// A calm run with one tile or two for each worker, in which the control plane is nearly all there is to measure.
/// Each machine also has a store.
Plan wide_plan(u32 workers, u32 workers_per_node, u32 replicas);
/// A calm run of a steady fire, with a store beside each worker. A worker has about this many tiles, and
/// about 30 ms of work in each tick. The run does not end.
Plan steady_plan(u32 workers, u32 tiles_each, u32 ember_rate = 2000);
/// Like steady_plan(), but each machine has one core, which also pays for its packets and handshakes, and a worker has
/// about this many neighbours and 20 ms of work in each tick.
Plan one_core_plan(u32 workers, u32 neighbours);
/// A calm run in which sixty workers share six cores, so that all are busy and every shipment is slow. Two fires spread
/// fast, one of them from almost nothing, until a worker has several hundred tiles.
Plan crowded_growth_plan();

/// Two workers, and a fire whose area grows fourfold from tick 40 to tick 70, and then stays.
Plan brief_growth_plan();
/// Like steady_plan(), but embers fly across several workers' regions, and there are only three stores. The workers
/// that would share their nodes are not expected.
Plan full_links_plan();
std::string describe(const Plan& plan);

/// A live input that suits the scenario's model; nothing if it takes none.
std::optional<std::string> draw_input(Random& random, const Plan& plan);

}  // namespace tickgrid::sim
