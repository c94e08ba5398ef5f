#pragma once

#include "cluster/cluster_file.hpp"

namespace tickgrid::cluster {

/// All that names none of its machines.
ClusterFile settings_of(ClusterFile earlier);

/// Fills the roles for which `fresh` names no machine: each newcomer takes those of a machine that has gone. It does
/// nothing if there are too few newcomers.
void inherit_roles(ClusterFile& fresh, ClusterFile earlier);

}  // namespace tickgrid::cluster
