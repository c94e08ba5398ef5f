#include "net/links/same_machine.hpp"

namespace tickgrid::net {

/// Linux drops a packet from outside that has one of its own IPv4 addresses as the source. For IPv6 it does not.
bool stays_on_machine(const asio::ip::address& one, const asio::ip::address& other) {
  return (one.is_loopback() && other.is_loopback()) || (one.is_v4() && one == other);
}

bool stays_on_machine(const Tcp::socket& socket) {
  const asio::ip::address theirs = far_end(socket).address();
  return !theirs.is_unspecified() && stays_on_machine(near_end(socket).address(), theirs);
}

}  // namespace tickgrid::net
