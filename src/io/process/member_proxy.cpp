#include "io/process/member_proxy.hpp"

#include "io/process/member_server.hpp"

#include <netinet/tcp.h>

#include <boost/asio/write.hpp>

#include "io/process/socket_file.hpp"

namespace tickgrid {
namespace {

/// A target that is paused accepts connections and never answers. Without this, they would pile up.
constexpr Duration kConnectTimeout = 10s;
/// As in etcd's own listeners. It ends the connections of a machine that has vanished.
constexpr int kKeepAliveSeconds = 30;

/// One member's connection, and ours to the target. When either ends, so does the other.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(std::shared_ptr<MemberStream> member, const Path& target, TlsContext tls)
      : member_(std::move(member)),
        target_(connect_to_socket_file(member_->socket().get_executor(), target), std::move(tls)),
        deadline_(member_->socket().get_executor(), kConnectTimeout) {}

  void open() {
    if (!target_.socket().is_open()) return close();
    set_option(member_->socket(), SOL_SOCKET, SO_KEEPALIVE, 1);
    for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
      set_option(member_->socket(), IPPROTO_TCP, option, kKeepAliveSeconds);
    deadline_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled) self->close();
    });
    shake_hands();
  }

 private:
  using Buffer = std::array<char, 16 * KiB>;

  /// A handler that keeps the tunnel alive, and takes the next step unless there was an error.
  template <class Step>
  struct Then {
    void operator()(ErrorCode error, std::size_t bytes = 0) const { error ? tunnel->close() : step(bytes); }

    std::shared_ptr<Tunnel> tunnel;
    Step step;
  };
  template <class Step>
  Then<Step> then(Step step) {
    return {shared_from_this(), std::move(step)};
  }

  void shake_hands() {
    target_.shake_hands(asio::ssl::stream_base::client, then([this](std::size_t) {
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

MemberProxy::MemberProxy(const Address& listen, const Path& target, const Credentials& credentials) {
  const TlsContext tls = load_credentials(credentials);
  server_ = std::make_unique<MemberServer>(listen, tls, [target, tls](std::shared_ptr<MemberStream> member) {
    std::make_shared<Tunnel>(std::move(member), target, tls)->open();
  });
}

MemberProxy::~MemberProxy() = default;

}  // namespace tickgrid
