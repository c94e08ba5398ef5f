#pragma once

#include "net/sockets.hpp"
#include "os/files.hpp"

namespace tickgrid::net {

/// Connects to a Unix socket, however long its path is, and never waits. The result reads and writes as a TCP socket
/// does. It is not open if nothing listens there, or if too many are waiting.
Tcp::socket connect_to_socket_file(const Tcp::socket::executor_type& executor, const os::Path& path);

}  // namespace tickgrid::net
