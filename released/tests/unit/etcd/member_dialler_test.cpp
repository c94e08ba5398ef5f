#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "etcd/member_proxy.hpp"
#include "net/ports.hpp"
#include "net/sockets.hpp"

namespace tickgrid::runtime {
namespace {

struct InsecureDialler : testing::Test {
  bool tunnels_with(const std::string& secret) {
    net::Tcp::socket socket(context);
    socket.connect({asio::ip::address_v4::loopback(), net::parse_address(url.substr(url.find('@') + 1)).port});
    const std::string request = std::string("\5\2\0\2\1\4etcd", 10) + char(secret.size()) + secret +
                                std::string("\5\1\0\3\11", 5) + "127.0.0.1" + char(port >> 8) + char(port & 255);
    net::ErrorCode refused;
    asio::write(socket, asio::buffer(request), refused);
    std::array<char, 14> answers{};
    return asio::read(socket, asio::buffer(answers), refused) == answers.size();
  }

  asio::io_context context;
  net::Tcp::acceptor peer{context, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port = peer.local_endpoint().port();
  etcd::MemberDialler dialler{std::nullopt, port};
  std::string url = dialler.url();
  std::string login = url.substr(0, url.find('@'));
  std::string password = login.substr(login.rfind(':') + 1);
};

TEST_F(InsecureDialler, ServesWhoeverHasItsUrl) { EXPECT_TRUE(tunnels_with(password)); }

TEST_F(InsecureDialler, ServesNobodyElse) { EXPECT_FALSE(tunnels_with(std::string(password.size(), '0'))); }

}  // namespace
}  // namespace tickgrid::runtime
