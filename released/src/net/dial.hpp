// Connects to whichever of a name's addresses answers.
#pragma once

#include "net/sockets.hpp"

namespace tickgrid::net {

/// The addresses are tried in order, but one that is silent does not hold up the next. `done` is called once, and
/// later. The function that is returned gives up before the deadline.
std::function<void()> dial(const asio::any_io_executor& executor, std::vector<Tcp::endpoint> endpoints,
                           Instant deadline, std::function<void(ErrorCode, Tcp::socket)> done);

}  // namespace tickgrid::net
