#include "net/own_address.hpp"

#include "net/ports.hpp"
#include "net/sockets.hpp"

#include <boost/asio/ip/udp.hpp>

namespace tickgrid::net {
namespace {

std::vector<Tcp::endpoint> find_off_loopback(const Address& address) {
  asio::io_context context(1);
  std::vector<Tcp::endpoint> endpoints;
  resolve(context, address, [&](std::vector<Tcp::endpoint> found) { endpoints = std::move(found); });
  context.run();
  std::erase_if(endpoints, [](const Tcp::endpoint& each) { return each.address().is_loopback(); });
  return endpoints;
}

std::optional<std::string> address_towards(const HostAndPort& other) {
  asio::io_context context(1);
  asio::ip::udp::socket route(context);
  ErrorCode unreachable;
  route.connect({asio::ip::make_address(other.host), other.port}, unreachable);
  return unreachable ? std::nullopt : std::optional(route.local_endpoint().address().to_string());
}

}  // namespace

OwnAddress::OwnAddress(const std::string& name, std::span<const Address> others) : host_(name) {
  if (is_loopback(name) || !find_off_loopback(join_address({name, 0})).empty()) return;
  for (const Address& other : others) {
    for (const Tcp::endpoint& endpoint : find_off_loopback(other)) {
      const HostAndPort target{endpoint.address().to_string(), endpoint.port()};
      if (const std::optional<std::string> own = address_towards(target)) {
        host_ = *own;
        reached_ = target;
        return;
      }
    }
  }
}

bool OwnAddress::has_changed() const { return reached_ && address_towards(*reached_).value_or(host_) != host_; }

}  // namespace tickgrid::net
