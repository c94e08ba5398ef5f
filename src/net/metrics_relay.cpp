#include "net/metrics_relay.hpp"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "net/metrics_server.hpp"
#include "net/socket_file.hpp"

namespace tickgrid::net {
namespace {

constexpr Duration kPatience = 2s;

/// Empty unless all of it came in time. In HTTP/1.0 the page is all that follows the head.
std::string fetch_page(const os::Path& target) try {
  asio::io_context context(1);
  Tcp::socket socket = connect_to_socket_file(context.get_executor(), target);
  ErrorCode error;
  asio::write(socket, asio::buffer(std::string_view("GET /metrics HTTP/1.0\r\n\r\n")), error);
  std::string answer;
  asio::async_read(socket, asio::dynamic_buffer(answer), [&](ErrorCode end, std::size_t) { error = end; });
  context.run_for(kPatience);
  const std::size_t head_end = answer.find("\r\n\r\n");
  if (error != asio::error::eof || !answer.starts_with("HTTP/1.0 200") || head_end == std::string::npos) return "";
  return answer.substr(head_end + 4);
} catch (const std::exception&) {
  return "";  // The supervisor is short of descriptors, and must outlive that.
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
