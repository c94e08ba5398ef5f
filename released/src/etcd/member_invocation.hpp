// etcd's command line and environment.
#pragma once

#include "etcd/member_service.hpp"

namespace tickgrid::etcd {

/// Each peer is "NAME=URL", and `state` is "new" or "existing". It also prepares the folder of the member's sockets.
os::Invocation member_invocation(const EtcdServiceOptions& options, const std::vector<std::string>& peers,
                                 const std::string& state, Duration election_timeout);

/// Empty if its clients reach it by a port.
Path clients_socket(const EtcdServiceOptions& options);

}  // namespace tickgrid::etcd
