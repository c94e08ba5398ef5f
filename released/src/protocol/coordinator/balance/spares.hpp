// A small grid spread over many workers makes each the neighbour of nearly all, and their frames then cost far more
// than their work. So a run keeps the workers that would not help as spares. It takes them in as the grid grows, and
// lets them go again when it has shrunk. See journal/reserve.md.
#pragma once

#include "protocol/coordinator/balance/capacities.hpp"

namespace tickgrid::protocol {

/// Decides how many workers a run uses. With two replicas, a worker here means a pair of workers.
class WorkerDemand {
 public:
  explicit WorkerDemand(const CoordinatorOptions& options) : options_(options) {}

  /// Learns what the exchange between the steps costs. The reports are those of the tick that is published now.
  void observe(Instant now, std::span<const WorkerTick> reports);
  /// How many workers would help with a load, if they were like those of `workers` that are not leaving. A cost of 0 is
  /// unknown.
  std::size_t workers_that_help(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const;
  /// The same, or the number that is always used if that is more.
  std::size_t workers_worth_using(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const;
  /// How many such workers the load would keep busy for the whole period. It is 0 in an unpaced run.
  double workers_kept_busy(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const;

  /// How many workers may step, so that some are left to inherit the shards of a machine that never returns. None are
  /// left if the load needs them. `machines` has the machine of each usable worker.
  std::size_t workers_beside_heirs(std::vector<std::string_view> machines, RangeLoad load,
                                   std::span<const partition::WorkerCapacity> workers) const;

  /// Once the roster has long been over twice the size that helps, or over `most`, chooses the workers that should
  /// leave.
  void review(const Roster& roster, std::size_t helpful, std::size_t most = SIZE_MAX);
  bool is_surplus(WorkerId worker) const { return surplus_.contains(worker); }

 private:
  /// How long one of the workers that stay would take to step the whole load.
  double step_ns(RangeLoad load, std::span<const partition::WorkerCapacity> workers) const;

  const CoordinatorOptions& options_;
  std::optional<Instant> published_at_;
  /// A running mean of the time in a tick that was not the longest step, divided by the number of workers.
  std::optional<double> exchange_ns_per_worker_;
  /// A running mean of the workers' stepping times, added up. Unlike the forecast, it includes costs that come and go.
  double work_ns_ = 0;
  std::optional<Instant> oversized_since_;
  std::set<WorkerId> surplus_;
};

/// Adds the list of spares to the entry, if some worker is alive that the other workers do not know of.
void propose_spares(const LeaderContext& context, Entry& entry);

/// The candidates in the order in which they should be used, so that with `serving` they are spread evenly over
/// machines.
std::vector<const Member*> in_turn(const Roster& candidates, const Roster& serving);
/// Chooses `count` of the candidates, so that together with `serving` they are spread over machines as evenly as
/// possible. The result is in ascending order of id.
Roster choose_spares(const Roster& candidates, const Roster& serving, std::size_t count);
/// In a large cluster, rounds such a count up so that the last group of seats joins whole. A group's members share its
/// forwarding, and a lone one would get a packet from each of its hundred neighbours, through hubs.
std::size_t round_up_to_group(const Roster& candidates, const Roster& serving, std::size_t count, u32 ids_per_machine);

}  // namespace tickgrid::protocol
