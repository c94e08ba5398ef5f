// The only code that knows the format of etcd's database, which is the same in 3.4 and 3.5.
#pragma once

#include "os/files.hpp"

namespace tickgrid::etcd {

/// The last entry of Raft's log that the database claims to have applied, which etcd calls its consistent index. It is
/// 0 if that cannot be read, for whatever reason. etcd must not be running.
u64 read_applied_index(const Path& database);

}  // namespace tickgrid::etcd
