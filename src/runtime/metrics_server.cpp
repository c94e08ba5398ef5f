#include "runtime/metrics_server.hpp"

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "protocol/state_machine.hpp"

namespace tickgrid::runtime {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;

constexpr std::size_t kMostScrapes = 64;
constexpr Duration kScrapeTimeout = 5s;
constexpr Duration kPageLifetime = 250ms;

}  // namespace

struct MetricsServer::Scrape {
  Scrape(Tcp::socket socket, std::shared_ptr<Admission> issuer)
      : stream(std::move(socket)), admission(std::move(issuer)) {}

  beast::tcp_stream stream;
  std::shared_ptr<Admission> admission;
  std::optional<Admission::Ticket> ticket;
  beast::flat_buffer buffer{8 * KiB};
  http::request_parser<http::empty_body> request;
  http::response<http::string_body> response{http::status::not_found, 11};
};

MetricsServer::MetricsServer(asio::io_context& context, const Address& address, std::function<std::string()> make_page)
    : listener_(context, address),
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
  const auto scrape = std::make_shared<Scrape>(std::move(socket), admission_);
  scrape->ticket = admission_->admit(now, source, [&stream = scrape->stream] { stream.close(); });
  if (!scrape->ticket) return;
  admission_->charge(*scrape->ticket, now, kPlainConnectionCost);
  scrape->stream.expires_after(kScrapeTimeout);
  http::async_read_header(scrape->stream, scrape->buffer, scrape->request,
                          [this, scrape](ErrorCode error, std::size_t) {
                            if (!error) answer(scrape);
                          });
}

void MetricsServer::answer(const std::shared_ptr<Scrape>& scrape) {
  auto& response = scrape->response;
  if (scrape->request.get().method() == http::verb::get && scrape->request.get().target() == "/metrics") {
    response.result(http::status::ok);
    response.set(http::field::content_type, "text/plain; version=0.0.4");
    response.body() = page();
  }
  response.keep_alive(false);
  response.prepare_payload();
  http::async_write(scrape->stream, response, [scrape](ErrorCode, std::size_t) {});
}

const std::string& MetricsServer::page() {
  if (const Instant now = clock_now(); now >= page_expires_) {
    page_ = make_page_();
    page_expires_ = now + kPageLifetime;
  }
  return page_;
}

}  // namespace tickgrid::runtime
