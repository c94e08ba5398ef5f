#include "net/metrics_relay.hpp"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <thread>

#include "net/metrics_server.hpp"
#include "net/socket_file.hpp"

namespace tickgrid::net {
namespace {

constexpr Duration kPatience = 2s;

/// Empty unless all of it came in time.
std::string fetch_page(const os::Path& target) try {
  namespace http = boost::beast::http;
  asio::io_context context(1);
  Tcp::socket socket = connect_to_socket_file(context.get_executor(), target);
  http::write(socket, http::request<http::empty_body>(http::verb::get, "/metrics", 10));
  boost::beast::flat_buffer buffer;
  http::response<http::string_body> answer;
  ErrorCode error = asio::error::timed_out;
  http::async_read(socket, buffer, answer, [&](ErrorCode end, std::size_t) { error = end; });
  context.run_for(kPatience);
  return !error && answer.result() == http::status::ok ? std::move(answer.body()) : "";
} catch (const std::exception&) {
  return "";  // The target has hung up, or the supervisor is short of descriptors, and must outlive that.
}

}  // namespace

struct MetricsRelay::Running {
  Running(const Address& listen, const os::Path& target)
      : server(context, listen, [target] { return fetch_page(target); }), thread([this] { context.run(); }) {}

  asio::io_context context{1};
  MetricsServer server;
  std::jthread thread;
};

MetricsRelay::MetricsRelay(const Address& listen, const os::Path& target)
    : running_(std::make_unique<Running>(listen, target)) {}

MetricsRelay::~MetricsRelay() { running_->context.stop(); }

}  // namespace tickgrid::net
