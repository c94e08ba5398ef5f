#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/ids.hpp"

namespace tickgrid::net {

struct HostAndPort {
  std::string host;  ///< an IPv6 address has no brackets here
  std::uint16_t port = 0;
};

/// Nothing unless it is "host:port" or "[IPv6]:port".
std::optional<HostAndPort> split_address(std::string_view address);
Address join_address(const HostAndPort& parts);
bool is_ip_address(const std::string& host);

}  // namespace tickgrid::net
