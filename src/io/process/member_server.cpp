#include "io/process/member_server.hpp"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>

namespace tickgrid {
namespace {

constexpr std::size_t kMostStrangers = 1024;
constexpr Duration kHandshakeTimeout = 10s;

/// A supervisor has up to six of these ports, and needs descriptors for itself while all of them are full.
std::size_t most_strangers() { return std::min(kMostStrangers, most_descriptors() / 16); }

}  // namespace

void MemberStream::shake_hands(asio::ssl::stream_base::handshake_type side, std::function<void(ErrorCode)> done) {
  set_option(socket(), IPPROTO_TCP, TCP_NODELAY, 1);
  if (!tls_) return asio::post(socket_.get_executor(), [done = std::move(done)] { done({}); });
  secure_.emplace(socket_, SSL_new(tls_.get()));
  if (Toll* toll = socket_.toll()) toll->expect_tls(secure_->native_handle());
  secure_->async_handshake(side, std::move(done));
}

void MemberStream::close() {
  ErrorCode ignored;
  socket().close(ignored);
}

struct MemberServer::Stranger {
  std::shared_ptr<MemberStream> stream;
  asio::steady_timer deadline;
  std::optional<Admission::Ticket> ticket;
};

MemberServer::MemberServer(const Address& address, TlsContext tls, Handler serve)
    : tls_(std::move(tls)), serve_(std::move(serve)), admission_(most_strangers()), listener_(context_, address) {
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
  // Only the handshake holds the stranger, so its end cancels the deadline.
  const auto stranger = std::make_shared<Stranger>(Stranger{nullptr, asio::steady_timer(context_, kHandshakeTimeout)});
  stranger->ticket = admission_.admit(now, source, [&stream = stranger->stream] { stream->close(); });
  if (!stranger->ticket) return;
  const auto toll = std::make_shared<Toll>(admission_, source, tls_ ? kTlsConnectionCost : kPlainConnectionCost);
  stranger->stream = std::make_shared<MemberStream>(std::move(socket), tls_, toll);
  stranger->deadline.async_wait([weak = std::weak_ptr(stranger)](ErrorCode /*cancelled*/) {
    if (const auto late = weak.lock()) late->stream->close();
  });
  stranger->stream->shake_hands(asio::ssl::stream_base::server, [this, stranger, toll](ErrorCode error) {
    if (error) return;
    stranger->ticket.reset();
    toll->lift();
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
