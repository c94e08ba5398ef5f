// One client's connection, plain or over TLS.
#pragma once

#include <utility>  // Boost 1.81's awaitable.hpp needs it first

#include <boost/asio/awaitable.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "io/http/exchange.hpp"

namespace boost::asio::ssl {
class context;
}

namespace tickgrid::http {

namespace asio = boost::asio;

template <class T>
using Task = asio::awaitable<T>;

/// Every operation has a time limit, and throws a boost::system::system_error if the connection is of no more use.
class Connection {
 public:
  /// `tls` may be null.
  static std::unique_ptr<Connection> over(asio::ip::tcp::socket socket, asio::ssl::context* tls);
  virtual ~Connection() = default;

  /// Throws a Problem for a request that is malformed or too large.
  virtual Task<Request> read() = 0;
  virtual Task<void> write(const Response& response) = 0;
  /// Whether another request may follow.
  virtual bool reusable() const = 0;
  /// Gives the client time to read what was written.
  virtual Task<void> close() = 0;

  /// In place of write(): a response of server-sent events, which is the connection's last.
  virtual Task<void> begin_events() = 0;
  /// Writing nothing ends the response.
  virtual Task<void> write_events(std::string_view events) = 0;
};

}  // namespace tickgrid::http
