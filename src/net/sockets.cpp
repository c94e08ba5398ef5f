#include "net/sockets.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/post.hpp>

#include "net/resolver.hpp"
#include "os/log.hpp"
#include "tickgrid/settings.hpp"

namespace tickgrid::net {
namespace {

std::vector<Tcp::endpoint> ipv4_first(const Tcp::resolver::results_type& results) {
  std::vector<Tcp::endpoint> endpoints(results.begin(), results.end());
  std::ranges::stable_partition(endpoints, [](const Tcp::endpoint& endpoint) { return endpoint.address().is_v4(); });
  return endpoints;
}

Tcp::endpoint unmapped(const Tcp::endpoint& end) {
  if (end.address().is_v4() || !end.address().to_v6().is_v4_mapped()) return end;
  return {make_address_v4(asio::ip::v4_mapped, end.address().to_v6()), end.port()};
}

}  // namespace

Tcp::endpoint near_end(const Tcp::socket& socket) {
  ErrorCode gone;
  return unmapped(socket.local_endpoint(gone));
}

Tcp::endpoint far_end(const Tcp::socket& socket) {
  ErrorCode gone;
  return unmapped(socket.remote_endpoint(gone));
}

void resolve(asio::io_context& context, const Address& address, std::function<void(std::vector<Tcp::endpoint>)> done) {
  resolve(context, address, Haste::none,
          [done = std::move(done)](std::vector<Tcp::endpoint> found, bool /*is_guess*/) { done(std::move(found)); });
}

void resolve(asio::io_context& context, const Address& address, Haste haste,
             std::function<void(std::vector<Tcp::endpoint>, bool is_guess)> done) {
  const auto parts = split_address(address);
  if (!parts) return asio::post(context, [done = std::move(done)] { done({}, false); });

  ErrorCode not_numeric;
  const Tcp::endpoint numeric(asio::ip::make_address(parts->host, not_numeric), parts->port);
  if (!not_numeric) return asio::post(context, [numeric, done = std::move(done)] { done({numeric}, false); });

  asio::use_service<Resolver>(context).resolve(
      parts->host, haste,
      [port = parts->port, done = std::move(done)](const Resolver::Addresses& found, bool is_guess) {
        std::vector<Tcp::endpoint> endpoints;
        for (const asio::ip::address& each : found) endpoints.emplace_back(each, port);
        done(std::move(endpoints), is_guess);
      });
}

void set_option(Tcp::socket& socket, int level, int name, int value) {
  ::setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

std::string congestion_control_of(int socket) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  ::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  return name.data();
}

Listener::Listener(asio::io_context& context, const Address& address, bool port_is_kept)
    : acceptor_(context), rest_(context) {
  const auto parts = split_address(address);
  if (!parts) throw UserError(fmt::format("cannot listen on \"{}\": write it as HOST:PORT", address));
  try {
    const auto results =
        Tcp::resolver(context).resolve(parts->host, std::to_string(parts->port), Tcp::resolver::numeric_service);
    const Tcp::endpoint endpoint = ipv4_first(results).front();
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(Tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) acceptor_.set_option(asio::ip::v6_only(false));
    const int shares = port_is_kept ? 1 : 0;
    ::setsockopt(acceptor_.native_handle(), SOL_SOCKET, SO_REUSEPORT, &shares, sizeof shares);
    acceptor_.bind(endpoint);
    acceptor_.listen();
  } catch (const boost::system::system_error& error) {
    throw UserError(fmt::format("cannot listen on {}: {}; choose another address", address, error.code().message()));
  }
  ::fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
  bound_ = {parts->host, acceptor_.local_endpoint().port()};
}

void Listener::accept(std::function<Duration(Tcp::socket)> on_connection) {
  on_connection_ = std::move(on_connection);
  accept_next();
}

void Listener::accept_next() {
  acceptor_.async_accept([this](ErrorCode error, Tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    if (!error) return accept_after(on_connection_(std::move(socket)));
    // Out of descriptors, most likely. Trying again at once would spin.
    os::write_log_rate_limited(protocol::LogEvent::Level::warning, "accept_failed", error.message());
    accept_after(50ms);
  });
}

void Listener::accept_after(Duration rest) {
  if (rest <= 0s) return accept_next();
  rest_.expires_after(rest);
  rest_.async_wait([this](ErrorCode cancelled) {
    if (!cancelled) accept_next();
  });
}

}  // namespace tickgrid::net
