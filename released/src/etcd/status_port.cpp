#include "etcd/status_port.hpp"

#include "etcd/member_server.hpp"
#include "net/dial.hpp"

#include <array>
#include <boost/asio/write.hpp>

namespace tickgrid::etcd {
namespace {

/// A call ends once nothing has arrived for so long, or after so many such waits.
constexpr Duration kTimeout = 1s;
constexpr int kMostWaits = 20;
constexpr std::size_t kMostBytes = 64 * MiB;

net::TlsContext tls_of(const std::optional<net::Credentials>& credentials) {
  return credentials ? net::load_credentials(*credentials) : nullptr;
}

}  // namespace

StatusPort::StatusPort(const Address& address, const std::optional<net::Credentials>& credentials,
                       std::function<std::string()> make_status) {
  const auto answer = [make_status = std::move(make_status)](const std::shared_ptr<MemberStream>& caller) {
    const auto text = std::make_shared<std::string>(make_status());
    caller->use([&](auto& stream) {
      asio::async_write(stream, asio::buffer(*text), [caller, text](net::ErrorCode, std::size_t) {});
    });
  };
  server_ = std::make_unique<MemberServer>(address, tls_of(credentials), answer);
}

StatusPort::~StatusPort() = default;

std::string StatusPort::read(const Address& address, const std::optional<net::Credentials>& credentials) {
  asio::io_context context(1);
  std::vector<net::Tcp::endpoint> endpoints;
  net::resolve(context, address, [&](std::vector<net::Tcp::endpoint> found) { endpoints = std::move(found); });
  context.run();

  MemberStream call(net::Tcp::socket(context), tls_of(credentials));
  std::string text;
  // Asio would read into the text itself, and leave it padded with zeros if the time ran out.
  std::array<char, 16 * KiB> block{};
  const std::function<void()> listen = [&] {
    call.use([&](auto& stream) {
      stream.async_read_some(asio::buffer(block), [&](net::ErrorCode ended, std::size_t size) {
        text.append(block.data(), size);
        if (!ended && text.size() < kMostBytes) listen();
      });
    });
  };
  net::dial(context.get_executor(), endpoints, net::clock_now() + kTimeout,
            [&](net::ErrorCode not_connected, net::Tcp::socket socket) {
              if (not_connected) return;
              call.socket() = std::move(socket);
              call.handshake(asio::ssl::stream_base::client, [&](net::ErrorCode refused) {
                if (!refused) listen();
              });
            });
  context.restart();
  for (int wait = 0; wait < kMostWaits && !context.stopped(); ++wait) {
    const std::size_t heard = text.size();
    context.run_for(kTimeout);
    if (text.size() == heard) break;
  }
  return text;
}

}  // namespace tickgrid::etcd
