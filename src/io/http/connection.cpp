#include "io/http/connection.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

namespace tickgrid::http {
namespace {

namespace beast = boost::beast;
using namespace std::chrono_literals;
using asio::use_awaitable;
using Parser = beast::http::request_parser<beast::http::string_body>;

constexpr u32 kMaxHeaderBytes = 16 * KiB;
constexpr u64 kMaxBodyBytes = 256 * KiB;

constexpr Duration kTimeForRequest = 10s;
constexpr Duration kTimeBetweenRequests = 120s;
/// For a client to take any more of a response. A stream holds no memory, so its reader may rest for longer.
constexpr Duration kTimeForResponse = 30s;
constexpr Duration kTimeForEvents = 600s;
constexpr Duration kTimeToClose = 1s;

Request request_of(Parser::value_type message) {
  Request request{.method = message.method_string(), .body = std::move(message.body())};
  for (const auto& field : message) {
    request.headers.emplace(boost::to_lower_copy(std::string(field.name_string())), field.value());
  }
  parse_target(message.target(), request);
  return request;
}

/// Throws a Problem in place of an error that is the request's fault.
void blame_request(const beast::error_code& error) {
  using enum beast::http::error;
  if (error == body_limit) throw Problem(413, fmt::format("a body may hold {} bytes", kMaxBodyBytes));
  if (error == header_limit) throw Problem(431, fmt::format("the headers may hold {} bytes", kMaxHeaderBytes));
  if (error.category() == make_error_code(bad_method).category() && error != end_of_stream) {
    throw Problem(400, "this is not HTTP/1.1: " + error.message());
  }
}

template <class Stream>
class ConnectionOver final : public Connection {
 public:
  explicit ConnectionOver(Stream stream) : stream_(std::move(stream)) {}

  Task<Request> read() override {
    Parser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
    const bool is_first = !std::exchange(reusable_, false);
    wants_body_ = true;
    tcp().expires_after(is_first ? kTimeForRequest : kTimeBetweenRequests);
    if constexpr (!std::is_same_v<Stream, beast::tcp_stream>) {
      if (is_first) co_await stream_.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    }
    try {
      co_await read_into(parser);
    } catch (const beast::system_error& failure) {
      blame_request(failure.code());
      throw;
    }
    chunked_ = parser.get().version() >= 11;
    reusable_ = parser.get().keep_alive() && chunked_;
    wants_body_ = parser.get().method() != beast::http::verb::head;
    co_return request_of(parser.release());
  }

  Task<void> write(const Response& response) override {
    std::string head = head_of(response.status, response.content_type);
    for (const auto& [name, value] : response.headers) head += fmt::format("{}: {}\r\n", name, value);
    head += fmt::format("Content-Length: {}\r\n\r\n", response.body.size());
    co_await send(kTimeForResponse, head, wants_body_ ? response.body.text() : "");
  }

  bool reusable() const override { return reusable_; }

  Task<void> close() override {
    tcp().expires_after(kTimeToClose);
    if constexpr (!std::is_same_v<Stream, beast::tcp_stream>) co_await stream_.async_shutdown(use_awaitable);
    // Closing with bytes unread would reset the connection, and could take the response with it.
    tcp().socket().shutdown(asio::socket_base::shutdown_send);
    for (;;) co_await tcp().async_read_some(buffer_.prepare(16 * KiB), use_awaitable);
  }

  Task<void> begin_events() override {
    reusable_ = false;
    const std::string head = head_of(200, "text/event-stream") + "X-Accel-Buffering: no\r\n" +
                             (chunked_ ? "Transfer-Encoding: chunked\r\n\r\n" : "\r\n");
    co_await send(kTimeForEvents, head, "");
  }

  Task<void> write_events(std::string_view events) override {
    const std::string framed = chunked_ ? fmt::format("{:x}\r\n{}\r\n", events.size(), events) : std::string(events);
    co_await send(kTimeForEvents, framed, "");
  }

 private:
  beast::tcp_stream& tcp() { return beast::get_lowest_layer(stream_); }

  std::string head_of(unsigned status, std::string_view content_type) const {
    return fmt::format(
        "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n{}",
        status, std::string_view(obsolete_reason(beast::http::int_to_status(status))), content_type,
        reusable_ ? "" : "Connection: close\r\n");
  }

  Task<void> read_into(Parser& parser) {
    co_await beast::http::async_read_header(stream_, buffer_, parser, use_awaitable);
    if (parser.is_done()) co_return;
    if (beast::iequals(parser.get()[beast::http::field::expect], "100-continue")) {
      co_await send(kTimeForRequest, "HTTP/1.1 100 Continue\r\n\r\n", "");
    }
    tcp().expires_after(kTimeForRequest);
    co_await beast::http::async_read(stream_, buffer_, parser, use_awaitable);
  }

  Task<void> send(Duration patience, std::string_view head, std::string_view body) {
    const std::array both{asio::buffer(head.data(), head.size()), asio::buffer(body.data(), body.size())};
    for (beast::buffers_suffix<std::decay_t<decltype(both)>> rest(both); beast::buffer_bytes(rest) > 0;) {
      tcp().expires_after(patience);
      rest.consume(co_await stream_.async_write_some(rest, use_awaitable));
    }
  }

  Stream stream_;
  beast::flat_buffer buffer_{kMaxHeaderBytes + kMaxBodyBytes};
  bool reusable_ = false;
  bool chunked_ = true;
  bool wants_body_ = true;
};

}  // namespace

std::unique_ptr<Connection> Connection::over(asio::ip::tcp::socket socket, asio::ssl::context* tls) {
  using Secure = beast::ssl_stream<beast::tcp_stream>;
  beast::tcp_stream stream(std::move(socket));
  if (tls) return std::make_unique<ConnectionOver<Secure>>(Secure(std::move(stream), *tls));
  return std::make_unique<ConnectionOver<beast::tcp_stream>>(std::move(stream));
}

}  // namespace tickgrid::http
