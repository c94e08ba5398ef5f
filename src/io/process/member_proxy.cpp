#include "io/process/member_proxy.hpp"

#include "io/process/member_server.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "io/process/socket_file.hpp"

namespace tickgrid {
namespace {

/// A target that is paused accepts connections and never answers. Without this, they would pile up.
constexpr Duration kConnectTimeout = 10s;
/// As in etcd's own listeners. It ends the connections of a machine that has vanished.
constexpr int kKeepAliveSeconds = 30;
/// A second for the name server, and about as long as etcd gives a dial of its own. It tries again at once.
constexpr Duration kDialTimeout = 2s;
constexpr std::string_view kConnect = "CONNECT ";
constexpr std::string_view kConnected = "HTTP/1.1 200 OK\r\n\r\n";

void keep_alive(Tcp::socket& socket) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) set_option(socket, IPPROTO_TCP, option, kKeepAliveSeconds);
}

/// One member's connection, and ours to the target. When either ends, so does the other.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(std::shared_ptr<MemberStream> member, Tcp::socket target, TlsContext tls)
      : member_(std::move(member)),
        target_(std::move(target), std::move(tls)),
        deadline_(target_.socket().get_executor()) {}

  /// For a target that is connected already.
  void open() {
    if (!target_.socket().is_open()) return close();
    keep_alive(member_->socket());
    close_after(kConnectTimeout);
    shake_hands();
  }

  /// The member names the target in an HTTP request, and sends no more until that has been answered.
  void open_as_asked() {
    close_after(kDialTimeout);
    member_->use([this](auto& stream) {
      asio::async_read_until(stream, asio::dynamic_buffer(request_, sizeof(Buffer)), "\r\n\r\n",
                             then([this](std::size_t) { look_up_target(); }));
    });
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

  void close_after(Duration timeout) {
    deadline_.expires_after(timeout);
    deadline_.async_wait([self = shared_from_this()](ErrorCode cancelled) {
      if (!cancelled) self->close();
    });
  }

  void look_up_target() {
    if (!request_.starts_with(kConnect)) return close();
    const Address target = request_.substr(kConnect.size(), request_.find(' ', kConnect.size()) - kConnect.size());
    resolve(static_cast<asio::io_context&>(deadline_.get_executor().context()), target,
            [self = shared_from_this()](const std::vector<Tcp::endpoint>& found) { self->dial(found); });
  }

  void dial(const std::vector<Tcp::endpoint>& endpoints) {
    if (!member_->socket().is_open()) return;
    asio::async_connect(
        target_.socket(), endpoints,
        [self = shared_from_this()](ErrorCode error, const Tcp::endpoint&) { error ? self->close() : self->answer(); });
  }

  void answer() {
    keep_alive(target_.socket());
    member_->use([this](auto& stream) {
      asio::async_write(stream, asio::buffer(kConnected), then([this](std::size_t) { shake_hands(); }));
    });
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
  std::string request_;
  Buffer inward_{};
  Buffer outward_{};
};

}  // namespace

MemberProxy::MemberProxy(const Address& listen, const Path& target, const Credentials& credentials) {
  const TlsContext tls = load_credentials(credentials);
  server_ = std::make_unique<MemberServer>(listen, tls, [target, tls](std::shared_ptr<MemberStream> member) {
    Tcp::socket socket = connect_to_socket_file(member->socket().get_executor(), target);
    std::make_shared<Tunnel>(std::move(member), std::move(socket), tls)->open();
  });
}

MemberProxy::~MemberProxy() = default;

MemberDialler::MemberDialler(const Credentials& credentials) {
  const auto serve = [](std::shared_ptr<MemberStream> member) {
    Tcp::socket socket(member->socket().get_executor());
    std::make_shared<Tunnel>(std::move(member), std::move(socket), nullptr)->open_as_asked();
  };
  server_ = std::make_unique<MemberServer>("127.0.0.1:0", load_credentials(credentials), serve);
}

MemberDialler::~MemberDialler() = default;

std::string MemberDialler::url() const {
  return fmt::format("https://{}:{}", server_->bound().host, server_->bound().port);
}

}  // namespace tickgrid
