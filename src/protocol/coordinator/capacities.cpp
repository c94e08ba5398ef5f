#include "protocol/coordinator/capacities.hpp"

#include <fmt/format.h>

namespace tickgrid {

std::vector<WorkerCapacity> capacities_of(const Roster& roster, const Roll& roll) {
  std::map<std::string_view, u32> machines;
  std::vector<WorkerCapacity> capacities;
  for (const Member& member : roster) {
    const WorkerBeat* beat = roll.beat_of(member);
    capacities.push_back({.id = member.id,
                          .machine = machines.try_emplace(member.machine, machines.size()).first->second,
                          .capacity_bytes = beat != nullptr ? beat->capacity_bytes : 0,
                          .slice_bytes = UINT32_MAX,
                          .leaving = beat == nullptr || beat->leaving,
                          .threads = std::max(member.threads, 1U)});
  }
  return capacities;
}

u64 total_capacity_bytes(std::span<const WorkerCapacity> capacities) {
  u64 bytes = 0;
  for (const WorkerCapacity& worker : capacities) bytes += worker.leaving ? 0 : worker.capacity_bytes;
  return bytes;
}

void ration_leaving(std::span<WorkerCapacity> workers, const std::function<bool(WorkerId)>& is_urgent,
                    const std::function<bool()>& fits) {
  const bool somebody_stays = !std::ranges::all_of(workers, &WorkerCapacity::leaving);
  std::vector<WorkerCapacity*> leavers;
  for (WorkerCapacity& worker : workers) {
    if (std::exchange(worker.leaving, false) && (somebody_stays || is_urgent(worker.id))) leavers.push_back(&worker);
  }
  std::ranges::stable_partition(leavers, [&](const WorkerCapacity* worker) { return is_urgent(worker->id); });
  for (WorkerCapacity* worker : leavers) {
    worker->leaving = true;
    worker->leaving = total_capacity_bytes(workers) > 0 && fits();
  }
}

std::string describe_shortage(u32 workers_needed, std::size_t workers) {
  return fmt::format("out of memory: the grid needs {} workers, and has {}; it goes on when they join", workers_needed,
                     workers);
}

std::vector<RangeLoad> saved_load(const std::optional<Manifest>& saved) {
  std::vector<RangeLoad> load;
  if (!saved) return load;
  for (const CheckpointChunk& chunk : saved->chunks) load.insert(load.end(), chunk.load.begin(), chunk.load.end());
  return load;
}

}  // namespace tickgrid
