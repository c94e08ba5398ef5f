#include "net/ports.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <memory>
#include <system_error>
#include <thread>

#include "os/resources.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::net {
namespace {

// Above `node`'s ports, and below Linux's ephemeral ones.
constexpr u32 kFirstPort = 16384;
constexpr u32 kPortCount = 16384;
constexpr Duration kTimeToDie = std::chrono::seconds(2);

/// A socket that is bound to the address. On failure there is none, and errno says why.
os::UniqueFd bind_socket(const HostAndPort& where) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (::getaddrinfo(where.host.c_str(), std::to_string(where.port).c_str(), &hints, &found) != 0) {
    errno = EADDRNOTAVAIL;
    return os::UniqueFd();
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, ::freeaddrinfo);
  os::UniqueFd socket(::socket(found->ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int yes = 1, no = 0;
  ::setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  const bool opened = socket && ::bind(socket.get(), found->ai_addr, found->ai_addrlen) == 0;
  return opened ? std::move(socket) : os::UniqueFd();
}

/// A name in the abstract namespace of Unix sockets, which has one owner, and is freed when the owner dies.
os::UniqueFd claim_name(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  os::UniqueFd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const bool claimed = socket && ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
  return claimed ? std::move(socket) : os::UniqueFd();
}

[[noreturn]] void refuse_to_listen(const Address& address, int error) {
  throw UserError(fmt::format("cannot listen on {}: {}; {}", address, std::system_category().message(error),
                              error == EADDRINUSE ? "free the port, or choose another" : "choose another address"));
}

}  // namespace

HostAndPort parse_address(const Address& address) {
  if (const auto parts = split_address(address)) return *parts;
  throw UserError(fmt::format("\"{}\" is not an address; write HOST:PORT, such as 127.0.0.1:8700", address));
}

bool is_loopback(const std::string& host) {
  in_addr ip{};
  return host == "localhost" || host == "::1" ||
         (::inet_pton(AF_INET, host.c_str(), &ip) == 1 && ntohl(ip.s_addr) >> 24 == IN_LOOPBACKNET);
}

std::string every_address() { return bind_socket({"::", 0}) ? "::" : "0.0.0.0"; }

PortReservations::PortReservations() : next_(os::random_word() % kPortCount) {}

void PortReservations::reserve(const Address& address) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeToDie;
  while (const int error = try_to_reserve(parse_address(address))) {
    if (error != EADDRINUSE || std::chrono::steady_clock::now() > deadline) refuse_to_listen(address, error);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

Address PortReservations::reserve_any() {
  for (u32 tried = 0; tried < kPortCount; ++tried) {
    const HostAndPort candidate{"127.0.0.1", std::uint16_t(kFirstPort + next_++ % kPortCount)};
    const int error = try_to_reserve(candidate);
    if (error == 0) return join_address(candidate);
    if (error != EADDRINUSE) refuse_to_listen(join_address(candidate), error);
  }
  throw UserError(fmt::format("no port from {} to {} is free", kFirstPort, kFirstPort + kPortCount - 1));
}

void PortReservations::keep_for_this_user(const Address& address) {
  os::UniqueFd socket = bind_socket(parse_address(address));
  // Until something has listened on a port, Linux lets anybody with SO_REUSEADDR bind it without a second look.
  if (!socket || ::listen(socket.get(), 0) != 0) refuse_to_listen(address, errno);
  const int yes = 1, no = 0;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &no, sizeof no);
  ::shutdown(socket.get(), SHUT_RDWR);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEPORT, &yes, sizeof yes);
  reservations_.push_back(std::move(socket));
}

int PortReservations::try_to_reserve(const HostAndPort& where) {
  os::UniqueFd reservation = claim_name("tickgrid/" + join_address(where));
  if (!reservation || !bind_socket(where)) return errno;
  reservations_.push_back(std::move(reservation));
  return 0;
}

}  // namespace tickgrid::net
