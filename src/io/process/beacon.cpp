#include "io/process/beacon.hpp"

#include "io/process/member_server.hpp"

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>

namespace tickgrid {
namespace {

/// A call ends once nothing has arrived for so long, or after so many such waits.
constexpr Duration kPatience = 1s;
constexpr int kMostWaits = 20;
constexpr std::size_t kMostBytes = 64 * MiB;

TlsContext tls_of(const std::optional<Credentials>& credentials) {
  return credentials ? load_credentials(*credentials) : nullptr;
}

}  // namespace

Beacon::Beacon(const Address& address, const std::optional<Credentials>& credentials,
               std::function<std::string()> say) {
  const auto answer = [say = std::move(say)](const std::shared_ptr<MemberStream>& caller) {
    const auto text = std::make_shared<std::string>(say());
    caller->use([&](auto& stream) {
      asio::async_write(stream, asio::buffer(*text), [caller, text](ErrorCode, std::size_t) {});
    });
  };
  server_ = std::make_unique<MemberServer>(address, tls_of(credentials), answer);
}

Beacon::~Beacon() = default;

std::string Beacon::read(const Address& address, const std::optional<Credentials>& credentials) {
  asio::io_context context(1);
  std::vector<Tcp::endpoint> endpoints;
  resolve(context, address, [&](std::vector<Tcp::endpoint> found) { endpoints = std::move(found); });
  context.run();

  MemberStream call(Tcp::socket(context), tls_of(credentials));
  std::string text;
  // Asio would read into the text itself, and leave it padded with zeros if the time ran out.
  std::array<char, 16 * KiB> block{};
  const std::function<void()> listen = [&] {
    call.use([&](auto& stream) {
      stream.async_read_some(asio::buffer(block), [&](ErrorCode ended, std::size_t size) {
        text.append(block.data(), size);
        if (!ended && text.size() < kMostBytes) listen();
      });
    });
  };
  asio::async_connect(call.socket(), endpoints, [&](ErrorCode not_connected, const Tcp::endpoint&) {
    if (not_connected) return;
    call.shake_hands(asio::ssl::stream_base::client, [&](ErrorCode refused) {
      if (!refused) listen();
    });
  });
  context.restart();
  for (int wait = 0; wait < kMostWaits && !context.stopped(); ++wait) {
    const std::size_t heard = text.size();
    context.run_for(kPatience);
    if (text.size() == heard) break;
  }
  return text;
}

}  // namespace tickgrid
