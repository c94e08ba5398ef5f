// The heads of HTTP responses, for servers that do their own writing.
#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace tickgrid::net {

using HeaderView = std::pair<std::string_view, std::string_view>;
using Header = std::pair<std::string, std::string>;

/// From the status line to the empty line. Those of `headers` that have no value are left out.
std::string response_head(unsigned status, std::initializer_list<HeaderView> headers,
                          std::span<const Header> more = {});

}  // namespace tickgrid::net
