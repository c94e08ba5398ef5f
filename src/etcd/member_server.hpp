// The ports of a supervisor, which only the cluster's members may use.
#pragma once

#include "runtime/tls_context.hpp"
#include "runtime/toll.hpp"

#include <boost/asio/ssl/stream.hpp>
#include <thread>

namespace tickgrid::etcd {

/// One end of a connection between members. It uses mutual TLS, unless `tls` is null.
class MemberStream {
 public:
  MemberStream(runtime::Tcp::socket socket, runtime::TlsContext tls, std::shared_ptr<runtime::Toll> toll = nullptr)
      : tls_(std::move(tls)), socket_(std::move(socket), std::move(toll)) {}
  MemberStream(const MemberStream&) = delete;

  runtime::Tcp::socket& socket() { return socket_.next_layer(); }
  /// The stream must live until `done` has been called.
  void handshake(asio::ssl::stream_base::handshake_type side, std::function<void(runtime::ErrorCode)> done);
  /// After the handshake, calls `operation` with the Asio stream to read or write.
  void use(auto operation) { secure_ ? operation(*secure_) : operation(socket()); }
  void close();

 private:
  runtime::TlsContext tls_;
  runtime::TolledSocket socket_;
  std::optional<asio::ssl::stream<runtime::TolledSocket&>> secure_;
};

/// Accepts connections on a thread of its own. Each is under an Admission until it has shown the cluster's certificate.
class MemberServer {
 public:
  using Handler = std::function<void(std::shared_ptr<MemberStream>)>;

  /// `serve` gets each member's connection, on that thread. If it throws, only that connection is lost.
  /// Throws a UserError if it cannot listen.
  MemberServer(const Address& address, runtime::TlsContext tls, Handler serve);
  ~MemberServer() { context_.stop(); }

  const runtime::HostAndPort& bound() const { return listener_.bound(); }

 private:
  struct Stranger;

  void accept(runtime::Tcp::socket socket);
  void run();

  runtime::TlsContext tls_;
  Handler serve_;
  /// Declared before the context, whose handlers hold its tickets.
  runtime::Admission admission_;
  asio::io_context context_{1};
  runtime::Listener listener_;
  std::jthread thread_;
};

}  // namespace tickgrid::etcd
