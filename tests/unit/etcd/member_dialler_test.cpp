#include <gtest/gtest.h>
#include <sys/fsuid.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "etcd/member_proxy.hpp"
#include "net/ports.hpp"
#include "net/sockets.hpp"

namespace tickgrid::runtime {
namespace {

constexpr uid_t kNobody = 65534;

struct InsecureDialler : testing::Test {
  /// A socket belongs to whoever would own a file that its thread made.
  bool tunnels_for(uid_t user, bool is_bound_to_loopback = false) {
    net::Tcp::socket socket(context);
    ::setfsuid(user);
    socket.open(net::Tcp::v4());
    ::setfsuid(::geteuid());
    if (is_bound_to_loopback) ::setsockopt(socket.native_handle(), SOL_SOCKET, SO_BINDTODEVICE, "lo", sizeof "lo");
    socket.connect(
        {asio::ip::address_v4::loopback(), net::parse_address(dialler.url().substr(sizeof "socks5:/")).port});
    const std::string request = std::string("\5\1\0\5\1\0\3\11", 8) + "127.0.0.1" + char(port >> 8) + char(port & 255);
    net::ErrorCode refused;
    asio::write(socket, asio::buffer(request), refused);
    std::array<char, 12> answers{};
    return asio::read(socket, asio::buffer(answers), refused) == answers.size();
  }

  asio::io_context context;
  net::Tcp::acceptor peer{context, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port = peer.local_endpoint().port();
  etcd::MemberDialler dialler{std::nullopt, port};
};

TEST_F(InsecureDialler, ServesItsOwnUser) { EXPECT_TRUE(tunnels_for(::geteuid())); }

TEST_F(InsecureDialler, ServesNoOtherUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  EXPECT_FALSE(tunnels_for(kNobody));
  EXPECT_FALSE(tunnels_for(kNobody, true)) << "the kernel does not find a socket that is bound to a device";
}

}  // namespace
}  // namespace tickgrid::runtime
