// What stands before the peer port of a member of etcd, so that no old quorum can replace its log.
#pragma once

#include "etcd/member_proxy.hpp"
#include "etcd/member_service.hpp"

namespace tickgrid::cluster {

etcd::RequestGuard guard_of_log(const etcd::EtcdServiceOptions& member);

/// For a member without TLS: a process that listens for it. So it goes on working while its `node` is paused.
std::unique_ptr<supervisor::Service> etcd_guard_job(const etcd::EtcdServiceOptions& member, const Address& listen,
                                                    const Path& socket);

}  // namespace tickgrid::cluster
