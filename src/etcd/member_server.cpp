#include "etcd/member_server.hpp"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

namespace tickgrid::etcd {
namespace {

constexpr std::size_t kMostStrangers = 1024;
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

void MemberStream::handshake(asio::ssl::stream_base::handshake_type side,
                             std::function<void(runtime::ErrorCode)> done) {
  runtime::set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (!tls_) return asio::post(socket_.get_executor(), [done = std::move(done)] { done({}); });
  secure_.emplace(socket_, SSL_new(tls_.get())).async_handshake(side, std::move(done));
}

void MemberStream::close() {
  runtime::ErrorCode ignored;
  socket_.close(ignored);
}

struct MemberServer::Stranger {
  std::shared_ptr<MemberStream> stream;
  asio::steady_timer deadline;
  std::optional<runtime::Admission::Ticket> ticket;
};

MemberServer::MemberServer(const Address& address, runtime::TlsContext tls, Handler serve)
    : tls_(std::move(tls)), serve_(std::move(serve)), admission_(kMostStrangers), listener_(context_, address) {
  listener_.accept([this](runtime::Tcp::socket socket) {
    accept(std::move(socket));
    // There is no pause between accepts. No role needs this thread, and a pause would leave the cluster's own
    // connections in the kernel's queue, behind unauthenticated ones.
    return Duration{};
  });
  thread_ = std::jthread([this] { run(); });
}

void MemberServer::accept(runtime::Tcp::socket socket) {
  const Instant now = runtime::clock_now();
  const runtime::Source source = runtime::source_of(socket);
  const auto stream = std::make_shared<MemberStream>(std::move(socket), tls_);
  auto ticket = admission_.admit(now, source, [stream] { stream->close(); });
  if (!ticket) return;
  admission_.charge(*ticket, now, tls_ ? runtime::kTlsConnectionCost : runtime::kPlainConnectionCost);

  // Only the handshake's handler owns the connection, so the deadline is cancelled when the handshake ends.
  const auto stranger =
      std::make_shared<Stranger>(Stranger{stream, asio::steady_timer(context_, kHandshakeTimeout), std::move(ticket)});
  stranger->deadline.async_wait([weak = std::weak_ptr(stranger)](runtime::ErrorCode /*cancelled*/) {
    if (const auto late = weak.lock()) late->stream->close();
  });
  stream->handshake(asio::ssl::stream_base::server, [this, stranger](runtime::ErrorCode error) {
    if (error) return;
    admission_.authenticate(*std::exchange(stranger->ticket, std::nullopt));
    serve_(stranger->stream);
  });
}

void MemberServer::run() {
  while (!context_.stopped()) {
    try {
      context_.run();
    } catch (const std::exception&) {
      // The connection is closed without an answer, and the caller will connect again.
    }
  }
}

}  // namespace tickgrid::etcd
