// What stands before the ports of a member of etcd. It also keeps an old quorum from replacing its log.
#pragma once

#include "etcd/member_proxy.hpp"
#include "etcd/member_service.hpp"

namespace tickgrid::cluster {

etcd::RequestGuard guard_of_log(const etcd::EtcdServiceOptions& member);

/// For a member without TLS: a process that listens for it. So it goes on working while its `node` is paused.
std::unique_ptr<supervisor::Service> etcd_guard_job(const etcd::EtcdServiceOptions& member, const Address& peers,
                                                    const Address& clients);

}  // namespace tickgrid::cluster
