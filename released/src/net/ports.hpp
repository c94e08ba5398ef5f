// Choosing and trying TCP ports before any process is started on them.
#pragma once

#include <string>
#include <vector>

#include "net/address.hpp"
#include "os/unique_fd.hpp"

namespace tickgrid::net {

/// Throws a UserError unless the address is "host:port" or "[IPv6]:port".
HostAndPort parse_address(const Address& address);

/// Whether it is "localhost", or an IP address of the loopback interface.
bool is_loopback(const std::string& host);

/// The host to listen on for IPv4, and for IPv6 too if this machine has it.
std::string every_address();

/// Reserves ports for as long as it lives, whether or not something listens on them. Other instances in the same
/// network namespace, in any process, respect the reservations.
class PortReservations {
 public:
  PortReservations();

  /// Throws a UserError if the address is reserved, in use, or not of this machine. It waits a moment first: a process
  /// that has just been killed gives up its folder's lock and its ports in no particular order.
  void reserve(const Address& address);
  /// A free port on loopback. It is below the range from which the kernel takes the ports of outgoing connections, so
  /// it stays free while its process is being started again.
  Address reserve_any();
  /// Keeps a reserved address from other users too, even while nothing listens on it. Its listener needs SO_REUSEPORT.
  void keep_for_this_user(const Address& address);

 private:
  /// Returns an errno, or 0.
  int try_to_reserve(const HostAndPort& where);

  std::vector<os::UniqueFd> reservations_;
  u32 next_;
};

}  // namespace tickgrid::net
