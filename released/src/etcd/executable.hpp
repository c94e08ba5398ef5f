#pragma once

#include "os/files.hpp"

namespace tickgrid::etcd {

/// $TICKGRID_ETCD, or else an `etcd` that is beside our executable, came in its package, or is on the PATH. Throws a
/// UserError if there is none, or if we cannot read the write-ahead log of its version.
Path find_etcd();

}  // namespace tickgrid::etcd
