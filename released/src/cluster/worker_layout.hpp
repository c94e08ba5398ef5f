#pragma once

#include "cluster/roles.hpp"

namespace tickgrid::cluster {

inline constexpr u32 kMostThreads = 1024;

/// How one machine's cores and memory are divided among its workers.
struct WorkerLayout {
  /// What the user has asked for.
  struct Request {
    std::optional<u32> count;
    std::optional<u32> threads;
    u64 memory_bytes = 0;  ///< 0: a share of the machine's
  };

  /// By default there is one worker for each NUMA node, and the workers share the cores, with as many threads as their
  /// memory allows. Throws a UserError if the parts of the request do not fit together.
  static WorkerLayout choose(const Request& request, u32 cores, std::vector<u32> numa_nodes);

  WorkerArguments worker(u32 index, RoleArguments role, const RunOptions& run) const;
  /// Such as "2 workers of 8 threads".
  std::string describe() const;

  u32 count = 0;
  u32 threads = 1;
  u64 memory_bytes = 0;
  /// The workers are bound to these NUMA nodes in turn. It is empty if there is only one node, or if the workers cannot
  /// be divided evenly among the nodes.
  std::vector<u32> numa_nodes;
};

/// Throws a UserError unless a worker with so much memory has room for cells beside so many threads.
void require_room_for_threads(u64 memory_bytes, u32 threads);

}  // namespace tickgrid::cluster
