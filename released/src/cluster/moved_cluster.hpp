#pragma once

#include "cluster/cluster_file.hpp"

namespace tickgrid::cluster {

/// All that names none of its machines.
ClusterFile settings_of(ClusterFile earlier);

/// Fills the roles for which `fresh` names no machine: each newcomer takes those of a machine that has gone. If there
/// are too few newcomers, other machines stand in, and a list that would leave too few stores or workers is dropped.
void inherit_roles(ClusterFile& fresh, ClusterFile earlier);

}  // namespace tickgrid::cluster
