// Requests as the gateway reads them from a connection, up to where a route's handler has its parameters.
#include "http/connection.hpp"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>

#include "fuzz/fuzz.hpp"
#include "http/access.hpp"
#include "http/json.hpp"

namespace tickgrid::fuzz {
namespace {

using namespace http;

void examine(const http::Request& request) {
  request.find_integer("x", 0, UINT32_MAX);
  request.choice("format", {"json", "npy"});
  static const http::Access with_tokens({.read_token = std::string(32, 'r'), .operator_token = std::string(32, 'o')},
                                        true);
  static const http::Access without_tokens({}, true);
  (request.headers.contains("authorization") ? with_tokens : without_tokens).check(request, http::Right::operate);
  if (!request.body.empty()) http::minify(request.body);
}

http::Task<void> read_requests(http::Connection& connection) try {
  do {
    http::Request request = co_await connection.read_head();
    request.body = co_await connection.read_body();
    examine(request);
  } while (connection.reusable());
} catch (const http::Problem& problem) {
  problem.response();
} catch (const boost::system::system_error&) {
}

}  // namespace

std::vector<std::string> seeds() {
  const std::string chunked = "GET /v1/status HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  std::string many_headers = "GET / HTTP/1.1\r\nHost: xy\r\n";
  while (many_headers.size() < 20'000) many_headers += "a:\r\n";
  return {"GET /v1/cells?x=1&y=%32&format=npy HTTP/1.1\r\nHost: [::1]:8700\r\nOrigin: http://[::1]:8700\r\n\r\n",
          "POST /v1/inputs HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: 17\r\n\r\n"
          R"({"a\" ": [1.0e1]})",
          "POST /v1/save HTTP/1.1\r\nAuthorization: Bearer x\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
          many_headers + "\r\n",
          chunked + "0\r\n" + std::string(60'000, 'a') + ": a\r\n\r\n",
          chunked + "1;a=b\r\na\r\n0\r\na: b\r\n c\r\n\r\n"};
}

void try_input(std::string_view input) {
  std::array<int, 2> ends{};
  ensure(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0, "cannot make a pair of sockets");
  asio::io_context context(1);
  asio::ip::tcp::socket client(context, asio::ip::tcp::v4(), ends[0]);
  client.send(asio::buffer(input));
  client.shutdown(asio::socket_base::shutdown_send);

  const auto connection = http::Connection::over({context, asio::ip::tcp::v4(), ends[1]}, nullptr);
  asio::co_spawn(context, read_requests(*connection), [](const std::exception_ptr& escaped) {
    if (escaped) std::rethrow_exception(escaped);
  });
  context.run();
}

}  // namespace tickgrid::fuzz
