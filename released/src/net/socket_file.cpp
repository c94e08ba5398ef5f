#include "net/socket_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/asio/local/stream_protocol.hpp>

namespace tickgrid::net {

Tcp::socket connect_to_socket_file(const Tcp::socket::executor_type& executor, const os::Path& path) {
  const os::UniqueFd file(::open(path.c_str(), O_PATH | O_CLOEXEC));
  const asio::local::stream_protocol::endpoint address(fmt::format("/proc/self/fd/{}", file.get()));
  Tcp::socket socket(executor);
  ErrorCode error;
  socket.assign(Tcp::v4(), ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), error);
  if (::connect(socket.native_handle(), address.data(), socklen_t(address.size())) != 0) socket.close(error);
  return socket;
}

}  // namespace tickgrid::net
