// What stands before the peer port of a member of etcd, so that no old quorum can replace its log.
#pragma once

#include "cli/command_line.hpp"
#include "io/process/etcd_job.hpp"
#include "io/process/member_proxy.hpp"

namespace tickgrid {

RequestGuard guard_of_log(const EtcdJobOptions& member);

/// For a member without TLS: a process that listens for it. So it goes on working while its `node` is paused.
std::unique_ptr<Service> etcd_guard_job(const EtcdJobOptions& member, const Address& listen, const Path& socket);
/// The hidden command that this runs.
void add_etcd_guard(CommandLine& line);

}  // namespace tickgrid
