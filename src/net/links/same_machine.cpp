#include "net/links/same_machine.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

namespace tickgrid::net {
namespace {

/// Empty if the system does not tell.
std::string network_namespace_name() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  struct stat status {};
  if (boot.empty() || ::stat("/proc/thread-self/ns/net", &status) != 0) return {};
  return fmt::format("{} {}", boot, status.st_ino);
}

std::string name_of(const Tcp::endpoint& end) { return join_address({end.address().to_string(), end.port()}); }

}  // namespace

/// Linux drops a packet from outside that has one of its own IPv4 addresses as the source. For IPv6 it does not.
bool stays_on_machine(const asio::ip::address& one, const asio::ip::address& other) {
  return (one.is_loopback() && other.is_loopback()) || (one.is_v4() && one == other);
}

bool stays_on_machine(const Tcp::socket& socket) {
  ErrorCode unbound, unconnected;
  const Tcp::endpoint ours = socket.local_endpoint(unbound);
  const Tcp::endpoint theirs = socket.remote_endpoint(unconnected);
  return !unbound && !unconnected && stays_on_machine(ours.address(), theirs.address());
}

std::string local_connection_name(const Tcp::socket& socket) {
  static const std::string place = network_namespace_name();
  ErrorCode gone;
  const Tcp::endpoint ours = socket.local_endpoint(gone);
  const Tcp::endpoint theirs = socket.remote_endpoint(gone);
  if (place.empty() || !stays_on_machine(socket)) return {};
  return fmt::format("{} {} {}", place, name_of(std::min(ours, theirs)), name_of(std::max(ours, theirs)));
}

}  // namespace tickgrid::net
