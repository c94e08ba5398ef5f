#include "etcd/status_port.hpp"

#include "etcd/member_server.hpp"

#include <boost/asio/connect.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace tickgrid::etcd {
namespace {

constexpr Duration kTimeout = 1s;
constexpr std::size_t kMostBytes = 256;

runtime::TlsContext tls_of(const std::optional<runtime::Credentials>& credentials) {
  return credentials ? runtime::load_credentials(*credentials) : nullptr;
}

}  // namespace

StatusPort::StatusPort(const Address& address, const std::optional<runtime::Credentials>& credentials,
                       std::function<std::string()> make_status) {
  const auto answer = [make_status = std::move(make_status)](const std::shared_ptr<MemberStream>& caller) {
    const auto text = std::make_shared<std::string>(make_status());
    caller->use([&](auto& stream) {
      asio::async_write(stream, asio::buffer(*text), [caller, text](runtime::ErrorCode, std::size_t) {});
    });
  };
  server_ = std::make_unique<MemberServer>(address, tls_of(credentials), answer);
}

StatusPort::~StatusPort() = default;

std::string StatusPort::read(const Address& address, const std::optional<runtime::Credentials>& credentials) {
  asio::io_context context(1);
  std::vector<runtime::Tcp::endpoint> endpoints;
  runtime::resolve(context, address, [&](std::vector<runtime::Tcp::endpoint> found) { endpoints = std::move(found); });
  context.run();

  MemberStream call(runtime::Tcp::socket(context), tls_of(credentials));
  std::string text;
  const auto listen = [&](auto& stream) {
    asio::async_read(stream, asio::dynamic_buffer(text, kMostBytes), [](runtime::ErrorCode, std::size_t) {});
  };
  asio::async_connect(call.socket(), endpoints, [&](runtime::ErrorCode not_connected, const runtime::Tcp::endpoint&) {
    if (not_connected) return;
    call.handshake(asio::ssl::stream_base::client, [&](runtime::ErrorCode refused) {
      if (!refused) call.use(listen);
    });
  });
  context.restart();
  context.run_for(kTimeout);
  return text;
}

}  // namespace tickgrid::etcd
