#include "net/local_user.hpp"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <cstring>

#include "os/unique_fd.hpp"

namespace tickgrid::net {
namespace {

template <class Body>
struct Netlink {
  nlmsghdr header;
  Body body;
};

void put_address(const asio::ip::address& address, void* place) {
  const auto put = [&](const auto& bytes) { std::memcpy(place, bytes.data(), bytes.size()); };
  address.is_v4() ? put(address.to_v4().to_bytes()) : put(address.to_v6().to_bytes());
}

std::optional<inet_diag_msg> describe_socket(const Tcp::endpoint& from, const Tcp::endpoint& to) {
  Netlink<inet_diag_req_v2> question{
      {.nlmsg_len = sizeof question, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = u8(from.protocol().family()),
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_sport = htons(from.port()),
              .idiag_dport = htons(to.port()),
              .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  put_address(from.address(), question.body.id.idiag_src);
  put_address(to.address(), question.body.id.idiag_dst);

  const os::UniqueFd kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_SOCK_DIAG));
  Netlink<inet_diag_msg> answer{};
  const bool found = ::send(kernel.get(), &question, sizeof question, 0) == sizeof question &&
                     ::recv(kernel.get(), &answer, sizeof answer, 0) == sizeof answer &&
                     answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY;
  return found ? std::optional(answer.body) : std::nullopt;
}

}  // namespace

std::optional<uid_t> local_user_of(const Tcp::socket& socket) {
  const std::optional<inet_diag_msg> theirs = describe_socket(far_end(socket), near_end(socket));
  // A socket that has been closed is reported as root's. For one that is gone, a listener on its port is reported.
  if (!theirs || theirs->idiag_inode == 0 || theirs->idiag_state == TCP_LISTEN) return std::nullopt;
  // If the connection has been reset, its port may be somebody else's by now.
  ErrorCode gone;
  socket.remote_endpoint(gone);
  return gone ? std::nullopt : std::optional(theirs->idiag_uid);
}

}  // namespace tickgrid::net
