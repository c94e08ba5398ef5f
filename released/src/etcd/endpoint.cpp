#include "etcd/endpoint.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/json/parse.hpp>

#include "net/dial.hpp"
#include "net/socket_file.hpp"

namespace tickgrid::etcd {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
using namespace std::chrono_literals;

constexpr std::size_t kMostIdleConnections = 2;
constexpr u64 kLargestAnswerBytes = 1024 * MiB;
/// An answer that has begun to arrive is given up only after such a pause.
constexpr Duration kLongestPause = 2s;

EtcdAnswer interpret(const http::response<http::string_body>& response) {
  net::ErrorCode not_json;
  boost::json::value value = boost::json::parse(response.body(), not_json);
  boost::json::object* const body = value.if_object();
  // Every answer has a header, except the empty one to a transfer of leadership.
  if (body != nullptr && response.result() == http::status::ok && (body->contains("header") || body->empty())) {
    return {.body = std::move(*body)};
  }
  const boost::json::value* message = body != nullptr ? body->if_contains("message") : nullptr;
  if (message != nullptr && message->is_string()) return {fmt::format("{:.500}", message->get_string().c_str()), true};
  return {fmt::format("an answer that is not etcd's, with status {}: {:?}", response.result_int(),
                      response.body().substr(0, 200))};
}

asio::ssl::context share_with_asio(const net::TlsContext& tls) {
  SSL_CTX_up_ref(tls.get());
  return asio::ssl::context(tls.get());
}

}  // namespace

struct EtcdEndpoint::Connection {
  explicit Connection(asio::io_context& context) : tcp(context) {}

  void use(auto operation) { tls ? operation(*tls) : operation(tcp); }

  beast::tcp_stream tcp;
  std::optional<beast::ssl_stream<beast::tcp_stream&>> tls;
  beast::flat_buffer buffer;
};

/// One request and its answer.
class EtcdEndpoint::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(EtcdEndpoint& endpoint, http::request<http::string_body> request, Instant deadline,
           std::function<void(EtcdAnswer)> done)
      : endpoint_(endpoint), request_(std::move(request)), deadline_(deadline), done_(std::move(done)) {
    parser_.body_limit(kLargestAnswerBytes);
  }

  void start() {
    if (!endpoint_.idle_.empty()) {
      connection_ = std::move(endpoint_.idle_.back());
      endpoint_.idle_.pop_back();
      connection_->tcp.expires_at(deadline_);
      return send();
    }
    if (!endpoint_.socket_.empty())
      return asio::post(endpoint_.context_, [self = shared_from_this()] { self->connect_to_socket(); });
    net::resolve(endpoint_.context_, endpoint_.address_,
                 [self = shared_from_this()](const std::vector<net::Tcp::endpoint>& found) { self->connect(found); });
  }

 private:
  auto then(void (Exchange::*step)()) {
    return [self = shared_from_this(), step](net::ErrorCode error, const auto&... /*details*/) {
      error ? self->finish({error.message()}) : std::invoke(step, *self);
    };
  }

  void connect(const std::vector<net::Tcp::endpoint>& found) {
    if (found.empty()) return finish({"its name does not resolve"});
    begin_connection();
    net::dial(endpoint_.context_.get_executor(), found, deadline_,
              [this, next = then(&Exchange::secure)](net::ErrorCode error, net::Tcp::socket socket) {
                connection_->tcp.socket() = std::move(socket);
                next(error);
              });
  }

  void connect_to_socket() {
    begin_connection();
    connection_->tcp.socket() = net::connect_to_socket_file(endpoint_.context_.get_executor(), endpoint_.socket_);
    connection_->tcp.socket().is_open() ? secure() : finish({"its socket takes no connection"});
  }

  void begin_connection() {
    connection_ = std::make_unique<Connection>(endpoint_.context_);
    connection_->buffer.reserve(64 * KiB);
    connection_->tcp.expires_at(deadline_);
  }

  /// The authority of an external etcd may have signed many other certificates, so the host name is checked too.
  void secure() {
    net::set_option(connection_->tcp.socket(), IPPROTO_TCP, TCP_NODELAY, 1);
    if (!endpoint_.tls_) return send();
    asio::ssl::context context = share_with_asio(endpoint_.tls_);
    auto& tls = connection_->tls.emplace(connection_->tcp, context);
    SSL_set1_host(tls.native_handle(), net::split_address(endpoint_.address_)->host.c_str());
    tls.async_handshake(asio::ssl::stream_base::client, then(&Exchange::send));
  }

  void send() {
    connection_->use([this](auto& stream) { http::async_write(stream, request_, then(&Exchange::receive)); });
  }

  void receive() {
    connection_->use([this](auto& stream) {
      http::async_read_some(stream, connection_->buffer, parser_, then(&Exchange::received_some));
    });
  }

  void received_some() {
    if (parser_.is_done()) return received();
    connection_->tcp.expires_at(std::max(deadline_, net::clock_now() + kLongestPause));
    receive();
  }

  void received() {
    if (parser_.keep_alive() && endpoint_.idle_.size() < kMostIdleConnections) {
      endpoint_.idle_.push_back(std::move(connection_));
    }
    const bool is_text = request_.target() == kEtcdMetricsPath;
    finish(is_text ? EtcdAnswer{.body = {{"text", parser_.get().body()}}} : interpret(parser_.get()));
  }

  void finish(EtcdAnswer answer) {
    if (!answer.error.empty()) answer.error = fmt::format("etcd at {}: {}", endpoint_.address_, answer.error);
    done_(std::move(answer));
  }

  EtcdEndpoint& endpoint_;
  http::request<http::string_body> request_;
  Instant deadline_;
  std::function<void(EtcdAnswer)> done_;
  std::unique_ptr<Connection> connection_;
  http::response_parser<http::string_body> parser_;
};

EtcdEndpoint::EtcdEndpoint(asio::io_context& context, Address address, net::TlsContext tls,
                           std::filesystem::path socket)
    : context_(context), address_(std::move(address)), tls_(std::move(tls)), socket_(std::move(socket)) {}

EtcdEndpoint::~EtcdEndpoint() = default;

void EtcdEndpoint::post(std::string_view path, std::string json, Instant deadline,
                        std::function<void(EtcdAnswer)> done) {
  http::request<http::string_body> request(http::verb::post, path, 11, std::move(json));
  request.set(http::field::host, address_);
  request.set(http::field::content_type, "application/json");
  request.prepare_payload();
  std::make_shared<Exchange>(*this, std::move(request), deadline, std::move(done))->start();
}

}  // namespace tickgrid::etcd
