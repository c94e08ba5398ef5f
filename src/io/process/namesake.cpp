#include "io/process/namesake.hpp"

#include "io/links/wire.hpp"
#include "io/process/member_server.hpp"

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace tickgrid {
namespace {

constexpr Duration kPatience = 2s;

/// It greets as a member of no cluster, so the role answers with its own hello and hangs up.
std::string greet(const Address& address, const std::optional<Credentials>& credentials) {
  asio::io_context context(1);
  MemberStream call(Tcp::socket(context), credentials ? load_credentials(*credentials) : nullptr);
  const std::string greeting = hello_line({.build = "a-node-checking-its-name", .address = address});
  std::array<char, kMaxHelloBytes> block{};
  std::string answer;
  const auto exchange = [&](auto& stream) {
    asio::async_write(stream, asio::buffer(greeting), [&](ErrorCode, std::size_t) {
      asio::async_read(stream, asio::buffer(block),
                       [&](ErrorCode, std::size_t size) { answer.assign(block.data(), size); });
    });
  };
  resolve(context, address, [&](const std::vector<Tcp::endpoint>& endpoints) {
    asio::async_connect(call.socket(), endpoints, [&](ErrorCode not_connected, const Tcp::endpoint&) {
      if (not_connected) return;
      call.shake_hands(asio::ssl::stream_base::client, [&](ErrorCode refused) {
        if (!refused) call.use(exchange);
      });
    });
  });
  context.run_for(kPatience);
  return answer;
}

}  // namespace

bool is_address_claimed(const Address& address, const std::optional<Credentials>& credentials) try {
  const std::string answer = greet(address, credentials);
  std::span<const std::byte> bytes = std::as_bytes(std::span(answer));
  const std::optional<Hello> theirs = HelloReader().feed(bytes);
  return theirs && theirs->address == address;
} catch (const LinkError&) {
  return false;
}

}  // namespace tickgrid
