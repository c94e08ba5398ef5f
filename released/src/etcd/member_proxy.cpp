#include "etcd/member_proxy.hpp"

#include "etcd/member_server.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <openssl/crypto.h>

#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <future>

#include "net/dial.hpp"
#include "net/socket_file.hpp"
#include "os/resources.hpp"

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
constexpr std::string_view kEndOfHead = "\r\n\r\n";
/// SOCKS 5 with a password, as in RFCs 1928 and 1929. A request goes on with a name's length, the name and a port.
constexpr std::string_view kSocksHello = "\5\2\0\2"sv;
constexpr std::string_view kSocksChallenge = "\5\2"sv;
constexpr std::string_view kSocksUser = "etcd";
constexpr std::string_view kSocksWelcome = "\1\0"sv;
constexpr std::string_view kSocksConnect = "\5\1\0\3"sv;
constexpr std::string_view kSocksConnected = "\5\0\0\1\0\0\0\0\0\0"sv;

void keep_alive(net::Tcp::socket& socket) {
  net::set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL})
    net::set_option(socket, IPPROTO_TCP, option, kKeepAliveSeconds);
}

std::string socks_login(std::string_view password) {
  return fmt::format("\1{}{}{}{}", char(kSocksUser.size()), kSocksUser, char(password.size()), password);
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
      asio::async_read_until(stream, asio::dynamic_buffer(request_, sizeof(Buffer)), kEndOfHead,
                             then([this](std::size_t) { read_http_target(); }));
    });
  }

  /// The same in SOCKS. No certificate was shown, so no other port than this can be reached.
  void open_as_asked_in_socks(const std::string& login, std::uint16_t port) {
    close_after(kDialTimeout);
    expect(std::string(kSocksHello), kSocksChallenge, [this, login, port] {
      expect(login, kSocksWelcome, [this, port] {
        member_->unproven.reset();
        receive(kSocksConnect.size() + 1, [this, port] { read_socks_target(port); });
      });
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

  void expect(const std::string& words, std::string_view reply, const std::function<void()>& next) {
    receive(words.size(), [this, words, reply, next] {
      CRYPTO_memcmp(request_.data(), words.data(), words.size()) == 0 ? say(reply, next) : close();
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
    net::dial(deadline_.get_executor(), endpoints, deadline_.expiry(),
              [self = shared_from_this()](net::ErrorCode error, net::Tcp::socket socket) {
                if (error || !self->member_->socket().is_open()) return self->close();
                self->target_.socket() = std::move(socket);
                self->answer();
              });
  }

  void answer() {
    keep_alive(target_.socket());
    say(answer_, [this] { handshake(); });
  }

  void handshake() {
    target_.handshake(asio::ssl::stream_base::client, then([this](std::size_t) {
                        deadline_.cancel();
                        member_->unproven ? await_first_head(0) : copy(*member_, target_, inward_);
                        copy(target_, *member_, outward_);
                      }));
  }

  /// etcd would set aside a megabyte for a head that never ends.
  void await_first_head(std::size_t held) {
    if (std::string_view(inward_.data(), held).find(kEndOfHead) != std::string_view::npos)
      return pass_on(*member_, target_, inward_, held);
    if (held == inward_.size()) return close();
    member_->socket().async_read_some(asio::buffer(inward_) + held,
                                      then([this, held](std::size_t bytes) { await_first_head(held + bytes); }));
  }

  void copy(MemberStream& from, MemberStream& to, Buffer& buffer) {
    const auto next = [this, &from, &to, &buffer](std::size_t bytes) { pass_on(from, to, buffer, bytes); };
    from.use([&](auto& stream) { stream.async_read_some(asio::buffer(buffer), then(next)); });
  }

  void pass_on(MemberStream& from, MemberStream& to, Buffer& buffer, std::size_t bytes) {
    const auto again = [this, &from, &to, &buffer](std::size_t) { copy(from, to, buffer); };
    const auto write = [this, &to, &buffer, bytes, again] {
      to.use([&](auto& stream) { asio::async_write(stream, asio::buffer(buffer, bytes), then(again)); });
    };
    // A request is sent only once the last has been answered, so it begins a read.
    if (!guard_.allows || !std::string_view(buffer.data(), bytes).starts_with(guard_.beginning)) return write();
    once_allowed(std::async(std::launch::async, guard_.allows), write);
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
                         const RequestGuard& guard, bool port_is_kept) {
  const net::TlsContext tls = credentials ? net::load_credentials(*credentials) : nullptr;
  const auto serve = [target, tls, guard](std::shared_ptr<MemberStream> member) {
    net::Tcp::socket socket = net::connect_to_socket_file(member->socket().get_executor(), target);
    std::make_shared<Tunnel>(std::move(member), std::move(socket), tls, guard)->open();
  };
  server_ = std::make_unique<MemberServer>(listen, tls, serve, port_is_kept);
}

MemberProxy::~MemberProxy() = default;

MemberDialler::MemberDialler(const std::optional<net::Credentials>& credentials, std::uint16_t peer_port)
    : password_(credentials ? "" : fmt::format("{:016x}{:016x}", os::random_word(), os::random_word())) {
  const auto serve = [password = password_, peer_port](std::shared_ptr<MemberStream> member) {
    net::Tcp::socket socket(member->socket().get_executor());
    const auto tunnel = std::make_shared<Tunnel>(std::move(member), std::move(socket), nullptr);
    password.empty() ? tunnel->open_as_asked() : tunnel->open_as_asked_in_socks(socks_login(password), peer_port);
  };
  server_ =
      std::make_unique<MemberServer>("127.0.0.1:0", credentials ? net::load_credentials(*credentials) : nullptr, serve);
}

MemberDialler::~MemberDialler() = default;

std::string MemberDialler::url() const {
  const Address address = net::join_address(server_->bound());
  return password_.empty() ? "https://" + address : fmt::format("socks5://{}:{}@{}", kSocksUser, password_, address);
}

}  // namespace tickgrid::etcd
