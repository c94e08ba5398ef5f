// Which user of this machine is at the other end of a connection.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string_view>

#include "net/sockets.hpp"

namespace tickgrid::net {

/// As the kernel tells it. Nothing if the other end is on another machine, or has been closed.
std::optional<uid_t> local_user_of(const Tcp::socket& socket);

/// Whether the other end is known to belong to this process's user, or to root.
bool is_owner_or_root(const Tcp::socket& socket);

/// Whether a request's Host, if it has one, is safe from DNS rebinding. By that, a web page could speak as the user of
/// its browser.
bool is_beyond_rebinding(std::string_view host_header);

}  // namespace tickgrid::net
