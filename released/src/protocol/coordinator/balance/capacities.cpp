#include "protocol/coordinator/balance/capacities.hpp"

#include <fmt/format.h>

#include "partition/seats.hpp"

namespace tickgrid::protocol {

std::vector<partition::WorkerCapacity> capacities_of(const ReplicaSets& shards, const FailureDetector& detector) {
  std::map<std::string_view, u32> machines;
  std::vector<partition::WorkerCapacity> capacities;
  for (const ReplicaSet& shard : shards) {
    partition::WorkerCapacity capacity{
        .id = shard.shard,
        .machine = machines.try_emplace(shard.members.front()->machine, machines.size()).first->second,
        .slice_bytes = UINT32_MAX,
        .threads = UINT32_MAX};
    std::optional<u64> least_bytes;
    for (const Member* replica : shard.members) {
      capacity.threads = std::clamp(replica->threads, 1U, capacity.threads);
      const WorkerHeartbeat* heartbeat = detector.heartbeat_of(*replica);
      if (heartbeat == nullptr) continue;
      least_bytes = std::min(least_bytes.value_or(UINT64_MAX), heartbeat->capacity_bytes);
      capacity.leaving |= heartbeat->leaving;
    }
    capacity.capacity_bytes = least_bytes.value_or(0);
    capacity.leaving |= !least_bytes;
    capacities.push_back(capacity);
  }
  // A shard is named after its first worker, whose id tells its seat.
  const auto seat_of = [](ShardId shard) { return raw(shard) / partition::kWorkerIdsPerMachine; };
  if (!shards.empty() && seat_of(shards.back().shard) >= partition::SeatPlan{}.most_fully_linked) {
    for (partition::WorkerCapacity& capacity : capacities) capacity.seat = seat_of(capacity.id);
  }
  return capacities;
}

void apply_quarantine(const Quarantine& quarantine, const ReplicaSet& shard, partition::WorkerCapacity& capacity) {
  const u64 usual_bytes = capacity.slice_bytes;
  for (const Member* replica : shard.members) quarantine.restrict(*replica, capacity);
  if (shard.is_pair()) capacity.slice_bytes = std::min(capacity.slice_bytes, usual_bytes);
}

u64 total_capacity_bytes(std::span<const partition::WorkerCapacity> capacities) {
  u64 bytes = 0;
  for (const partition::WorkerCapacity& worker : capacities) bytes += worker.leaving ? 0 : worker.capacity_bytes;
  return bytes;
}

void ration_leaving(std::span<partition::WorkerCapacity> workers, const std::function<bool(ShardId)>& is_urgent,
                    const std::function<bool()>& fits) {
  const bool somebody_stays = !std::ranges::all_of(workers, &partition::WorkerCapacity::leaving);
  std::vector<partition::WorkerCapacity*> leavers;
  for (partition::WorkerCapacity& worker : workers) {
    if (std::exchange(worker.leaving, false) && (somebody_stays || is_urgent(worker.id))) leavers.push_back(&worker);
  }
  std::ranges::stable_partition(leavers,
                                [&](const partition::WorkerCapacity* worker) { return is_urgent(worker->id); });
  for (partition::WorkerCapacity* worker : leavers) {
    worker->leaving = true;
    worker->leaving = total_capacity_bytes(workers) > 0 && fits();
  }
}

HaltReason memory_shortage(u32 workers_needed, std::size_t workers) {
  return {HaltReason::Kind::out_of_memory,
          fmt::format("out of memory: the grid needs {} workers, and has {}; it goes on when they join", workers_needed,
                      workers)};
}

std::vector<RangeLoad> saved_load(const std::optional<Manifest>& saved) {
  std::vector<RangeLoad> load;
  if (!saved) return load;
  for (const CheckpointChunk& chunk : saved->chunks) load.insert(load.end(), chunk.load.begin(), chunk.load.end());
  return load;
}

}  // namespace tickgrid::protocol
