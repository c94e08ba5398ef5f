// What this machine offers.
#pragma once

#include <vector>

#include "base/basics.hpp"
#include "os/files.hpp"

namespace tickgrid::os {

/// The machine's memory, or less if a control group that we are in has a limit.
u64 usable_memory_bytes();

/// The cores that we may run on, or fewer if a control group that we are in has a quota.
u32 usable_cores();

/// The NUMA nodes that have cores on which we may run. There is always one at least. `sysfs` is there for tests.
std::vector<u32> usable_numa_nodes(const Path& sysfs = "/sys/devices/system/node");
/// Confines this thread, and those that it starts, to those of its cores that are on the node. Their memory follows,
/// since Linux places a page where it is first touched. Throws a UserError if there are no such cores.
void bind_to_numa_node(u32 node, const Path& sysfs = "/sys/devices/system/node");
std::string host_name();

Path own_executable();

u64 random_word();

}  // namespace tickgrid::os
