#include "http/connection.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <atomic>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "http/tls_records.hpp"
#include "net/handshake_budget.hpp"
#include "net/http_text.hpp"

namespace tickgrid::http {
namespace {

namespace beast = boost::beast;
using asio::use_awaitable;
constexpr auto kWithError = asio::as_tuple(use_awaitable);
using Parser = beast::http::request_parser<beast::http::string_body>;

constexpr u32 kMaxHeaderBytes = 16 * KiB;
/// Each takes 80 bytes or more to keep, however short it is.
constexpr std::ptrdiff_t kMaxHeaders = 128;
/// With the sizes, extensions and trailer of a body that comes in chunks.
constexpr u64 kMaxFramedBodyBytes = 8 * kMaxBodyBytes;
/// How much of a stranger's unread request is discarded, so that its sender gets to read the refusal.
constexpr u64 kMaxDiscardedBytes = 2 * MiB;

constexpr Duration kTimeForRequest = 10s;
constexpr u64 kSlowestBodyBytesPerSecond = 64 * KiB;
constexpr Duration kTimeBetweenRequests = 120s;
/// How long a client may go without reading any of a response. A stream holds little memory, so its client is given
/// longer.
constexpr Duration kTimeForResponse = 30s;
constexpr Duration kTimeForEvents = 600s;
constexpr Duration kTimeToClose = 1s;

Request head_of_request(const Parser::value_type& message) {
  Request request{.method = message.method_string()};
  for (const auto& field : message) {
    request.headers.emplace(boost::to_lower_copy(std::string(field.name_string())), field.value());
  }
  parse_target(message.target(), request);
  return request;
}

/// Throws a Problem for an error that is the request's fault, and a system_error for any other.
void check_read(const beast::error_code& error) {
  using enum beast::http::error;
  if (!error) return;
  if (error == body_limit)
    throw Problem(413, fmt::format("a body with no Content-Length may hold {} bytes", kMaxBodyBytes));
  if (error == header_limit)
    throw Problem(431, fmt::format("there may be {} headers, of {} bytes in all", kMaxHeaders, kMaxHeaderBytes));
  // A request that ends early gets no verdict. A proxy may have ended it, or this gateway as it stops.
  const bool has_ended = error == end_of_stream || error == partial_message;
  if (error.category() == make_error_code(bad_method).category() && !has_ended) {
    throw Problem(400, "this is not HTTP/1.1: " + error.message());
  }
  throw beast::system_error(error);
}

/// An empty one ends the body.
std::string as_chunk(std::string_view text) {
  if (text.empty()) return beast::buffers_to_string(beast::http::make_chunk_last());
  return beast::buffers_to_string(beast::http::make_chunk(asio::buffer(text.data(), text.size())));
}

/// At least this long has passed since the peer last sent anything, or connected.
Duration silence_of(int socket) {
  constexpr Duration kCoarsestClockOfKernel = 10ms;
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::max<Duration>(std::chrono::milliseconds(info.tcpi_last_data_recv) - kCoarsestClockOfKernel, 0s);
}

/// Sets a connection's deadline for as long as it lives.
class TimeLimit {
 public:
  TimeLimit(std::atomic<Instant>& deadline, Duration timeout) : deadline_(deadline) {
    deadline_ = std::chrono::steady_clock::now() + timeout;
  }
  TimeLimit(const TimeLimit&) = delete;
  ~TimeLimit() { deadline_ = kNever; }

 private:
  std::atomic<Instant>& deadline_;
};

template <class Stream>
class ConnectionOver final : public Connection {
 public:
  explicit ConnectionOver(Stream stream) : stream_(std::move(stream)), descriptor_(socket().native_handle()) {}

  Task<Request> read_head() override {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(UINT64_MAX);
    const bool is_first = !std::exchange(reusable_, false);
    wants_body_ = true;
    const TimeLimit limit(deadline_, is_first ? kTimeForRequest : kTimeBetweenRequests);
    // A client's first request waits for as long as its handshake does.
    const Duration held_back = kUsesTls && is_first ? silence_of(descriptor_) : Duration{};
    if constexpr (kUsesTls) {
      if (is_first) co_await stream_.async_handshake(asio::ssl::stream_base::server, use_awaitable);
    }
    check_read(co_await parse(Part::head));
    chunked_ = parser_->get().version() >= 11;
    wants_body_ = parser_->get().method() != beast::http::verb::head;
    Request request = head_of_request(parser_->get());
    if (request.method == "POST") {
      const Duration age = silence_of(descriptor_) + held_back;
      request.arrived_at = std::chrono::steady_clock::now() - age;
    }
    request.declared_bytes = parser_->content_length().value_or(0);
    parser_->body_limit(std::max(kMaxBodyBytes, request.declared_bytes));
    co_return request;
  }

  Task<std::string> read_body() override {
    if (!parser_->is_done()) {
      if (beast::iequals(parser_->get()[beast::http::field::expect], "100-continue")) {
        const std::string go_on = net::response_head(100, {});
        co_await send(kTimeForRequest, go_on, "");
      }
      const u64 beyond_usual = std::max(parser_->content_length().value_or(0), kMaxBodyBytes) - kMaxBodyBytes;
      const TimeLimit limit(deadline_,
                            kTimeForRequest + std::chrono::seconds(beyond_usual / kSlowestBodyBytesPerSecond));
      check_read(co_await parse(Part::body));
    }
    reusable_ = parser_->get().keep_alive() && chunked_;
    co_return std::move(parser_->release().body());
  }

  Task<void> write(const Response& response) override {
    const std::string head = head_of(response, Framing::length);
    co_await send(kTimeForResponse, head, wants_body_ ? response.body.text() : "");
  }

  bool reusable() const override { return reusable_; }

  Task<void> close() override {
    const TimeLimit limit(deadline_, kTimeToClose);
    if constexpr (kUsesTls) co_await stream_.async_shutdown(kWithError);
    // Closing with bytes unread would reset the connection, and could take the response with it.
    socket().shutdown(asio::socket_base::shutdown_send);
    buffer_.clear();
    net::HandshakeBudget* const handshake_budget = tolled().handshake_budget();
    if (handshake_budget) handshake_budget->expect_waste();
    const bool has_token = handshake_budget && handshake_budget->is_lifted();
    for (u64 discarded = 0; has_token || discarded < kMaxDiscardedBytes;) {
      discarded += co_await tolled().async_read_some(buffer_.prepare(16 * KiB), use_awaitable);
    }
  }

  Task<void> begin_events(const Headers& headers) override {
    reusable_ = false;
    const Response events{.content_type = "text/event-stream", .headers = headers};
    const std::string head = head_of(events, Framing::stream);
    co_await send(kTimeForEvents, head, "");
  }

  Task<void> write_events(std::string_view events) override {
    const std::string framed = chunked_ ? as_chunk(events) : std::string(events);
    co_await send(kTimeForEvents, framed, "");
  }

  Instant deadline() const override { return deadline_; }

  bool has_hung_up() const override {
    pollfd watched{descriptor_, POLLRDHUP, 0};
    return ::poll(&watched, 1, 0) > 0;
  }

  // Unlike closing the socket, these are safe from any thread, and wake whatever waits on it.
  void abort() override { ::shutdown(descriptor_, SHUT_RDWR); }
  void stop_reading() override { ::shutdown(descriptor_, SHUT_RD); }

 private:
  static constexpr bool kUsesTls = !std::is_same_v<Stream, net::TolledSocket>;
  enum class Part : u8 { head, body };
  enum class Framing : u8 { length, stream };

  net::Tcp::socket& socket() { return beast::get_lowest_layer(stream_); }
  net::TolledSocket& tolled() {
    if constexpr (kUsesTls) {
      return stream_.next_layer();
    } else {
      return stream_;
    }
  }

  /// In place of Beast's own reading, which applies the limit on headers to each piece and not to their sum, and lets
  /// the parser throw where no coroutine can catch it.
  Task<beast::error_code> parse(Part part) {
    const bool is_head = part == Part::head;
    const beast::error_code too_long = is_head ? beast::http::error::header_limit : beast::http::error::body_limit;
    u64 room = is_head ? kMaxHeaderBytes : parser_->content_length().value_or(kMaxFramedBodyBytes);
    while (!(is_head ? parser_->is_header_done() : parser_->is_done())) {
      const beast::error_code error = parse_buffered(room);
      if (!error) continue;
      if (error != beast::http::error::need_more) co_return error;
      if (buffer_.size() >= std::min<u64>(room, buffer_.max_size())) co_return too_long;
      const auto [failure, bytes] =
          co_await stream_.async_read_some(buffer_.prepare(beast::read_size(buffer_, kMaxHeaderBytes)), kWithError);
      buffer_.commit(bytes);
      if (failure == asio::error::eof)
        co_return parser_->got_some() ? beast::http::error::partial_message : beast::http::error::end_of_stream;
      if (failure) co_return failure;
    }
    co_return beast::error_code();
  }

  /// Parses no more than `room` bytes, and takes those that it has used off that.
  beast::error_code parse_buffered(u64& room) try {
    if (buffer_.size() == 0 || room == 0) return beast::http::error::need_more;
    beast::error_code error;
    const std::size_t used = parser_->put(asio::buffer(buffer_.data(), room), error);
    buffer_.consume(used);
    room -= used;
    auto& headers = parser_->get().base();
    if (std::distance(headers.begin(), headers.end()) <= kMaxHeaders) return error;
    headers.clear();
    return beast::http::error::header_limit;
  } catch (const std::length_error&) {
    return beast::http::error::header_limit;
  }

  std::string head_of(const Response& response, Framing framing) const {
    const bool is_stream = framing == Framing::stream;
    const std::string length = is_stream ? "" : std::to_string(response.body.size());
    return net::response_head(response.status,
                              {{"Content-Type", response.content_type},
                               {"Content-Length", length},
                               {"Transfer-Encoding", is_stream && chunked_ ? "chunked" : ""},
                               {"Connection", reusable_ ? "" : "close"},
                               {"Cache-Control", "no-store"},
                               {"X-Content-Type-Options", "nosniff"},
                               {"X-Accel-Buffering", is_stream ? "no" : ""}},
                              response.headers);
  }

  Task<void> send(Duration timeout, std::string_view head, std::string_view body) {
    if constexpr (kUsesTls) {
      if (body.size() > TlsRecords::kRecordBytes) return send_in_bulk(timeout, head, body);
    }
    return send_to(stream_, timeout, head, body);
  }

  Task<void> send_in_bulk(Duration timeout, std::string_view head, std::string_view body) {
    for (TlsRecords records(*stream_.native_handle(), head, body); !records.ended();)
      co_await send_to(tolled(), timeout, records.next(), "");
  }

  Task<void> send_to(auto& stream, Duration timeout, std::string_view head, std::string_view body) {
    const std::array both{asio::buffer(head.data(), head.size()), asio::buffer(body.data(), body.size())};
    for (beast::buffers_suffix<std::decay_t<decltype(both)>> rest(both); beast::buffer_bytes(rest) > 0;) {
      const TimeLimit limit(deadline_, timeout);
      rest.consume(co_await stream.async_write_some(rest, use_awaitable));
    }
  }

  Stream stream_;
  const int descriptor_;
  std::atomic<Instant> deadline_ = kNever;
  std::optional<Parser> parser_;
  beast::flat_buffer buffer_{kMaxHeaderBytes};
  bool reusable_ = false;
  bool chunked_ = true;
  bool wants_body_ = true;
};

}  // namespace

std::unique_ptr<Connection> Connection::over(asio::ip::tcp::socket socket, asio::ssl::context* tls,
                                             std::shared_ptr<net::HandshakeBudget> handshake_budget) {
  net::TolledSocket tolled(std::move(socket), std::move(handshake_budget));
  if (!tls) return std::make_unique<ConnectionOver<net::TolledSocket>>(std::move(tolled));
  using Secure = beast::ssl_stream<net::TolledSocket>;
  Secure secure(std::move(tolled), *tls);
  if (net::HandshakeBudget* owed = secure.next_layer().handshake_budget()) owed->expect_tls(secure.native_handle());
  return std::make_unique<ConnectionOver<Secure>>(std::move(secure));
}

}  // namespace tickgrid::http
