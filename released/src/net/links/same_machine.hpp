// Connections that never leave this machine's kernel. See journal/links-within-a-machine.md.
#pragma once

#include "net/sockets.hpp"

namespace tickgrid::net {

/// Whether the kernel carries these bytes itself, and takes no packet from the network that claims to be of them.
bool stays_on_machine(const asio::ip::address& one, const asio::ip::address& other);
bool stays_on_machine(const Tcp::socket& socket);

}  // namespace tickgrid::net
