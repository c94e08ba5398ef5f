#include "io/process/member_server.hpp"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

namespace tickgrid {
namespace {

constexpr std::size_t kMostStrangers = 1024;
constexpr Duration kHandshakeTimeout = 10s;

}  // namespace

void MemberStream::shake_hands(asio::ssl::stream_base::handshake_type side, std::function<void(ErrorCode)> done) {
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (!tls_) return asio::post(socket_.get_executor(), [done = std::move(done)] { done({}); });
  secure_.emplace(socket_, SSL_new(tls_.get())).async_handshake(side, std::move(done));
}

void MemberStream::close() {
  ErrorCode ignored;
  socket_.close(ignored);
}

struct MemberServer::Stranger {
  std::shared_ptr<MemberStream> stream;
  asio::steady_timer deadline;
  std::optional<Admission::Ticket> ticket;
};

MemberServer::MemberServer(const Address& address, TlsContext tls, Handler serve)
    : tls_(std::move(tls)), serve_(std::move(serve)), admission_(kMostStrangers), listener_(context_, address) {
  listener_.accept([this](Tcp::socket socket) {
    accept(std::move(socket));
    // No role shares this thread, and any rest would leave members in the kernel's queue behind strangers.
    return Duration{};
  });
  thread_ = std::jthread([this] { run(); });
}

void MemberServer::accept(Tcp::socket socket) {
  const Instant now = clock_now();
  const Source source = source_of(socket);
  const auto stream = std::make_shared<MemberStream>(std::move(socket), tls_);
  auto ticket = admission_.admit(now, source, [stream] { stream->close(); });
  if (!ticket) return;
  admission_.charge(*ticket, now, tls_ ? kTlsConnectionCost : kPlainConnectionCost);

  // Only the handshake holds the stranger, so its end cancels the deadline.
  const auto stranger =
      std::make_shared<Stranger>(Stranger{stream, asio::steady_timer(context_, kHandshakeTimeout), std::move(ticket)});
  stranger->deadline.async_wait([weak = std::weak_ptr(stranger)](ErrorCode /*cancelled*/) {
    if (const auto late = weak.lock()) late->stream->close();
  });
  stream->shake_hands(asio::ssl::stream_base::server, [this, stranger](ErrorCode error) {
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
      // The member hears nothing, and connects again.
    }
  }
}

}  // namespace tickgrid
