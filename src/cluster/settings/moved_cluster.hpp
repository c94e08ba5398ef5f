#pragma once

#include "cluster/settings/cluster_file.hpp"

namespace tickgrid::cluster {

/// All that names none of its machines.
ClusterFile settings_of(ClusterFile earlier);

/// Fills the roles for which `fresh` names no machine: each newcomer takes those of a machine that has gone. If there
/// are too few newcomers, other machines stand in, and a list that would leave too few stores or workers is dropped.
void inherit_roles(ClusterFile& fresh, ClusterFile earlier);

/// Each machine for which `fresh` names no zone keeps its own. Throws a UserError for a newcomer that has none.
void inherit_zones(ClusterFile& fresh, const ClusterFile& earlier);

/// Copies those of an external etcd into the new folder, if the setting that is kept names them relative to that.
void inherit_etcd_credentials(const ClusterFile& fresh, const ClusterFile& earlier);

}  // namespace tickgrid::cluster
