// What links, etcd's client and the metrics server have in common.
#pragma once

// Boost 1.81's awaitable.hpp forgets to include <utility>.
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <vector>

#include "net/address.hpp"

namespace tickgrid {
namespace asio = boost::asio;
}  // namespace tickgrid

namespace tickgrid::net {

using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

inline Instant clock_now() { return std::chrono::steady_clock::now(); }

/// Calls `done` later, with IPv4 addresses first, or with none if there are none. A name is looked up by the
/// context's Resolver, so only the one thread that runs the context may call this.
void resolve(asio::io_context& context, const Address& address, std::function<void(std::vector<Tcp::endpoint>)> done);

enum class Haste : u8 { none, may_guess };
/// The same, for a caller that checks who answers at a guess. That is the place from which a member of that name has
/// called or, in haste, an address that the name server has yet to confirm.
void resolve(asio::io_context& context, const Address& address, Haste haste,
             std::function<void(std::vector<Tcp::endpoint>, bool is_guess)> done);

/// A connection's ends, or unspecified ones if it is gone. They are IPv4 if it is, though an IPv6 socket accepted it.
Tcp::endpoint near_end(const Tcp::socket& socket);
Tcp::endpoint far_end(const Tcp::socket& socket);

/// Best effort, because older kernels lack some options.
void set_option(Tcp::socket& socket, int level, int name, int value);

/// Such as "cubic". Empty if the kernel does not say.
std::string congestion_control_of(int socket);

class Listener {
 public:
  /// Throws a UserError if it cannot have the address. A port that a PortBook keeps is shared with that.
  Listener(asio::io_context& context, const Address& address, bool port_is_kept = false);

  /// With the host as it was given, and the port that it got.
  const HostAndPort& bound() const { return bound_; }

  /// Hands over each new connection, for as long as the listener lives. The handler returns how long to rest before
  /// the next.
  void accept(std::function<Duration(Tcp::socket)> on_connection);

 private:
  void accept_next();
  void accept_after(Duration rest);

  Tcp::acceptor acceptor_;
  asio::steady_timer rest_;
  HostAndPort bound_;
  std::function<Duration(Tcp::socket)> on_connection_;
};

}  // namespace tickgrid::net
