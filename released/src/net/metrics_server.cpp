#include "net/metrics_server.hpp"

#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "net/handshake_budget.hpp"
#include "net/http_text.hpp"

namespace tickgrid::net {
namespace {

constexpr std::size_t kMostScrapes = 64;
constexpr std::size_t kMostRequestBytes = 8 * KiB;
constexpr Duration kScrapeTimeout = 5s;
constexpr Duration kPageLifetime = 250ms;

namespace http = boost::beast::http;

std::shared_ptr<const std::string> response_of(unsigned status, std::string_view body) {
  const std::string length = std::to_string(body.size());
  std::string text = response_head(
      status, {{"Content-Type", "text/plain; version=0.0.4"}, {"Connection", "close"}, {"Content-Length", length}});
  text += body;
  return std::make_shared<const std::string>(std::move(text));
}

bool asks_for_metrics(const std::string& head) try {
  http::request_parser<http::empty_body> parser;
  ErrorCode error;
  parser.put(asio::buffer(head), error);
  return !error && parser.get().method() == http::verb::get && parser.get().target() == "/metrics";
} catch (const std::length_error&) {
  return false;  // Beast throws this for a long header that is folded over several lines.
}

}  // namespace

struct MetricsServer::Scrape {
  void close() {
    ErrorCode ignored;
    if (stream) stream->next_layer().close(ignored);
  }

  std::shared_ptr<Admission> admission;
  asio::steady_timer deadline;
  std::optional<Admission::Ticket> ticket;
  std::optional<TolledSocket> stream;
  std::string request;
  bool wants_page = false;
  std::shared_ptr<const std::string> response;
};

MetricsServer::MetricsServer(asio::io_context& context, const Address& address, std::function<std::string()> make_page,
                             bool port_is_kept)
    : listener_(context, address, port_is_kept),
      make_page_(std::move(make_page)),
      admission_(std::make_shared<Admission>(kMostScrapes)) {
  listener_.accept([this](Tcp::socket socket) {
    accept(std::move(socket));
    return admission_->accept_at() - clock_now();
  });
}

void MetricsServer::accept(Tcp::socket socket) {
  const Instant now = clock_now();
  const Source source = source_of(socket);
  const auto scrape =
      std::make_shared<Scrape>(Scrape{admission_, asio::steady_timer(socket.get_executor(), kScrapeTimeout)});
  scrape->ticket = admission_->admit(now, source, [&evicted = *scrape] { evicted.close(); });
  if (!scrape->ticket) return;
  scrape->stream.emplace(std::move(socket),
                         std::make_shared<HandshakeBudget>(*admission_, source, kPlainConnectionCost));
  scrape->deadline.async_wait([weak = std::weak_ptr(scrape)](ErrorCode /*cancelled*/) {
    if (const auto late = weak.lock()) late->close();
  });
  asio::async_read_until(*scrape->stream, asio::dynamic_buffer(scrape->request, kMostRequestBytes), "\r\n\r\n",
                         [this, scrape](ErrorCode error, std::size_t) {
                           if (error) return;
                           scrape->wants_page = asks_for_metrics(scrape->request);
                           // Making the page is bounded by its lifetime, and so is not charged to whoever asks first.
                           asio::post(scrape->stream->get_executor(), [this, scrape] { answer(scrape); });
                         });
}

void MetricsServer::answer(const std::shared_ptr<Scrape>& scrape) {
  scrape->response = scrape->wants_page ? page() : response_of(404, "");
  asio::async_write(*scrape->stream, asio::buffer(*scrape->response), [scrape](ErrorCode, std::size_t) {});
}

std::shared_ptr<const std::string> MetricsServer::page() {
  if (clock_now() >= page_expires_) {
    const std::string text = make_page_();
    page_ = response_of(text.empty() ? 503 : 200, text);
    page_expires_ = clock_now() + kPageLifetime;
  }
  return page_;
}

}  // namespace tickgrid::net
