#include "net/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>

namespace tickgrid::net {

std::optional<HostAndPort> split_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  HostAndPort parts{std::string(host)};
  const char* const end = address.data() + address.size();
  const auto parsed = std::from_chars(address.data() + colon + 1, end, parts.port);
  if (host.empty() || parsed.ec != std::errc{} || parsed.ptr != end) return std::nullopt;
  return parts;
}

Address join_address(const HostAndPort& parts) {
  const bool ipv6 = parts.host.find(':') != std::string::npos;
  return ipv6 ? fmt::format("[{}]:{}", parts.host, parts.port) : fmt::format("{}:{}", parts.host, parts.port);
}

bool is_ip_address(const std::string& host) {
  in6_addr binary{};
  return inet_pton(AF_INET, host.c_str(), &binary) == 1 || inet_pton(AF_INET6, host.c_str(), &binary) == 1;
}

}  // namespace tickgrid::net
