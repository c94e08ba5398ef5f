#include "etcd/member_proxy.hpp"

#include "etcd/member_server.hpp"

#include <netinet/tcp.h>

#include <boost/asio/write.hpp>

#include "runtime/process/ports.hpp"

namespace tickgrid::etcd {
namespace {

/// A target that is paused accepts connections and never answers. Without this, they would pile up.
constexpr Duration kConnectTimeout = 10s;
/// As in etcd's own listeners. It ends the connections of a machine that has vanished.
constexpr int kKeepAliveSeconds = 30;

/// One member's connection, and ours to the target. When either ends, so does the other.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(std::shared_ptr<MemberStream> member, runtime::TlsContext tls)
      : member_(std::move(member)),
        target_(runtime::Tcp::socket(member_->socket().get_executor()), std::move(tls)),
        deadline_(member_->socket().get_executor(), kConnectTimeout) {}

  void open(const runtime::Tcp::endpoint& target) {
    runtime::set_option(member_->socket(), SOL_SOCKET, SO_KEEPALIVE, 1);
    for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
      runtime::set_option(member_->socket(), IPPROTO_TCP, option, kKeepAliveSeconds);
    deadline_.async_wait([self = shared_from_this()](runtime::ErrorCode cancelled) {
      if (!cancelled) self->close();
    });
    target_.socket().async_connect(target, then([this](std::size_t) { handshake(); }));
  }

 private:
  using Buffer = std::array<char, 16 * KiB>;

  /// A handler that keeps the tunnel alive, and takes the next step unless there was an error.
  template <class Step>
  struct Then {
    void operator()(runtime::ErrorCode error, std::size_t bytes = 0) const { error ? tunnel->close() : step(bytes); }

    std::shared_ptr<Tunnel> tunnel;
    Step step;
  };
  template <class Step>
  Then<Step> then(Step step) {
    return {shared_from_this(), std::move(step)};
  }

  void handshake() {
    target_.handshake(asio::ssl::stream_base::client, then([this](std::size_t) {
                        deadline_.cancel();
                        copy(*member_, target_, inward_);
                        copy(target_, *member_, outward_);
                      }));
  }

  void copy(MemberStream& from, MemberStream& to, Buffer& buffer) {
    const auto again = [this, &from, &to, &buffer](std::size_t) { copy(from, to, buffer); };
    const auto write = [this, &to, &buffer, again](std::size_t bytes) {
      to.use([&](auto& stream) { asio::async_write(stream, asio::buffer(buffer, bytes), then(again)); });
    };
    from.use([&](auto& stream) { stream.async_read_some(asio::buffer(buffer), then(write)); });
  }

  void close() {
    deadline_.cancel();
    member_->close();
    target_.close();
  }

  std::shared_ptr<MemberStream> member_;
  MemberStream target_;
  asio::steady_timer deadline_;
  Buffer inward_{};
  Buffer outward_{};
};

}  // namespace

MemberProxy::MemberProxy(const Address& listen, const Address& target, const runtime::Credentials& credentials) {
  const runtime::HostAndPort where = runtime::parse_address(target);
  const runtime::Tcp::endpoint endpoint(asio::ip::make_address(where.host), where.port);
  const runtime::TlsContext tls = runtime::load_credentials(credentials);
  server_ = std::make_unique<MemberServer>(listen, tls, [endpoint, tls](std::shared_ptr<MemberStream> member) {
    std::make_shared<Tunnel>(std::move(member), tls)->open(endpoint);
  });
}

MemberProxy::~MemberProxy() = default;

}  // namespace tickgrid::etcd
