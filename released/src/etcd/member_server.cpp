#include "etcd/member_server.hpp"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

namespace tickgrid::etcd {
namespace {

constexpr std::size_t kMostStrangers = 1024;
constexpr Duration kHandshakeTimeout = 10s;

/// A supervisor has up to six of these ports, and needs descriptors for itself while all of them are full.
std::size_t most_strangers() { return std::min(kMostStrangers, net::most_descriptors() / 16); }

}  // namespace

void MemberStream::handshake(asio::ssl::stream_base::handshake_type side, std::function<void(net::ErrorCode)> done) {
  net::set_option(socket(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (!tls_) return asio::post(socket_.get_executor(), [done = std::move(done)] { done({}); });
  secure_.emplace(socket_, SSL_new(tls_.get()));
  if (net::HandshakeBudget* handshake_budget = socket_.handshake_budget())
    handshake_budget->expect_tls(secure_->native_handle());
  secure_->async_handshake(side, std::move(done));
}

void MemberStream::close() {
  net::ErrorCode ignored;
  socket().close(ignored);
}

struct MemberServer::Stranger {
  std::shared_ptr<MemberStream> stream;
  asio::steady_timer deadline;
  std::optional<net::Admission::Ticket> ticket;
};

MemberServer::MemberServer(const Address& address, net::TlsContext tls, Handler serve, bool port_is_kept)
    : tls_(std::move(tls)),
      serve_(std::move(serve)),
      admission_(most_strangers()),
      unproven_(most_strangers()),
      listener_(context_, address, port_is_kept) {
  listener_.accept([this](net::Tcp::socket socket) {
    accept(std::move(socket));
    // There is no pause between accepts. No role needs this thread, and a pause would leave the cluster's own
    // connections in the kernel's queue, behind unauthenticated ones.
    return Duration{};
  });
  thread_ = std::jthread([this] { run(); });
}

void MemberServer::accept(net::Tcp::socket socket) {
  const Instant now = net::clock_now();
  const net::Source source = net::source_of(socket);
  // Only the handshake holds the stranger, so its end cancels the deadline.
  const auto stranger = std::make_shared<Stranger>(Stranger{nullptr, asio::steady_timer(context_, kHandshakeTimeout)});
  stranger->ticket = admission_.admit(now, source, [&stream = stranger->stream] { stream->close(); });
  if (!stranger->ticket) return;
  const auto handshake_budget = std::make_shared<net::HandshakeBudget>(
      admission_, source, tls_ ? net::kTlsConnectionCost : net::kPlainConnectionCost);
  stranger->stream = std::make_shared<MemberStream>(std::move(socket), tls_, handshake_budget);
  if (!tls_) stranger->stream->unproven = unproven_.add(source, [&stream = *stranger->stream] { stream.close(); });
  stranger->deadline.async_wait([weak = std::weak_ptr(stranger)](net::ErrorCode /*cancelled*/) {
    if (const auto late = weak.lock()) late->stream->close();
  });
  stranger->stream->handshake(asio::ssl::stream_base::server, [this, stranger, handshake_budget](net::ErrorCode error) {
    if (error) return;
    stranger->ticket.reset();
    handshake_budget->lift();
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
