#pragma once

#include <span>

#include "os/files.hpp"

namespace tickgrid::etcd {

/// Whether these data folders are those of a majority of their cluster's members. Copies of one member count once, even
/// if it has rejoined between them, and one that is joining does not count.
bool are_most_members(std::span<const Path> folders);

}  // namespace tickgrid::etcd
