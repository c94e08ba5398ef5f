// What a process's router is told of the cluster file.
#pragma once

#include "cluster/cluster_file.hpp"
#include "protocol/routing/router.hpp"

namespace tickgrid::cluster {

/// See RunOptions::as_large.
partition::SeatPlan seat_plan(bool as_large);

/// Where this process's children can read the file as it is now, whatever becomes of it or of the disk.
Path share_with_roles(const ClusterFile& cluster);

std::shared_ptr<const protocol::routing::RouterOptions> routing_for(const ClusterFile& cluster, u32 seat,
                                                                    protocol::Seated::Kind kind);

}  // namespace tickgrid::cluster
