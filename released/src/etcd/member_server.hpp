// The ports of a supervisor, which only the cluster's members may use.
#pragma once

#include "net/handshake_budget.hpp"
#include "net/tls_context.hpp"

#include <boost/asio/ssl/stream.hpp>
#include <thread>

namespace tickgrid::etcd {

/// One end of a connection between members. It uses mutual TLS, unless `tls` is null.
class MemberStream {
 public:
  MemberStream(net::Tcp::socket socket, net::TlsContext tls,
               std::shared_ptr<net::HandshakeBudget> handshake_budget = nullptr)
      : tls_(std::move(tls)), socket_(std::move(socket), std::move(handshake_budget)) {}
  MemberStream(const MemberStream&) = delete;

  net::Tcp::socket& socket() { return socket_.next_layer(); }
  /// The stream must live until `done` has been called.
  void handshake(asio::ssl::stream_base::handshake_type side, std::function<void(net::ErrorCode)> done);
  /// After the handshake, calls `operation` with the Asio stream to read or write.
  void use(auto operation) { secure_ ? operation(*secure_) : operation(socket()); }
  void close();

  /// Held by a connection that has not shown itself to be a member's, as none can without TLS.
  net::ConnectionTable::Slot unproven;

 private:
  net::TlsContext tls_;
  net::TolledSocket socket_;
  std::optional<asio::ssl::stream<net::TolledSocket&>> secure_;
};

/// Accepts connections on a thread of its own. Each is under an Admission until it has shown the cluster's certificate.
/// Without TLS all are served, but only so many at a time.
class MemberServer {
 public:
  using Handler = std::function<void(std::shared_ptr<MemberStream>)>;

  /// `serve` gets each member's connection, on that thread. If it throws, only that connection is lost.
  /// Throws a UserError if it cannot listen.
  MemberServer(const Address& address, net::TlsContext tls, Handler serve, bool port_is_kept = false);
  ~MemberServer() { context_.stop(); }

  const net::HostAndPort& bound() const { return listener_.bound(); }

 private:
  struct Stranger;

  void accept(net::Tcp::socket socket);
  void run();

  net::TlsContext tls_;
  Handler serve_;
  /// Declared before the context, whose handlers hold their tickets and slots.
  net::Admission admission_;
  net::ConnectionTable unproven_;
  asio::io_context context_{1};
  net::Listener listener_;
  std::jthread thread_;
};

}  // namespace tickgrid::etcd
