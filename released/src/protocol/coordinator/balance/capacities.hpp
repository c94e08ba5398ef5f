// Describes workers and checkpoints in the balancer's terms.
#pragma once

#include "partition/balancer.hpp"
#include "protocol/coordinator/context.hpp"

namespace tickgrid::protocol {

/// Each shard's capacity, which is the lesser of its replicas' according to their last heartbeats. The size of slices
/// is not limited.
std::vector<partition::WorkerCapacity> capacities_of(const ReplicaSets& shards, const FailureDetector& detector);
/// A pair never gets larger slices by this. They would trade many late ticks, which the partner hides, for a few long
/// ones, which it cannot hide, since it ships the same slices.
void apply_quarantine(const Quarantine& quarantine, const ReplicaSet& shard, partition::WorkerCapacity& capacity);
/// The memory for tiles of all the workers that are not leaving.
u64 total_capacity_bytes(std::span<const partition::WorkerCapacity> capacities);
/// For when the leavers cannot all go. It leaves the mark on as many as `fits` allows, the urgent ones first. If all
/// the workers are leaving, the cluster is being shut down, and only the urgent ones hand over.
void ration_leaving(std::span<partition::WorkerCapacity> workers, const std::function<bool(ShardId)>& is_urgent,
                    const std::function<bool()>& fits);

HaltReason memory_shortage(u32 workers_needed, std::size_t workers);

/// The costs and sizes that a checkpoint recorded. Empty if there is no checkpoint.
std::vector<RangeLoad> saved_load(const std::optional<Manifest>& saved);

}  // namespace tickgrid::protocol
