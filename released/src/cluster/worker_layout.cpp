#include "cluster/worker_layout.hpp"

#include <fmt/format.h>

namespace tickgrid::cluster {

WorkerLayout WorkerLayout::choose(const Request& request, u32 cores, std::vector<u32> numa_nodes) {
  WorkerLayout layout{.count = request.count.value_or(u32(numa_nodes.size()))};
  layout.threads = request.threads.value_or(std::clamp(cores / std::max(layout.count, 1U), 1U, kMostThreads));
  layout.memory_bytes = request.memory_bytes;
  if (layout.memory_bytes == 0)
    layout.memory_bytes =
        std::max(default_worker_memory(layout.count), protocol::least_worker_memory_bytes(request.threads.value_or(1)));
  // If the number of threads is the default, it is lowered until they need at most a quarter of the memory.
  while (!request.threads && layout.threads > 1 &&
         protocol::worker_headroom_bytes(layout.threads) > layout.memory_bytes / 4)
    --layout.threads;
  require_room_for_threads(layout.memory_bytes, layout.threads);
  if (numa_nodes.size() > 1 && layout.count % numa_nodes.size() == 0) layout.numa_nodes = std::move(numa_nodes);
  return layout;
}

WorkerArguments WorkerLayout::worker(u32 index, RoleArguments role, const RunOptions& run) const {
  WorkerArguments worker{std::move(role), memory_bytes, count, threads, run.as_large};
  if (!numa_nodes.empty()) worker.numa_node = numa_nodes[index % numa_nodes.size()];
  return worker;
}

std::string WorkerLayout::describe() const {
  if (count == 0) return "no workers";
  return fmt::format("{} worker{} of {} thread{}", count, count == 1 ? "" : "s", threads, threads == 1 ? "" : "s");
}

void require_room_for_threads(u64 memory_bytes, u32 threads) {
  if (memory_bytes >= protocol::least_worker_memory_bytes(threads)) return;
  throw UserError(
      fmt::format("--threads: {} threads leave no room for cells in {}MiB; use fewer, or give a worker at least {}MiB",
                  threads, memory_bytes / MiB, protocol::least_worker_memory_bytes(threads) / MiB));
}

}  // namespace tickgrid::cluster
