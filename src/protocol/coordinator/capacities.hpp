// Describes workers and checkpoints in the balancer's terms.
#pragma once

#include "partition/balancer.hpp"
#include "protocol/coordinator/context.hpp"

namespace tickgrid {

/// Each member's capacity, according to its last heartbeat. The size of slices is not limited.
std::vector<WorkerCapacity> capacities_of(const Roster& roster, const Roll& roll);
/// The memory for tiles of all the workers that are not leaving.
u64 total_capacity_bytes(std::span<const WorkerCapacity> capacities);
/// For when the leavers cannot all go. It leaves the mark on as many as `fits` allows, the urgent ones first. If all
/// the workers are leaving, the cluster is being shut down, and only the urgent ones hand over.
void ration_leaving(std::span<WorkerCapacity> workers, const std::function<bool(WorkerId)>& is_urgent,
                    const std::function<bool()>& fits);

std::string describe_shortage(u32 workers_needed, std::size_t workers);

/// The costs and sizes that a checkpoint recorded. Empty if there is no checkpoint.
std::vector<RangeLoad> saved_load(const std::optional<Manifest>& saved);

}  // namespace tickgrid
