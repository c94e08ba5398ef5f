#include "net/metrics_server.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "net/handshake_budget.hpp"

namespace tickgrid::net {
namespace {

constexpr std::size_t kMostScrapes = 64;
constexpr std::size_t kMostRequestBytes = 8 * KiB;
constexpr Duration kScrapeTimeout = 5s;
constexpr Duration kPageLifetime = 250ms;

std::string response_of(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}",
      status, body.size(), body);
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
                           // Making the page is bounded by its lifetime, and so is not charged to whoever asks first.
                           if (!error) asio::post(scrape->stream->get_executor(), [this, scrape] { answer(scrape); });
                         });
}

/// Nothing but the start of the request matters, so the rest is never parsed.
void MetricsServer::answer(const std::shared_ptr<Scrape>& scrape) {
  scrape->response = scrape->request.starts_with("GET /metrics HTTP/1.")
                         ? page()
                         : std::make_shared<const std::string>(response_of("404 Not Found", ""));
  asio::async_write(*scrape->stream, asio::buffer(*scrape->response), [scrape](ErrorCode, std::size_t) {});
}

std::shared_ptr<const std::string> MetricsServer::page() {
  if (clock_now() >= page_expires_) {
    const std::string text = make_page_();
    page_ = std::make_shared<const std::string>(response_of(text.empty() ? "503 Service Unavailable" : "200 OK", text));
    page_expires_ = clock_now() + kPageLifetime;
  }
  return page_;
}

}  // namespace tickgrid::net
