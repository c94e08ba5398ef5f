#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "net/links/channel.hpp"
#include "net/links/wire.hpp"

namespace tickgrid::net {
namespace {

class PlainChannel final : public Channel {
 public:
  explicit PlainChannel(int socket) : socket_(socket) {}

  Transfer read(std::span<std::byte> first, std::span<std::byte> second) override {
    std::array pieces{iovec{first.data(), first.size()}, iovec{second.data(), second.size()}};
    msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
    const ssize_t result = ::recvmsg(socket_, &message, MSG_DONTWAIT);
    if (result == 0) throw LinkError("closed by the other end");
    return outcome(result, pieces);
  }

  bool established() const override { return true; }

  Transfer write(std::span<const iovec> pieces) override {
    if (pieces.empty()) return {};
    const msghdr message{.msg_iov = const_cast<iovec*>(pieces.data()), .msg_iovlen = pieces.size()};
    return outcome(::sendmsg(socket_, &message, MSG_DONTWAIT | MSG_NOSIGNAL), pieces);
  }

 private:
  static Transfer outcome(ssize_t result, std::span<const iovec> pieces) {
    if (result < 0 && errno != EAGAIN && errno != EINTR) throw LinkError(std::strerror(errno));
    const std::size_t bytes = std::max<ssize_t>(result, 0);
    std::size_t wanted = 0;
    for (const iovec& piece : pieces) wanted += piece.iov_len;
    return {bytes, bytes < wanted};
  }

  int socket_;
};

}  // namespace

std::unique_ptr<Channel> make_plain_channel(int socket) { return std::make_unique<PlainChannel>(socket); }

}  // namespace tickgrid::net
