#pragma once

#include <span>

#include "os/files.hpp"

namespace tickgrid::etcd {

/// $TICKGRID_ETCD, or else an `etcd` that is beside our executable, came in its package, or is on the PATH. Throws a
/// UserError if there is none, or if we cannot read the write-ahead log of its version, or if it is too old for
/// these folders of one cluster's members.
Path find_etcd(std::span<const Path> folders = {});

}  // namespace tickgrid::etcd
