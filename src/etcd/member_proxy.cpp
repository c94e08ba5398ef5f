#include "etcd/member_proxy.hpp"

#include "etcd/member_server.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <future>

#include "net/local_user.hpp"
#include "net/socket_file.hpp"

namespace tickgrid::etcd {
namespace {

using std::string_view_literals::operator""sv;

/// A target that is paused accepts connections and never answers. Without this, they would pile up.
constexpr Duration kConnectTimeout = 10s;
/// As in etcd's own listeners. It ends the connections of a machine that has vanished.
constexpr int kKeepAliveSeconds = 30;
/// A second for the name server, and about as long as etcd gives a dial of its own. It tries again at once.
constexpr Duration kDialTimeout = 2s;
constexpr Duration kAskGuardEvery = 10ms;
constexpr std::string_view kConnected = "HTTP/1.1 200 OK\r\n\r\n";
/// SOCKS 5, as in RFC 1928, with no authentication. A request goes on with a name's length, the name and a port.
constexpr std::string_view kSocksHello = "\5\1\0"sv;
constexpr std::string_view kSocksWelcome = "\5\0"sv;
constexpr std::string_view kSocksConnect = "\5\1\0\3"sv;
constexpr std::string_view kSocksConnected = "\5\0\0\1\0\0\0\0\0\0"sv;

void keep_alive(net::Tcp::socket& socket) {
  net::set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    net::set_option(socket, IPPROTO_TCP, option, kKeepAliveSeconds);
}

/// The kernel names no user for a connection that has been hung up, or whose socket is bound to a device. Some
/// sandboxes name none at all, and etcd must still dial there.
bool may_be_our_own_user(net::Tcp::socket& socket) {
  if (const std::optional<uid_t> user = net::local_user_of(socket)) return *user == ::geteuid();
  pollfd hung_up{.fd = socket.native_handle(), .events = POLLRDHUP};
  return !net::kernel_knows(socket) && ::poll(&hung_up, 1, 0) == 0;
}

/// One member's connection, and ours to the target. When either ends, so does the other.
class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(std::shared_ptr<MemberStream> member, net::Tcp::socket target, net::TlsContext tls, RequestGuard guard = {})
      : member_(std::move(member)),
        target_(std::move(target), std::move(tls)),
        deadline_(target_.socket().get_executor()),
        guard_(std::move(guard)) {}

  /// For a target that is connected already.
  void open() {
    if (!target_.socket().is_open()) return close();
    keep_alive(member_->socket());
    close_after(kConnectTimeout);
    handshake();
  }

  /// The member names the target in an HTTP request, and sends no more until that has been answered.
  void open_as_asked() {
    close_after(kDialTimeout);
    member_->use([this](auto& stream) {
      asio::async_read_until(stream, asio::dynamic_buffer(request_, sizeof(Buffer)), "\r\n\r\n",
                             then([this](std::size_t) { read_http_target(); }));
    });
  }

  /// The same in SOCKS. No certificate was shown, so no other port than this can be reached.
  void open_as_asked_in_socks(std::uint16_t port) {
    close_after(kDialTimeout);
    receive(kSocksHello.size(), [this, port] {
      if (request_ != kSocksHello) return close();
      say(kSocksWelcome,
          [this, port] { receive(kSocksConnect.size() + 1, [this, port] { read_socks_target(port); }); });
    });
  }

 private:
  using Buffer = std::array<char, 16 * KiB>;

  /// A handler that keeps the tunnel alive, and takes the next step unless there was an error.
  template <class Step>
  struct Then {
    void operator()(net::ErrorCode error, std::size_t bytes = 0) const { error ? tunnel->close() : step(bytes); }

    std::shared_ptr<Tunnel> tunnel;
    Step step;
  };
  template <class Step>
  Then<Step> then(Step step) {
    return {shared_from_this(), std::move(step)};
  }

  void close_after(Duration timeout) {
    deadline_.expires_after(timeout);
    deadline_.async_wait([self = shared_from_this()](net::ErrorCode cancelled) {
      if (!cancelled) self->close();
    });
  }

  /// Replaces the request with the member's next bytes.
  void receive(std::size_t bytes, const std::function<void()>& next) {
    request_.resize(bytes);
    member_->use(
        [&](auto& stream) { asio::async_read(stream, asio::buffer(request_), then([next](std::size_t) { next(); })); });
  }

  void say(std::string_view constant, const std::function<void()>& next) {
    member_->use([&](auto& stream) {
      asio::async_write(stream, asio::buffer(constant), then([next](std::size_t) { next(); }));
    });
  }

  void read_http_target() {
    namespace http = boost::beast::http;
    http::request_parser<http::empty_body> parser;
    net::ErrorCode error;
    parser.put(asio::buffer(request_), error);
    if (error || parser.get().method() != http::verb::connect) return close();
    look_up(Address(parser.get().target()), kConnected);
  }

  void read_socks_target(std::uint16_t port) {
    if (!request_.starts_with(kSocksConnect)) return close();
    const std::size_t length = u8(request_.back());
    receive(length + sizeof port, [this, length, port] {
      if (u8(request_[length]) * 256 + u8(request_[length + 1]) != port) return close();
      look_up(net::join_address({request_.substr(0, length), port}), kSocksConnected);
    });
  }

  void look_up(const Address& target, std::string_view answer) {
    answer_ = answer;
    net::resolve(static_cast<asio::io_context&>(deadline_.get_executor().context()), target,
                 [self = shared_from_this()](const std::vector<net::Tcp::endpoint>& found) { self->dial(found); });
  }

  void dial(const std::vector<net::Tcp::endpoint>& endpoints) {
    if (!member_->socket().is_open()) return;
    asio::async_connect(target_.socket(), endpoints,
                        [self = shared_from_this()](net::ErrorCode error, const net::Tcp::endpoint&) {
                          error ? self->close() : self->answer();
                        });
  }

  void answer() {
    keep_alive(target_.socket());
    say(answer_, [this] { handshake(); });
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
    const auto check = [this, &buffer, write](std::size_t bytes) {
      // A request is sent only once the last has been answered, so it begins a read.
      if (!guard_.allows || !std::string_view(buffer.data(), bytes).starts_with(guard_.beginning)) return write(bytes);
      once_allowed(std::async(std::launch::async, guard_.allows), [write, bytes] { write(bytes); });
    };
    from.use([&](auto& stream) { stream.async_read_some(asio::buffer(buffer), then(check)); });
  }

  /// The other tunnels go on meanwhile, or Raft's leader would miss this member's heartbeats.
  void once_allowed(const std::shared_future<bool>& verdict, const std::function<void()>& next) {
    if (verdict.wait_for(0s) == std::future_status::ready) return verdict.get() ? next() : close();
    deadline_.expires_after(kAskGuardEvery);
    deadline_.async_wait(
        [self = shared_from_this(), verdict, next](net::ErrorCode) { self->once_allowed(verdict, next); });
  }

  void close() {
    deadline_.cancel();
    member_->close();
    target_.close();
  }

  std::shared_ptr<MemberStream> member_;
  MemberStream target_;
  asio::steady_timer deadline_;
  RequestGuard guard_;
  std::string request_;
  std::string_view answer_;
  Buffer inward_{};
  Buffer outward_{};
};

}  // namespace

MemberProxy::MemberProxy(const Address& listen, const Path& target, const std::optional<net::Credentials>& credentials,
                         const RequestGuard& guard) {
  const net::TlsContext tls = credentials ? net::load_credentials(*credentials) : nullptr;
  server_ = std::make_unique<MemberServer>(listen, tls, [target, tls, guard](std::shared_ptr<MemberStream> member) {
    net::Tcp::socket socket = net::connect_to_socket_file(member->socket().get_executor(), target);
    std::make_shared<Tunnel>(std::move(member), std::move(socket), tls, guard)->open();
  });
}

MemberProxy::~MemberProxy() = default;

MemberDialler::MemberDialler(const std::optional<net::Credentials>& credentials, std::uint16_t peer_port)
    : is_secure_(credentials.has_value()) {
  const auto serve = [is_secure = is_secure_, peer_port](std::shared_ptr<MemberStream> member) {
    if (!is_secure && !may_be_our_own_user(member->socket())) return;
    net::Tcp::socket socket(member->socket().get_executor());
    const auto tunnel = std::make_shared<Tunnel>(std::move(member), std::move(socket), nullptr);
    is_secure ? tunnel->open_as_asked() : tunnel->open_as_asked_in_socks(peer_port);
  };
  server_ =
      std::make_unique<MemberServer>("127.0.0.1:0", credentials ? net::load_credentials(*credentials) : nullptr, serve);
}

MemberDialler::~MemberDialler() = default;

std::string MemberDialler::url() const {
  return fmt::format("{}://{}:{}", is_secure_ ? "https" : "socks5", server_->bound().host, server_->bound().port);
}

}  // namespace tickgrid::etcd
