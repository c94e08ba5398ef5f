// One client's connection, plain or over TLS.
#pragma once

#include <utility>  // Boost 1.81's awaitable.hpp needs it first

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "http/exchange.hpp"

namespace boost::asio::ssl {
class context;
}

namespace tickgrid::net {
class HandshakeBudget;
}

namespace tickgrid::http {

namespace asio = boost::asio;

template <class T>
using Task = asio::awaitable<T>;

/// Every operation throws a boost::system::system_error if the connection is of no more use. Each also sets a
/// deadline, which the connection's owner must enforce with abort().
class Connection {
 public:
  /// `tls` and `toll` may be null.
  static std::unique_ptr<Connection> over(asio::ip::tcp::socket socket, asio::ssl::context* tls,
                                          std::shared_ptr<net::HandshakeBudget> handshake_budget = nullptr);
  virtual ~Connection() = default;

  /// A request without its body. This and read_body() throw a Problem for one that is malformed or too large.
  virtual Task<Request> read_head() = 0;
  /// The caller bounds its declared size. If this is left out, the response is the connection's last.
  virtual Task<std::string> read_body() = 0;
  virtual Task<void> write(const Response& response) = 0;
  /// Whether another request may follow.
  virtual bool reusable() const = 0;
  /// Gives the client time to read what was written.
  virtual Task<void> close() = 0;

  /// In place of write(): a response of server-sent events, which is the connection's last.
  virtual Task<void> begin_events(const Headers& headers) = 0;
  /// Writing nothing ends the response.
  virtual Task<void> write_events(std::string_view events) = 0;

  // For any thread. The socket stays open until the connection is destroyed, so these never reach another's.

  /// When the current operation should have finished; kNever between operations.
  virtual Instant deadline() const = 0;
  /// Whether the client has closed its end, or the connection has been aborted.
  virtual bool has_hung_up() const = 0;
  /// Fails the current operation and all later ones.
  virtual void abort() = 0;
  /// The same for reading only, so that a response can still be finished.
  virtual void stop_reading() = 0;
};

}  // namespace tickgrid::http
