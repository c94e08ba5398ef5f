#include <gtest/gtest.h>
#include <netinet/ip.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "net/links/channel.hpp"
#include "net/links/common.hpp"
#include "os/unique_fd.hpp"
#include "unit/host/harness.hpp"

namespace tickgrid::net {
namespace {

class TlsChannels : public testing::Test {
 protected:
  static constexpr u64 kRecordsPerKey = 3;

  void SetUp() override {
    SSL_CTX_set_msg_callback_arg(tls_.get(), &key_updates_);
    SSL_CTX_set_msg_callback(
        tls_.get(), [](int is_sent, int, int type, const void* message, std::size_t, SSL*, void* count) {
          if (is_sent == 0 && type == SSL3_RT_HANDSHAKE && *static_cast<const u8*>(message) == SSL3_MT_KEY_UPDATE)
            ++*static_cast<int*>(count);
        });
    std::array<int, 2> ends{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    sockets_ = {os::UniqueFd(ends[0]), os::UniqueFd(ends[1])};
    dialler_ = make_tls_channel(ends[0], tls_, Channel::End::dialler, kRecordsPerKey);
    listener_ = make_tls_channel(ends[1], tls_, Channel::End::listener, kRecordsPerKey);
    while (!listener_->established()) ASSERT_EQ(read(*dialler_) + read(*listener_), "");
  }

  static std::string read(Channel& channel) {
    std::string text(64 * KiB, '\0');
    text.resize(channel.read(std::as_writable_bytes(std::span(text)), {}).bytes);
    return text;
  }

  static void expect_to_pass(Channel& from, Channel& to, std::string text) {
    const iovec piece{text.data(), text.size()};
    from.write({&piece, 1});
    EXPECT_EQ(read(to), text);
  }

  TemporaryFolder folder_;
  TlsContext tls_ = load_credentials(folder_.add_credentials());
  int key_updates_ = 0;
  std::array<os::UniqueFd, 2> sockets_;
  std::unique_ptr<Channel> dialler_;
  std::unique_ptr<Channel> listener_;
};

TEST_F(TlsChannels, AnErrorThatSomebodyElseHasLeftOnTheThreadEndsNoLink) {
  ERR_raise(ERR_LIB_SSL, SSL_R_CERTIFICATE_VERIFY_FAILED);
  EXPECT_EQ(read(*listener_), "");
  expect_to_pass(*dialler_, *listener_, "sound");
}

TEST_F(TlsChannels, EachEndTakesANewKeyAfterSoManyRecords) {
  for (u64 record = 0; record < 4 * kRecordsPerKey; ++record) {
    expect_to_pass(*dialler_, *listener_, std::string(16 * KiB, char('a' + record)));
    expect_to_pass(*listener_, *dialler_, std::to_string(record));
  }
  EXPECT_EQ(key_updates_, 8);
}

TEST(BulkLane, IsMarkedOverIpv6) {
  asio::io_context context;
  Tcp::socket socket(context);
  if (ErrorCode error; socket.open(Tcp::v6(), error)) GTEST_SKIP() << "this kernel has no IPv6";
  tune_dialled(socket, protocol::Lane::bulk);
  int mark = 0;
  socklen_t size = sizeof mark;
  ::getsockopt(socket.native_handle(), IPPROTO_IPV6, IPV6_TCLASS, &mark, &size);
  EXPECT_EQ(mark, IPTOS_CLASS_CS1 | IPTOS_THROUGHPUT);
}

}  // namespace
}  // namespace tickgrid::net
