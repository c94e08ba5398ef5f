#include "net/http_client.hpp"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>

#include "net/dial.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::net {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;
using boost::system::system_error;

constexpr u64 kMaxAnswerBytes = 512 * MiB;
/// A gateway sends something on a quiet stream every 2 s, unless it is waiting for a store.
constexpr Duration kMostSilence = 15s;

/// Hands over the data of the whole lines at the start of `text`, and removes those lines.
void take_events(std::string& text, const std::function<void(std::string_view)>& on_event) {
  constexpr std::string_view kData = "data: ";
  std::string_view rest = text;
  for (std::size_t end = 0; (end = rest.find('\n')) != std::string_view::npos; rest.remove_prefix(end + 1)) {
    if (rest.starts_with(kData)) on_event(rest.substr(kData.size(), end - kData.size()));
  }
  text.erase(0, text.size() - rest.size());
}

}  // namespace

class HttpClient::Connection {
 public:
  explicit Connection(HttpServer options) : server(std::move(options)) {
    const auto url = boost::urls::parse_uri(server.url);
    if (!url || (url->scheme() != "http" && url->scheme() != "https") || url->host_address().empty()) {
      throw UserError(fmt::format("\"{}\" is not a gateway's URL, such as http://127.0.0.1:8700", server.url));
    }
    host_ = url->host_address();
    host_header_ = std::string(url->encoded_host_and_port());
    port_ = url->has_port() ? url->port() : url->scheme();
    secure_ = url->scheme() == "https";
    if (secure_) trust_authority();
  }

  HttpAnswer request(http::verb method, const std::string& target, Duration timeout, const std::stop_token& stop) {
    deadline_ = std::chrono::steady_clock::now() + timeout;
    stop_ = stop;
    const auto wake = wake_on(stop);
    // Only a GET may be repeated, which it is if the server has closed a connection that was kept.
    if (method != http::verb::get) stream_.reset();
    if (stream_) {
      if (HttpAnswer answer = exchange(method, target); answer.status != 0) return answer;
    }
    return exchange(method, target);
  }

  void follow(const std::string& target, const std::function<void(std::string_view)>& on_event,
              const std::stop_token& stop) {
    deadline_ = std::chrono::steady_clock::now() + kMostSilence;
    stop_ = stop;
    const auto wake = wake_on(stop);
    try {
      send(http::verb::get, target);
      http::response_parser<http::string_body> parser;
      parser.body_limit(std::numeric_limits<u64>::max());
      while (!parser.is_done()) {
        await([&](auto& stream, auto done) { http::async_read_some(stream, buffer_, parser, done); });
        take_events(parser.get().body(), on_event);
        deadline_ = std::chrono::steady_clock::now() + kMostSilence;
      }
    } catch (const system_error&) {
      // To the caller, a stream that breaks is one that ends.
    }
    stream_.reset();
  }

  std::string run;
  const HttpServer server;

 private:
  std::stop_callback<std::function<void()>> wake_on(const std::stop_token& stop) {
    return std::stop_callback<std::function<void()>>(stop, [this] { asio::post(context_, [] {}); });
  }

  void trust_authority() {
    error_code error;
    if (server.authority.empty()) {
      tls_.set_default_verify_paths();
    } else if (tls_.load_verify_file(server.authority, error)) {
      throw UserError(fmt::format("{}: not a readable certificate: {}", server.authority.string(), error.message()));
    }
    tls_.set_verify_mode(asio::ssl::verify_peer);
    tls_.set_verify_callback(asio::ssl::host_name_verification(host_));
  }

  HttpAnswer exchange(http::verb method, const std::string& target) {
    try {
      send(method, target);
      http::response_parser<http::string_body> parser;
      parser.body_limit(kMaxAnswerBytes);
      await([&](auto& stream, auto done) { http::async_read(stream, buffer_, parser, done); });
      if (!parser.keep_alive()) stream_.reset();
      HttpAnswer answer{parser.get().result_int(), std::move(parser.get().body())};
      for (const auto& header : parser.get()) answer.headers[header.name_string()] = header.value();
      return answer;
    } catch (const system_error& error) {
      stream_.reset();
      return {0, error.code().message()};
    }
  }

  void send(http::verb method, const std::string& target) {
    if (!stream_) connect();
    http::request<http::empty_body> request(method, target, 11);
    request.set(http::field::host, host_header_);
    if (!server.token.empty()) request.set(http::field::authorization, "Bearer " + server.token);
    if (!run.empty()) request.set("Tickgrid-Run", run);
    request.prepare_payload();
    await([&](auto& stream, auto done) { http::async_write(stream, request, done); });
  }

  void connect() {
    const auto endpoints = asio::ip::tcp::resolver(context_).resolve(host_, port_);
    buffer_.clear();
    // Beast reads no more than the buffer has room for, which is 512 bytes if left to itself.
    buffer_.reserve(64 * KiB);
    stream_.emplace(context_, tls_);
    error_code is_name;
    asio::ip::make_address(host_, is_name);
    if (server.is_public && is_name)
      SSL_ctrl(stream_->native_handle(), SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name, host_.data());
    await([&](auto&, auto done) {
      stop_dialling_ = dial(context_.get_executor(), {endpoints.begin(), endpoints.end()}, deadline_,
                            [this, done](error_code error, Tcp::socket socket) {
                              stream_->next_layer() = std::move(socket);
                              done(error);
                            });
    });
    if (secure_) await([&](auto&, auto done) { stream_->async_handshake(asio::ssl::stream_base::client, done); });
  }

  /// Runs one asynchronous operation to its end, or to the deadline. Throws if it fails.
  void await(const auto& start) {
    std::optional<error_code> outcome;
    const auto done = [&](const error_code& error, const auto&...) { outcome = error; };
    if (secure_) {
      start(*stream_, done);
    } else {
      start(stream_->next_layer(), done);
    }
    context_.restart();
    while (!outcome && !stop_.stop_requested() && context_.run_one_until(deadline_) > 0) {
    }
    if (!outcome) {
      stop_dialling_();
      stream_->next_layer().close();
      context_.restart();
      context_.run();
      outcome = asio::error::timed_out;
    }
    if (*outcome) throw system_error(*outcome);
  }

  std::string host_;
  std::string host_header_;
  std::string port_;
  bool secure_ = false;
  std::function<void()> stop_dialling_;
  asio::io_context context_;
  asio::ssl::context tls_{asio::ssl::context::tls_client};
  std::optional<asio::ssl::stream<asio::ip::tcp::socket>> stream_;
  boost::beast::flat_buffer buffer_;
  Instant deadline_;
  std::stop_token stop_;
};

HttpClient::HttpClient(HttpServer server) : connection_(std::make_unique<Connection>(std::move(server))) {}
HttpClient::HttpClient(HttpClient&&) noexcept = default;
HttpClient::~HttpClient() = default;

const std::string& HttpClient::url() const { return connection_->server.url; }

HttpAnswer HttpClient::get(const std::string& target, Duration timeout, const std::stop_token& stop) {
  return connection_->request(http::verb::get, target, timeout, stop);
}

HttpAnswer HttpClient::post(const std::string& target, Duration timeout, const std::stop_token& stop) {
  return connection_->request(http::verb::post, target, timeout, stop);
}

void HttpClient::name_run(std::string run) { connection_->run = std::move(run); }

void HttpClient::follow(const std::string& target, const std::function<void(std::string_view)>& on_event,
                        const std::stop_token& stop) {
  connection_->follow(target, on_event, stop);
}

}  // namespace tickgrid::net
