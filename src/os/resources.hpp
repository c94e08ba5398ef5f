// What this machine offers.
#pragma once

#include <vector>

#include "base/basics.hpp"
#include "os/files.hpp"

namespace tickgrid::os {

/// The machine's memory, or less if a control group that we are in has a limit. `root` is there for tests.
u64 usable_memory_bytes(const Path& root = "/");
/// What one process may fill of that. Half of `ulimit -v` or `-d` is left for what it maps and does not fill.
u64 process_memory_bytes();
/// How many processes of our control group the kernel has killed for lack of memory.
u64 count_kills_for_memory(const Path& root = "/");

/// The cores that we may run on, or fewer if a control group that we are in has a quota.
u32 usable_cores(const Path& root = "/");

/// The NUMA nodes that have cores on which we may run. There is always one at least. `sysfs` is there for tests.
std::vector<u32> usable_numa_nodes(const Path& sysfs = "/sys/devices/system/node");
/// Confines this thread, and those that it starts, to those of its cores that are on the node. Their memory follows,
/// since Linux places a page where it is first touched. Throws a UserError if there are no such cores.
void bind_to_numa_node(u32 node, const Path& sysfs = "/sys/devices/system/node");
std::string host_name();

Path own_executable();

u64 random_word();

}  // namespace tickgrid::os
