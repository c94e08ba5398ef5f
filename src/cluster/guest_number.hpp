#pragma once

#include "cluster/settings/cluster_file.hpp"

namespace tickgrid::cluster {

/// A machine that is not in the cluster file takes the first number that is free, or that it has claimed before. The
/// claims are in etcd, under another prefix than the run's keys.
///
/// It returns within seconds however many machines have come before: with nothing if others keep being quicker. Throws
/// an EtcdError if etcd does not answer.
std::optional<u32> claim_guest_number(const ClusterFile& cluster, const std::string& name);

}  // namespace tickgrid::cluster
