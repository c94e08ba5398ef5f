#include "cluster/namesake.hpp"

#include "etcd/member_server.hpp"
#include "net/dial.hpp"
#include "net/links/wire.hpp"

#include <array>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace tickgrid::cluster {
namespace {

namespace asio = boost::asio;

constexpr Duration kTimeout = 2s;

/// It greets as a member of no cluster, so the role answers with its own hello and hangs up.
std::string greet(const Address& address, const std::optional<net::Credentials>& credentials) {
  asio::io_context context(1);
  etcd::MemberStream call(net::Tcp::socket(context), credentials ? net::load_credentials(*credentials) : nullptr);
  const std::string greeting = net::hello_line({.build = "a-node-checking-its-name", .address = address});
  std::array<char, net::kMaxHelloBytes> block{};
  std::string answer;
  const auto exchange = [&](auto& stream) {
    asio::async_write(stream, asio::buffer(greeting), [&](net::ErrorCode, std::size_t) {
      asio::async_read(stream, asio::buffer(block),
                       [&](net::ErrorCode, std::size_t size) { answer.assign(block.data(), size); });
    });
  };
  net::resolve(context, address, [&](const std::vector<net::Tcp::endpoint>& endpoints) {
    net::dial(context.get_executor(), endpoints, net::clock_now() + kTimeout,
              [&](net::ErrorCode not_connected, net::Tcp::socket socket) {
                if (not_connected) return;
                call.socket() = std::move(socket);
                call.handshake(asio::ssl::stream_base::client, [&](net::ErrorCode refused) {
                  if (!refused) call.use(exchange);
                });
              });
  });
  context.run_for(kTimeout);
  return answer;
}

}  // namespace

bool is_address_claimed(const Address& address, const std::optional<net::Credentials>& credentials) try {
  const std::string answer = greet(address, credentials);
  std::span<const std::byte> bytes = std::as_bytes(std::span(answer));
  const std::optional<net::Hello> theirs = net::HelloReader().feed(bytes);
  return theirs && theirs->address == address;
} catch (const net::LinkError&) {
  return false;
}

}  // namespace tickgrid::cluster
