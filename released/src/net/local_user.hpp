// Which user of this machine is at the other end of a connection.
#pragma once

#include <sys/types.h>

#include <optional>

#include "net/sockets.hpp"

namespace tickgrid::net {

/// As the kernel tells it. Nothing if the other end is on another machine, or has been closed.
std::optional<uid_t> local_user_of(const Tcp::socket& socket);

}  // namespace tickgrid::net
