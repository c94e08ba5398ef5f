// What this machine offers.
#pragma once

#include "base/basics.hpp"
#include "io/process/files.hpp"

namespace tickgrid {

/// The machine's memory, or less if a control group that we are in has a limit.
u64 usable_memory_bytes();

/// The cores that we may run on, or fewer if a control group that we are in has a quota.
u32 usable_cores();

std::string host_name();

Path own_executable();

/// $TICKGRID_ETCD, or else an `etcd` that is beside our executable, came in its package, or is on the PATH. Throws a
/// UserError if there is none.
Path find_etcd();

u64 random_word();

}  // namespace tickgrid
