#include "net/local_user.hpp"

#include <gtest/gtest.h>

namespace tickgrid::http {
namespace {

struct LocalUser : testing::Test {
  LocalUser() {
    client.connect(acceptor.local_endpoint());
    acceptor.accept(accepted);
  }

  asio::io_context context;
  net::Tcp::acceptor acceptor{context, {asio::ip::address_v4::loopback(), 0}};
  net::Tcp::socket client{context};
  net::Tcp::socket accepted{context};
};

TEST_F(LocalUser, IsWhoeverDialled) { EXPECT_EQ(net::local_user_of(accepted), ::geteuid()); }

TEST_F(LocalUser, IsKnownWhileTheAnswerIsAwaited) {
  client.shutdown(net::Tcp::socket::shutdown_send);
  EXPECT_EQ(net::local_user_of(accepted), ::geteuid());
}

TEST_F(LocalUser, IsNotRootOnceItHasHungUp) {
  client.close();
  EXPECT_EQ(net::local_user_of(accepted), std::nullopt);
}

TEST_F(LocalUser, IsNobodyAfterAReset) {
  client.set_option(asio::socket_base::linger(true, 0));
  client.close();
  EXPECT_EQ(net::local_user_of(accepted), std::nullopt);
}

}  // namespace
}  // namespace tickgrid::http
