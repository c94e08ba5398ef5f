#include "cli/namesake.hpp"

#include "etcd/member_server.hpp"
#include "runtime/links/wire.hpp"

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace tickgrid::cli {
namespace {

namespace asio = boost::asio;

constexpr Duration kTimeout = 2s;

/// It greets as a member of no cluster, so the role answers with its own hello and hangs up.
std::string greet(const Address& address, const std::optional<runtime::Credentials>& credentials) {
  asio::io_context context(1);
  etcd::MemberStream call(runtime::Tcp::socket(context),
                          credentials ? runtime::load_credentials(*credentials) : nullptr);
  const std::string greeting = runtime::hello_line({.build = "a-node-checking-its-name", .address = address});
  std::array<char, runtime::kMaxHelloBytes> block{};
  std::string answer;
  const auto exchange = [&](auto& stream) {
    asio::async_write(stream, asio::buffer(greeting), [&](runtime::ErrorCode, std::size_t) {
      asio::async_read(stream, asio::buffer(block),
                       [&](runtime::ErrorCode, std::size_t size) { answer.assign(block.data(), size); });
    });
  };
  runtime::resolve(context, address, [&](const std::vector<runtime::Tcp::endpoint>& endpoints) {
    asio::async_connect(call.socket(), endpoints, [&](runtime::ErrorCode not_connected, const runtime::Tcp::endpoint&) {
      if (not_connected) return;
      call.handshake(asio::ssl::stream_base::client, [&](runtime::ErrorCode refused) {
        if (!refused) call.use(exchange);
      });
    });
  });
  context.run_for(kTimeout);
  return answer;
}

}  // namespace

bool is_address_claimed(const Address& address, const std::optional<runtime::Credentials>& credentials) try {
  const std::string answer = greet(address, credentials);
  std::span<const std::byte> bytes = std::as_bytes(std::span(answer));
  const std::optional<runtime::Hello> theirs = runtime::HelloReader().feed(bytes);
  return theirs && theirs->address == address;
} catch (const runtime::LinkError&) {
  return false;
}

}  // namespace tickgrid::cli
