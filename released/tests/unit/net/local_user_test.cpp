#include "net/local_user.hpp"

#include <gtest/gtest.h>
#include <sys/fsuid.h>

#include "net/connection_table.hpp"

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

TEST_F(LocalUser, SharesItsSourceWithNoOtherUser) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  // A socket belongs to whoever would own a file that its thread made.
  const auto source_for = [&](uid_t user, const char* from) {
    net::Tcp::socket socket(acceptor.get_executor());
    ::setfsuid(user);
    socket.open(net::Tcp::v4());
    ::setfsuid(0);
    socket.bind({asio::ip::make_address(from), 0});
    socket.connect(acceptor.local_endpoint());
    return net::source_of(acceptor.accept());
  };
  EXPECT_NE(source_for(1000, "127.0.0.1"), source_for(0, "127.0.0.1"));
  EXPECT_NE(source_for(1000, "127.0.0.1"), source_for(1001, "127.0.0.1"));
  EXPECT_EQ(source_for(1000, "127.0.0.1"), source_for(1000, "127.0.0.2"));
}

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
